"""A member's further slots as forks that go on with its loop. See journal/lockstep.md."""
