# A client in a dict or a singleton was refused

The worker had a stand-in under the client's key, so `if name not in clients` opened nothing. Dropping the entry would let a loop over the dict skip it unnoticed.
So the stand-in stays, and its key hides only from a function that goes on to store in that dict. A call that has missed the entry and leaves it unfilled is refused.

Unpickling a singleton ran its `__new__`, which filled the class's variable, so the worker no longer looked as if it had yet to make one. Such an object is now made without that method.

A list has no key to hide, and a listed cache that a call only reads looks just like a missed set-up, so both are still refused.

An independent check (a model) found that a lazy connection of the script itself is refused too, once the program has opened it. A worker does not run the script, so it has no first value to go back to. No fix was tried, since the error is loud and `__per_process__` gets past it. The expected failure is `test_a_worker_opens_the_scripts_own_lazy_connection`.
