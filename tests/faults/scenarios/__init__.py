"""Faults aimed at one moment each."""
