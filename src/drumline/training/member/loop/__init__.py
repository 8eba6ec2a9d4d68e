"""Where the training function stands in its loops, and what it is handed there."""
