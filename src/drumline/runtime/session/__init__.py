"""A program's session, and its links to the cluster."""
