"""What S3 has copied into a table after the write that asked for it was over.

A client that hears nothing repeats its request, and nothing cancels the first. That can bring a marker, or
rows of 0.7.0 and before. Later releases' rows land at most once.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from posixpath import dirname
from typing import NamedTuple

from drumline.data.files.enclosing import upwards
from drumline.data.files.receipts import NAMED, Receipt, is_within, receipt_at
from drumline.data.files.slips import Slip
from drumline.data.files.written_names import WriteId, marked_by, writes_among, written_by
from drumline.places.storage import File

LATEST_LANDING_NS = 3600 * 10**9  # A file that comes later than this was put there on purpose.


class LateCopies(NamedTuple):
    certain: set[str]
    doubtful: set[str]  # They may as well have been restored by hand.


class _Made(NamedTuple):
    number: int
    at_ns: int
    write: WriteId
    receipt: Receipt


def find(
    parts: Collection[File], markers: Iterable[str], receipts: Iterable[File], slips: Collection[Slip]
) -> LateCopies:
    """A part is certainly late only beside all the files that, by a slip, have replaced it."""
    made, in_folder = dict[WriteId | None, _Made](), defaultdict[str, list[_Made]](list)
    for file in receipts:
        if receipt := receipt_at(file.path):
            made[receipt.write] = _Made(receipt.number, file.modified_ns, receipt.write, receipt)
            in_folder[receipt.folder].append(made[receipt.write])
    counts = Counter((dirname(part.path), written_by(part.path)) for part in parts)
    writes_in = defaultdict[str, list[WriteId | None]](list)
    for folder, write in counts:
        writes_in[folder].append(write)
    successors = {(slip.folder, slip.replaced): slip for slip in slips}
    whole = {write for write, missing in writes_among(part.path for part in parts).items() if not missing}
    vouched = {(slip.folder, slip.write) for slip in slips}

    def may_be_replaced(part: File, own: _Made) -> bool:
        """Release 0.6.0 left no slips, and each write takes out those of the one before."""
        folder = dirname(part.path)
        may_be_restored = (folder, own.write) in vouched  # In the place of files that another write lacks.
        return any(
            own.at_ns <= other.at_ns
            if counts[folder, other.write]
            else other.receipt.kind != NAMED
            and own.at_ns < min(other.at_ns, part.modified_ns)
            and (other.write in whole or not may_be_restored)
            for above in upwards(folder)
            for other in in_folder[above]
            if other.number > own.number
        )

    def is_beside_successor(part: File, own: _Made) -> bool:
        others = (made.get(write) for write in writes_in[dirname(part.path)])
        return any(e and e.number > own.number and is_within(part.path, e.receipt.folder) for e in others)

    found = LateCopies({path for path in markers if marked_by(path) in made}, set())
    for part in parts:
        own = made.get(written_by(part.path))
        if own and own.receipt.names_partitions:
            if is_beside_successor(part, own):  # Someone has put it back.
                found.doubtful.add(part.path)
            continue
        if not own or part.modified_ns >= own.at_ns + LATEST_LANDING_NS:
            continue
        place = dirname(part.path), own.write
        if not (slip := successors.get(place)):
            if may_be_replaced(part, own):
                found.doubtful.add(part.path)
        elif not slip.parts:
            found.doubtful.add(part.path)
        elif counts[slip.folder, slip.write] == slip.parts:
            # A restore brings the write's slip or its receipt along.
            may_be_restored = place in vouched or own.at_ns > made.get(slip.write, own).at_ns
            (found.doubtful if may_be_restored else found.certain).add(part.path)
    return found
