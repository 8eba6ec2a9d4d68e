"""Second copies of a running gang's teams, which replace a slow machine or stay as replicas."""
