"""A seeded simulation of a cluster around the production state machines. See `__main__.py`."""
