"""The controller: membership, slots, jobs, generations and commits."""
