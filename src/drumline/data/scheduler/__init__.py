"""Decides which task runs on which executor, and makes lost outputs again."""
