"""Records on three etcd members, each a child of its controller."""
