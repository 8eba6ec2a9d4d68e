"""Collective operations between the members of one generation."""
