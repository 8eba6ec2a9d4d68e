"""Saving and reading checkpoints.

A snapshot is one rank's state in memory. The ranks' snapshots of one step are a `StagedCheckpoint`. Two nodes
store that as an artifact, and it is a `SavedCheckpoint` once the controller has committed it.
"""
