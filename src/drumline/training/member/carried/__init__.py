"""Saving and restoring what the training function carries from step to step, tracked or not."""
