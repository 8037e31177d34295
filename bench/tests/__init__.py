"""Quick checks of the models that the benchmarks rest on."""
