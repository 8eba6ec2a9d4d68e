"""`gang.map_reduce`, in which the members of a node share the work. See journal/pieces.md."""
