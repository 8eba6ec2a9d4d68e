"""A read-only web page and Prometheus metrics for a cluster."""
