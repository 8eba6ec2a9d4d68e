"""The files that a training function reads and writes by itself."""
