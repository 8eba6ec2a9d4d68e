"""Sums between machines. See journal/relays.md.

A team is the ranks that share a node, and a replica is one set of processes that runs a team. Each has a
relay: a process that adds its members' vectors, sends the slices to the hubs, and hands back the result. A
hub is a relay that adds one slice of all teams, or of one district's. Of a team's replicas, the first whose
slice arrives counts.
"""
