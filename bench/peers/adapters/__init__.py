"""One module for each system, with `start(host) -> Send` and optionally `prepare(folder, options)`."""
