"""Which job gets which slots, and on which nodes."""
