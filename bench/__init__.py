"""Benchmarks: what the links allow, what other systems reach, and the plot of both beside Echelon."""
