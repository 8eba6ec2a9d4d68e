# An import's random generator was cloned into every task

**Found by** an independent check (a model) of the fix that lets a program's own generator travel.

**How it showed.** All tasks and ranks drew the same numbers from an unseeded generator.

**Cause.** A generator counted as the import's only in the very spot where that module's own import had left it. That missed a plug-in's entry in a registry, a moved item, a handler, and all past the limit of the search.

**Fix.** Within a variable that the import made, a generator travels only if the import is known to have left something else in its spot. One that the program adds under a new key is refused on use, as in 0.6.0. Classes now count as keys that a worker can find again. Searching all modules around every import would be exact, and was not tried.

**Test.** `test_a_generator_that_any_import_made_is_not_cloned`.
