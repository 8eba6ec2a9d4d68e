"""A write over its own input: which of the folder's files it has read, and which it would miss."""

import contextlib
from collections import Counter
from collections.abc import Iterator

from drumline.data.io.files import FileSource
from drumline.data.io.listing import decode_pins
from drumline.data.io.memory import FrameSource
from drumline.data.io.storage import File
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import ByRow, Join, Plan, Repartition, Scan, Sort, Unique
from drumline.data.output_folder import Folder
from drumline.data.reruns.description import fixed_sources, frame_sources, nodes_of
from drumline.data.reruns.listings import FixedFiles
from drumline.errors import InputError

Listings = list[tuple[FileSource, list[File]]]


def replaced_input(plan: Plan, folder: Folder) -> list[File]:
    """The plan's files are fixed."""
    return [file for _, files in fixed_listings(plan) for file in files if folder.replaces(file.path)]


def only_compacts(plan: Plan) -> bool:
    """Then a second write of it over its own input changes no row."""
    return all(
        isinstance(node, Scan | Repartition | Sort | Unique | Materialized) for node in nodes_of([plan])
    )


def frame_digests(plan: Plan) -> list[object]:
    """Of its rows in memory. Their order counts, since they may be the folder's own rows, shuffled.

    But it does not where it cannot change a join's result, and Polars gives groups in any order.
    """
    nodes = nodes_of([plan])
    uses = Counter(child for node in nodes for child in node.inputs)
    looked_up = set()
    for join in (each for each in nodes if isinstance(each, Join) and each.how not in ("right", "full")):
        node, only_filters = join.inputs[1], join.how in ("semi", "anti")
        while only_filters and isinstance(node, ByRow) and uses[node] == 1:
            node = node.inputs[0]
        if not isinstance(node, Scan) or not isinstance(node.source, FrameSource) or uses[node] > 1:
            continue
        if only_filters or (join.right_on and node.source.has_unique(join.right_on)):
            looked_up.add(node.source)
    return [each.unordered_digest() if each in looked_up else each.pin() for each in frame_sources(plan)]


def fixed_listings(plan: Plan) -> Listings:
    return [(source, source.files()) for source in fixed_sources(nodes_of([plan]))]


def pinned_listings(pinned: Pinned) -> Listings:
    """With those that its materialized rows were made from."""
    origins = (node.result.query.pinned for node in nodes_of([pinned.plan]) if isinstance(node, Materialized))
    pins = (each for query in (pinned, *origins) for each in query.pins.items())
    return [(source, decode_pins(pin)) for source, pin in pins if isinstance(source, FileSource)]


def unread(listings: Listings, folder: Folder) -> Iterator[str]:
    """The files that a source in the folder would read if it were listed now."""
    own = [(source, files) for source, files in listings if any(folder.replaces(each.path) for each in files)]
    read = {file[:3] for _, files in own for file in files}
    for source, _ in own:
        with contextlib.suppress(InputError):  # It has no files left.
            now = FixedFiles(source).files()
            yield from (each.path for each in now if each[:3] not in read and folder.replaces(each.path))
