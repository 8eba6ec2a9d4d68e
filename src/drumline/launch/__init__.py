"""Starting and stopping the processes of a cluster on this host."""
