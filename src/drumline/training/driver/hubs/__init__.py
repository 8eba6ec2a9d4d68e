"""Hubs on machines that have no members, for long vectors. See journal/relays.md."""
