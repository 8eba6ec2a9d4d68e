# A reset ended an actor while its program was busy

**Found by** an independent check under faults (a model).

**How it showed.** The program held the GIL for 25 s, and its next call raised `ActorDiedError`.

**Cause.** The actor gave the program 10 s to answer its new connection.

**Fix.** It waits for as long as the program's port takes the connection. Only refusals end it. The node ends the workers of a program that is lost.

**Test.** `test_an_actor_outlasts_a_reset_while_its_program_is_busy`.
