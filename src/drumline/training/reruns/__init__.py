"""Runs and checkpoint names of a submitted program that starts again. docs/reruns.md has the rules."""
