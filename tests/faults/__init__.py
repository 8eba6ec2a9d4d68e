"""Faults on real processes, checked against a record that is kept outside the cluster."""
