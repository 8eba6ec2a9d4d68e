# Values of set-up that were taken for something else

An independent check (a model) found these with loops in common shapes, and with Python 3.15.

| What happened | Cause | Now |
|---|---|---|
| After a restart, a loop did not find the best model in its dated or temporary folder. One that chose the newest file changed to another | Any path that existed stayed new | The first comes back, unless this machine lacks it or the process has the new one open |
| An edit of `tokenizer = "bert-base-uncased"` applied unnamed | Its name looked like a token's, so it had no digest | Only passwords and the environment's credentials have none |
| An edit from `"0.1"` to `"0.01"` applied unnamed | Runs of digits were compared as integers | They are compared as text |
| After another `workers`, a value that depended on a marker file took its new value | An unchanged program was taken to mean that the size explains all | Not if its code above the loop looks for files. That is judged by names such as `exists`, since `stat` raises no audit event |
| A loop with an `np.empty` buffer was refused, also in a plain restart, if another value or rank needed a second start | That start fills new memory, and a difference that only it showed counted as lasting | Such an array differs between starts |
| A loop with `model.eval()` had to name `args.resume` and `args.epochs` | The word was taken for the built-in `eval` | Only a global of that name counts |
| On Python 3.15, so did any loop that read a dataclass | Its `__replace__`, which is new in 3.13, uses `getattr` | The functions of `dataclasses` do not count |
