"""What runs in a member: the `Gang` that the training function sees, and the state that it carries."""
