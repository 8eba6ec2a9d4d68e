# A static graph could not restart under no_sync

**Found by** an independent check of the trainers (a model).

**How it showed.** The run ended with an internal assertion of PyTorch.

**Cause.** A new reducer takes its first step for the one in which it learns the graph, and that one must be synchronised.

**Fix.** That first step is put off until a synchronised one comes, which gets another new reducer. Putting it off alone failed: the
reducer had counted the earlier passes, and reduced only once more.

**Test.** `tests/training/test_ddp_habits.py`.
