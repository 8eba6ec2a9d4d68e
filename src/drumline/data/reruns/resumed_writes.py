"""The writes of a run's lost steps, for a new job that resumes it and has only their receipts. No I/O."""

from drumline.data.io.receipts import GangMark, Receipt
from drumline.data.reruns.write_rules import Situation, WriteNote
from drumline.errors import ResumeError


def lost_steps_write(
    new: WriteNote, mark: GangMark, receipts: list[Receipt], taken: set[str], now: Situation
) -> Receipt | None:
    """The one that `new` repeats, if its rows have stayed. Raises `ResumeError` if that cannot be known.

    `taken` has the tags of those that the caller has already come to.
    """
    own = {each.note.tag: each.note for each in now.history}
    if not mark.step:  # Its rows may stem from the table by any way, unless they are as before.
        firsts = {e.mark.proof for e in receipts if e.mark.moment == mark.moment and e.write.tag not in own}
        is_as_high = any(each.startswith(f"{new.height}x") for each in firsts)
        is_new = is_as_high and any(each.is_table_unread for each in (new, *own.values()))
        if firsts and now.has_rows and mark.proof not in firsts and not is_new:
            raise _refusal(new, "with other rows")
        return None
    lost: list[tuple[Receipt, bool]] = []  # Oldest first, each with whether its rows are known to be there.
    have_stayed, after, left = now.is_intact, new.table_before, list(receipts)
    befores = [own[e.write.tag].table_before if e.write.tag in own else e.mark.proof for e in receipts]
    while left:
        if after and after in befores[: len(left)]:  # The writes since then have cancelled out.
            del left[befores.index(after) :]
            continue
        each, after = left.pop(), befores[len(left)]
        if note := own.get(each.write.tag):
            if note.kind == "plain" and not note.rows and not note.sources and not note.table_before:
                break  # The job has filled the table anew.
            have_stayed = have_stayed and (note.keeps_rows or each.mark.step >= mark.step)
            continue
        if each.mark.moment == mark.moment and each.write.tag not in taken:
            lost.insert(0, (each, have_stayed))
        have_stayed = have_stayed and each.mark.step >= mark.step
    found = next((each for each, is_there in lost if is_there and each.mark.place == mark.place), None)
    if lost and not found and new.kind != "compaction":
        raise _refusal(new, "by another call" if lost[0][1] else "and others have changed that folder since")
    return found


def _refusal(new: WriteNote, doubt: str) -> ResumeError:
    assert new.place.step
    return ResumeError(
        f"write_parquet: the run that this job resumes has already written to {new.folder} in step "
        f"{new.place.step.step}, {doubt}, so this write might add its rows twice. Nothing was written. Above "
        "the loop, write the table again without the rows from gang.step on. If it does not have them, or "
        "the loop does not build on them, delete its .drumline-receipt files"
    )
