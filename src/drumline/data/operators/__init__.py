"""What runs inside an executor: a reader, then steps, then a sink, each a stream of bounded frames."""
