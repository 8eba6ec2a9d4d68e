# A declared partial broke a resume

**How it showed.** The check under faults named a `functools.partial` in `gang.per_process`, and resumed after an edit. The resume raised `KeyError: 'args'`.

**Cause.** What is declared has no edges in the record of set-up. The search for values that reach a library chose its case by the object's type, and read a partial's edges.

**Fix.** It passes over a declared partial, as it does every other declared value.
