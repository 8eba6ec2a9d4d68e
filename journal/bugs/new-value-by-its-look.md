# A value stayed new because it looked like the generation

A count that rose with `gang.generation` was taken for a copy of it, if set-up had passed the generation to any call. The restart went on with the new count. Now [nothing stays new unless it is declared](../declared-set-up.md).
