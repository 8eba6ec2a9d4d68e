"""Logical plans and their expressions: checking, optimising and fingerprinting them."""
