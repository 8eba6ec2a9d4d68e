"""Turns a logical plan into stages of tasks."""
