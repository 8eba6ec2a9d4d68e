# A rank's own sum was taken for weights

With other `workers`, a tracked array of fractions counted as the model while it stayed equal on all ranks, so its total was halved or doubled. Only trained tensors now need no naming.
