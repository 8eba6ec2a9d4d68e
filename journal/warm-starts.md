# Warm starts and encoders

**Problem.** `init_from` filled every tracked object, encoders included. Tonight's rows had been encoded by tonight's vocabulary, and the
checkpoint saved last night's beside the weights. Validation looked good, scoring was wrong, and nothing failed. A name could also mean a
cancelled run's half-trained model.

| Option | Verdict |
|---|---|
| Refuse any tracked encoder that differs | A scaler differs every night, so no nightly job could start warm |
| Move each table's rows to the new codes | When a size does not change, nothing shows which arrays go by code. A wrong guess is silent |
| Keep tonight's encoders, and load the weights as they are | The saved pair agrees, but training starts from other values' weights |
| **Keep tonight's encoders, and require the earlier codes to be a prefix** | Checked exactly. `Vocabulary.fit(extends=)` makes it so |

With a prefix, growing needs no knowledge of the model: an axis may differ only from a column's earlier size to its new one, and the
earlier values go first. A PyTorch optimiser makes its state at its first step, so its shapes come from its parameters, and new codes get
zeros. For SGD, AdamW, Adagrad, RMSprop and SparseAdam, a test shows the same bits as a table that always had those codes.

A scaler's figures may drift. The weights are then only a starting point, as with any new data.

**Not covered.** A vocabulary that is not tracked is in no checkpoint, so its codes cannot be compared. A program's own figures, such as a
tracked dict of means, look like any other state.

## Which run a name means

If any run of the name finished, failed and cancelled ones are passed over, and for `init_from` running ones too. `load_checkpoint` keeps
running ones, since programs watch a run with it. With no finished run the newest is all there is, and `.outcome` says how it ended.

## A scaler's constant columns

`0.1 + 0.2` and `0.3` gave a `std` of 4e-17, and 0.31 was scaled to 2.5e14. A bound that grows with the number of rows, as the
error of a plain sum does, would pass 1e-5 of the mean at 79 billion rows, and take real differences for noise. The bound is instead on the range: 2⁻⁴² of the
values for Float64, which is about a thousand roundings and 0.4 ms of a Unix time, and 2⁻²¹ for Float32, which has few bits to spare. Integers
have no noise. Noise around zero cannot be told from small real values, and is scaled.
