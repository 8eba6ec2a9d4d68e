"""What Drumline changes in Polars and PyTorch, and the releases that it knows."""
