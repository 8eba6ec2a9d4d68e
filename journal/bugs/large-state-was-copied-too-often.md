# Large state was unpacked six times, and held twice

**How it showed.** With 576 MB of tracked state, a member took 1.2 GB, and a restart took 6 to 10 s of CPU.

**Cause.** A restore applies the carried state, the tracked state and the carried state again. Each pass unpacked all tracked state,
and a restart in mid-epoch has two restores. Each member also kept the epoch's first state as bytes.

**Fix.** A restore unpacks once and lends the arrays to the carried passes, which copy only those that a variable is to keep.
`load_state_dict` may change what it is given, so the lent arrays are hashed around it and unpacked again if they changed.
The epoch's first state goes to the node's store under its content's name, so a node has it once and spills it first.
