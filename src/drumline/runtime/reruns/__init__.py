"""What a submitted program keeps for its later attempts. docs/reruns.md has the rules."""
