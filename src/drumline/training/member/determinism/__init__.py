"""What makes a run repeat its bits, and the checks that it does."""
