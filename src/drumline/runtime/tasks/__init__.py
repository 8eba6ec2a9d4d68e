"""Tasks, actors and refs. The driver keeps the records of all of them, whichever process made them."""
