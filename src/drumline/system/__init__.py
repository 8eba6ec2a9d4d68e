"""What Drumline needs of the kernel and the interpreter: processes, limits, and files that last."""
