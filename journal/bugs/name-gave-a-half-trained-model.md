# A name gave tonight's half-trained model

`init_from` asked for a name's newest finished run, but `load_checkpoint` and `checkpoints export` asked for its newest checkpoint of any kind.
Only a submitted program remembered its own runs, so of two sweeps that were started from a shell, each could score the other's model.

Every program now keeps its own runs by name, and all three ask the same question. `running=True` asks the old one.
