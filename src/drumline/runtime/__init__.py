"""Tasks, actors, refs and lineage."""
