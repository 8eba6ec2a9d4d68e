"""Embedding tables whose rows are spread over a gang. See journal/tables.md."""
