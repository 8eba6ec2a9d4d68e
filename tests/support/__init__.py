"""Helpers that tests of every layer share."""
