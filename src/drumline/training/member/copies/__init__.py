"""A member's part in second copies of its rank, and the relays through which they take part."""
