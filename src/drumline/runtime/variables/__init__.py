"""A call starts with a copy of the program's variables. journal/what-workers-inherit.md has the design."""
