"""Framing, authentication and calls, and the messages that daemons exchange."""
