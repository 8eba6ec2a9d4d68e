"""An append that works row by row can be completed: a repeat adds only the files that have come since."""

from drumline.data.io.files import FileSource
from drumline.data.io.listing import decode_pins, encode_pins
from drumline.data.io.storage import File
from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import (
    ByRow,
    Concat,
    MapBatches,
    Plan,
    Repartition,
    Scan,
    Sort,
    Unique,
    sources_of,
    walk,
)
from drumline.data.output_folder import Folder


def added_by_row(pinned: Pinned, folder: Folder) -> Plan | None:
    """The part of the plan that brings new rows, if it takes them row by row from one reader."""

    def reads(node: Plan, table: bool) -> bool:
        if not isinstance(node, Scan) or not isinstance(node.source, FileSource):
            return False
        return all(folder.replaces(file.path) == table for file in decode_pins(pinned.pins[node.source]))

    top = pinned.plan
    while isinstance(top, Repartition | Sort) or (isinstance(top, Unique) and top.keep != "none"):
        [top] = top.inputs
    if isinstance(top, Concat):
        new = [each for each in top.inputs if not reads(each, table=True)]
        if (len(top.inputs), len(new)) == (2, 1):
            [top] = new
    steps = (isinstance(each, ByRow | MapBatches) or reads(each, table=False) for each in walk(top))
    return top if all(steps) else None


def without_files(pinned: Pinned, written: list[File]) -> Pinned:
    paths = {file.path for file in written}
    listings = (decode_pins(pinned.pins[source]) for source in sources_of(pinned.plan))
    return pin(pinned.plan, [encode_pins([e for e in files if e.path not in paths]) for files in listings])
