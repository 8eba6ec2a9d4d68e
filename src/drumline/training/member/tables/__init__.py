"""A member's side of `gang.table`."""
