# A client in a dict or a singleton was refused

The worker had a stand-in under the client's key, so `if name not in clients` opened nothing. Dropping the entry would let a loop over the dict skip it unnoticed.
So the stand-in stays, and its key hides only from a function that goes on to store in that dict. A call that has missed the entry and leaves it unfilled is refused.

Unpickling a singleton ran its `__new__`, which filled the class's variable, so the worker no longer looked as if it had yet to make one. Such an object is now made without that method.

A list has no key to hide, and a listed cache that a call only reads looks just like a missed set-up, so both are still refused.

An independent check (a model) found that a lazy connection of the script itself is refused too, once the program has opened it. A worker does not run the script, so it has no first value to go back to. The expected failure is `test_a_worker_opens_the_scripts_own_lazy_connection`.

## Four attempts at the rest

Each was built, and run with a sound program and with a twin that is refused today too. Each gave the sound one its right answer, and the twin a wrong one with no error. So the refusals stay, and `__per_process__` gets past them.

| Attempt | The twin | Program | Worker |
|---|---|---|---|
| The script's lazy connection begins as `None` | The script had opened another database itself | 2 | 1 |
| A list arrives without its connections | A sum over two shards, with `if not shards` above it | 3 | 1 |
| A listed number may be read as imported | A `once` function sets it | 5 | 0 |
| A decorator's flag arrives unset | The program had called the set-up with another argument | "chosen" | "default" |

The first could borrow the test that modules have for [other arguments](worker-opened-the-default-database.md). That was not built: the test has open silent bugs, which the script would get in place of a refusal. A `sessionmaker` was not tried. `tests/runtime/test_open_set_ups.py` and `test_lazy_clients.py` have the expected failures.
