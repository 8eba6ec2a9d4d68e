"""An audit of copies, priorities, drains and backups, written from the documents alone."""
