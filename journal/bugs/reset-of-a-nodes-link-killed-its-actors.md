# A reset of a node's link to the leader killed its actors

**Found by** the random fault runs with `--resets`, read by their developer (a model).

**How it showed.** The events said "node died: its connection closed" for nodes that never stopped, and their actors and gangs were lost. In seed 9, further resets kept such a node on probation, so its member outlived its gang by 10 s.

**Cause.** The leader took a closed connection for the node's death.

**Fix.** The leader then tries the node's port. A refusal still means death at once. Otherwise the node has 1 s to register again, under its old incarnation, and such a return brings no probation. So a node that hangs up and then hangs is declared dead up to 1 s later than before.

**Test.** `test_an_actor_outlasts_resets_of_its_nodes_link_to_the_leader`.
