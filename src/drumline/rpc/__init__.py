"""Transport: frames, authentication, encryption and calls."""
