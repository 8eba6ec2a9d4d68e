"""What training needs to go on with earlier releases' runs and checkpoints."""
