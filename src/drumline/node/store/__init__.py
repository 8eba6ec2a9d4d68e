"""The node's object store: a shared-memory arena that spills to disk."""
