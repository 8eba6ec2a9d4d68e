"""What a process has imported of the user's own code, and what it has changed in it since."""
