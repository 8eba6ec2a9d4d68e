"""Lazy datasets and the batch engine that runs them on actors."""
