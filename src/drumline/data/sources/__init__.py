"""What the engine needs from a source of rows, and the sources that read no files."""
