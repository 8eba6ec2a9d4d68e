"""Leases of slots, and the workers on them."""
