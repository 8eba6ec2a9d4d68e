"""Runs, their generations, and the commits and copies of their checkpoints."""
