"""The backup agent: a process beside each controller, which copies runs to and from the backup."""
