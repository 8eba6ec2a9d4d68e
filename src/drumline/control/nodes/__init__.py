"""Which nodes are alive, healthy or draining."""
