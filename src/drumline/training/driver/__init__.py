"""The driver's side of a run: it starts generations, follows them, and starts them again."""
