"""Saving and reading checkpoints.

A snapshot is the ranks' state in memory. The driver joins it into an artifact, which two nodes store.
That is a saved checkpoint once the controller has committed it.
"""
