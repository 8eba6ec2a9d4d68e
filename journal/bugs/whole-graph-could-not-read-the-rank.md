# `gang.rank` under `fullgraph=True` ended the run

**Found by** an independent check of the fix that keeps collective calls uncompiled (a model).

**How it showed.** A contrastive loss that offsets its labels by the rank failed with PyTorch's `Unsupported`. It worked in 0.6.0.

**Cause.** The compiler was told to skip the gang's modules, with their properties.

**Fix.** It traces their properties, none of which is a collective call.

**Test.** `test_a_whole_graph_reads_the_gangs_numbers`.
