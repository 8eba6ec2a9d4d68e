# A table missed a clamp through `.data`, and a scheduler

The anchor's gradient was already compared by value, but it is 2^-80, so no clamp changes it, and `.data` has a version counter of its own.
A large mark would show a clamp, but would spoil every norm that a loop logs or branches on. So during a step that gradient has a class whose
`data` shares the counter. NumPy counts no writes, and no value shows a clip to [-1, 1] yet leaves norms alone. So the gradient's views
have that class too, and their arrays are read-only. A subclass of `ndarray` that named the table in its error was tried, but a loop that kept a
copy in a variable could no longer be saved.

A scheduler changed the anchor's `lr`, which nothing read. Following it needs a base rate, which `OneCycleLR` and a warm-up from zero leave
ambiguous, and `average_gradients` sends the update before the optimiser's step. So it is refused unless the loop sets `table.rate`.

What was left is in [a clamp through NumPy](table-clamped-through-numpy.md).
