# A gang kept moving with no gain

**Who found it.** The run of 40 TB, and then a tester (a model), with twelve ranks on machines that were all robbed in spells of 4 s.

**How it showed.** The gang tried far more replacements than the manual allowed, and its step got no shorter. At 40 TB it made 293 moves. It also never stopped trying other machines for ranks whose own code was slow.

**Cause.** A gain of a few percent over a few seconds was enough for a try. The rest between tries ended whenever the step changed by 15%, which on such machines it does all the time.

**Fix.** [One rule](../leaving-slow-machines.md) replaces the search. It leaves only a node that is far slower, and counts its tries whatever the step does.

**Tests.** In `tests/training/test_slow_nodes.py`: `test_moves_become_rare_among_machines_that_are_all_robbed_by_turns` and `test_it_gives_up_moving_ranks_whose_own_code_is_slow_until_they_become_far_slower`.
