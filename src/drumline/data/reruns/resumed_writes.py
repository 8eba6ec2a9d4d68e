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
    own = {each.note.tag: each for each in now.history}
    lost: list[tuple[Receipt, bool]] = []  # Oldest first, each with whether its rows are known to be there.
    have_stayed = now.is_intact
    for each in reversed(receipts):
        if earlier := own.get(each.write.tag):
            if not earlier.note.keeps_rows and (earlier.is_passed or each.mark.step < mark.step):
                break  # The job drops the lost steps' rows itself.
            continue
        if each.mark.moment == mark.moment and each.write.tag not in taken:
            lost.insert(0, (each, have_stayed))
        have_stayed = have_stayed and each.mark.step >= mark.step
    found = next((each for each, is_there in lost if is_there and each.mark.call == mark.call), None)
    if lost and not found and new.kind != "compaction":
        doubt = "by another call" if lost[0][1] else "and others have changed that folder since"
        raise ResumeError(
            f"write_parquet: the run that this job resumes has already written to {new.folder} in step "
            f"{mark.step - 1}, {doubt}, so this write might add its rows twice. Nothing was written. Above "
            "the loop, write the table again without the rows from gang.step on. If it does not have them, "
            "delete its .drumline-receipt files"
        )
    return found
