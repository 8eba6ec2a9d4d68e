"""What a program does about nodes that are sick, out of reach, absent or draining."""
