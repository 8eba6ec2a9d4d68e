"""Queries and writes of a submitted program that starts again. docs/reruns.md has the rules."""
