"""Where rows come from: files, frames in the driver, and ranges."""
