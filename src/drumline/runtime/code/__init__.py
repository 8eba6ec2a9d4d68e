"""How the user's code and values travel to workers, and to later processes."""
