"""Calls in which each rank sends other bytes to each: tables, and `all_to_all`. See journal/tables.md."""
