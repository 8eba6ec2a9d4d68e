# A restarted actor loaded grown input over its own appends

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** An actor's constructor overwrote a table from an inbox, and its methods appended. A file came and the actor died. Its constructor wrote the table again, and the appends were gone, with exit code 0.

**Cause.** Only whole writes were weighed before an overwrite, and nothing asked for appends that no call would make again.

**Fix.** A task or an actor is refused an overwrite on whose first result such an append has built.

**Test.** `test_a_restarted_actor_does_not_load_grown_input_over_its_appends`.
