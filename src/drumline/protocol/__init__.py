"""The messages that controllers, nodes and programs exchange."""
