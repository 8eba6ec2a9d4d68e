"""The path of a row from the batch engine to a member's batch."""
