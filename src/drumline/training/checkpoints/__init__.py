"""A checkpoint's path: members snapshot, the driver collects, two nodes hold, the controller commits."""
