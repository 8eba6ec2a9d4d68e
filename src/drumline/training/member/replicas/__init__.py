"""A member's part in the replicas of its rank, and the relays through which they take part."""
