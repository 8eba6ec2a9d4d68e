# Edits that no code of the loop names

**Problem.** An attribute counted as an edit only if the loop's code had its name, so that `args.resume` and `args.epochs` need no naming. A library that is passed `args` reads it without that. And a module that the loop imports was in no record. Two tests showed such edits being taken in silence.

## Objects that a library gets

| Option | Outcome |
|---|---|
| Count every attribute | It refuses `args.resume` in every ordinary resume |
| Count all of an object that is passed to any call | It refuses the ordinary `train_step(model, batch, args)` |
| Trap the read while the loop runs | `vars`, `copy` and `pickle` go round a descriptor, and a `SimpleNamespace` takes none |
| Give the loop the first value | The edit is then ignored in silence |
| Follow values through the user's bytecode, and count all of an object that reaches other code | Chosen. The others were rejected on paper |

The analysis ignores the order of lines, and takes all attributes of one name for one place. Both err towards a refusal that `changed` answers. It runs only in a resume whose set-up differs.

At first it stopped at every model, and so missed a library that reads `model.args.rate`. Looking into every model would refuse `args.resume` wherever a model keeps `self.args` and goes to
`DistributedDataParallel` or Lightning. So it stops only for the libraries that are known just to call, copy or store a model. Any other may read all of it, and so may a callee that cannot be identified.

It also mended a false refusal. Lightning's wrappers use `getattr`, which made every global count, so a `max_epochs` from one was an edit. A library's closure now reaches only what it is handed.

## Modules that the loop imports

Importing them as the loop begins would have been least code, but would run their side effects early, also behind a branch that is never taken. So the record has a digest of such a module's code, with the user's modules that it imports. One that is already imported is recorded like any other.

A digest alone was not enough. Checkpoints hold such a module's variables, so a restore undid a named edit of a constant. Each variable is now digested at the import, and a checkpoint says which the loop has left alone. Those are judged as values of set-up. That showed another gap: with `from package import module`, and for modules imported in turn, no variables were saved at all.

**Test.** `tests/training/test_unseen_edits.py`.
