"""Going on from a checkpoint with another size. See docs/resizing.md."""
