"""The controller's state machine: its inputs, effects and records, and how far it trusts those."""
