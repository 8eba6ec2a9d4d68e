# `map_reduce` hung when only some ranks passed a new dict

**Found by** an independent check (a model), in 0.8.0.

**Symptom.** A loop dropped bad rows from those batches that had any. Six of 86 runs hung until `step_timeout`. The others were refused, by a rule that the manual lacked.

**Cause.** The loader's batch lay on its shelf already, so a neighbour computed it and offered in its owner's name, while the owner offered the sum of its new dict. The relay only counts offers, so it took the second for another member's.
A rank that made another collective call in that step did the same. And a member left its pieces to "those at work", without asking whether they worked on its shelf.

**Fix.** An offer is claimed, once for each member and call, and a later one is dropped. Whichever wins, the stamps differ, and the run is refused at once. Takers are counted for each shelf.
The call cannot be made to work, since the neighbour's sum may have left before the owner has even seen its batch. The manual now has the rule.

**Tests.** `test_a_second_offer_for_one_member_does_not_count_for_another` and `test_a_member_does_not_leave_its_pieces_to_one_that_works_on_another_shelf` in `tests/training/test_piece_table.py`,
and `test_a_new_dict_on_one_rank_is_refused_while_others_compute_its_shelved_batch` in `test_map_reduce.py`.
