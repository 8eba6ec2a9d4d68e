"""The clients of the nodes' object and checkpoint stores, and the formats of their files."""
