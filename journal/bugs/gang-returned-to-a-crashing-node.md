# A gang returned to a node that killed its members

With two of four nodes shunned, a gang started seven times on a node that killed its members. Placement tries ever wider sets of nodes, and each set with a shunned node also had the troubled ones.

A gang that needs a shunned node anyway now leaves the troubled ones out, if it then keeps its kind of processor.

It stays open where the gang fits on the troubled node without any shunned one. Two chance kills make a node troubled, while a shunned node may have a full disk, which fails a gang that starts there.
So changing their order would only fail other jobs. The controller would have to know why each node is shunned, and how often members have died.
