"""Which machines a gang runs on, and how many slots its ranks use. See journal/shape.md."""
