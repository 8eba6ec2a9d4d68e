"""The submitted programs that run on this node, with their files and logs."""
