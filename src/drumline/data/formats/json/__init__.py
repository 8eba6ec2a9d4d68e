"""Reads JSON lines."""
