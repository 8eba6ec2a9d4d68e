"""Which slips a write takes out of its folder, and which it puts in."""

from collections import Counter
from collections.abc import Collection, Mapping
from posixpath import dirname

from drumline.data.files.lost_partitions import losses
from drumline.data.files.receipts import is_within
from drumline.data.files.slips import Slip, slip_at, slips_for
from drumline.data.files.written_names import WriteId, written_by
from drumline.data.write.output_folder import Folder


def slip_changes(
    folder: Folder, write: WriteId, parts: Mapping[str, int], is_whole: bool
) -> tuple[list[str], list[str]]:
    """The paths of both. `parts` has the count of the write's files in each of their folders."""
    before = {entry.path: slip for entry in folder.slips if (slip := slip_at(entry.path))}
    wanted = {slip for each, count in parts.items() for slip in slips_for(each, write, count, folder.path)}
    kept = set[Slip]() if is_whole else _kept(folder, write, set(before.values()), parts)
    # A partition that has only others inside needs one slip, however many writes have filled it.
    after = {slip.path for slip in wanted | kept if slip.parts or not slip.name}
    outer = {slip.partition: slip for slip in [*sorted(wanted), *kept] if slip.name and not slip.parts}
    covered = {slip.partition for slip in wanted | kept if slip.parts}
    after |= {slip.path for partition, slip in outer.items() if partition not in covered}
    return sorted(before.keys() - after), sorted(after - before.keys())


def _kept(folder: Folder, write: WriteId, before: set[Slip], filled: Collection[str]) -> set[Slip]:
    """For the partitions that stay, also where older releases or a change by hand have left them none."""
    table, files = folder.path, folder.files_that_are_read()
    receipts = [each for each in folder.receipts if is_within(each.folder, table)]
    on_s3 = bool(folder.destination.s3)
    lost = losses(files, before, receipts, folder.empty_partitions(), on_s3) if folder.named else set()
    counts = Counter((dirname(path), own) for path in files if (own := written_by(path)))
    noted = {(slip.partition, slip.write): slip for slip in before if slip.name}
    wanted = {
        place: max(count, noted[place].parts) if place in noted and folder.named else count
        for place, count in counts.items()
    }
    wanted |= {(loss.folder, write): 0 for loss in lost if loss.is_named}
    replaced = folder.within_named(each for each, _ in wanted) if folder.named else set()
    kept = {
        slip
        for (each, own), count in wanted.items()
        if each not in replaced
        for slip in slips_for(each, own, count, table)
    }
    # A name that has been in the table is never brought again, since a paused process may yet delete it.
    outer = {slip.partition: slip for slip in before if slip.name and not slip.parts}
    kept = {slip if slip.parts else outer.get(slip.partition, slip._replace(write=write)) for slip in kept}
    unknown = {loss.folder for loss in lost if not loss.is_named and is_within(loss.folder, table)}
    unknown -= {each for each, _ in wanted}
    # One new hour must not pass for all of a day that is gone.
    unknown |= {e.folder for e in lost if e.is_named and any(is_within(each, e.folder) for each in filled)}
    unknown -= folder.within_named(unknown)
    return kept | {Slip(each, write, 0, name="") for each in unknown}
