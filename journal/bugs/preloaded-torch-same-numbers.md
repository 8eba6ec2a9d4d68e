# Actors with PyTorch preloaded drew the same numbers

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** Three actors on one node had equal initial weights.

**Cause.** Only NumPy was seeded after the fork.

**Fix.** PyTorch's generator is seeded too, if it is loaded.

**Test.** `tests/runtime/test_as_the_program.py`: `test_actors_with_torch_preloaded_draw_their_own_numbers`.
