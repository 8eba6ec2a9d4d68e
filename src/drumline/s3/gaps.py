"""Fills the gaps in SeaweedFS's recursive listings.

It keeps emptied folders for a while. If they use up a page, it skips the rest of the folder above them
without a sign. Its listing of one folder is whole.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

from drumline.places.leftovers import SLIPS_FOLDER, is_leftover
from drumline.places.storage import File


def with_skipped(
    files: Iterable[File], root: str, list_one: Callable[[str], Iterable[File | str]], at_once: int
) -> list[File]:
    """Lists each folder again that has folders or a writer's leftovers, and any that was not met."""
    found, pending = defaultdict[str, list[File]](list, {root: []}), {root}
    for file in files:
        folder, _, name = file.path.rpartition("/")
        found[folder].append(file)
        if (not name or is_leftover(name)) and not folder.endswith(f"/{SLIPS_FOLDER}"):
            pending.add(folder)
    for folder in list(found):
        folder = folder.removesuffix(f"/{SLIPS_FOLDER}") if folder.rpartition("/")[0] in found else folder
        while len(folder := folder.rpartition("/")[0]) > len(root):
            pending.add(folder)
    with ThreadPoolExecutor(at_once) as threads:
        while pending:
            listed = dict(zip(pending, threads.map(lambda each: [*list_one(each)], pending), strict=True))
            found |= {folder: [e for e in items if isinstance(e, File)] for folder, items in listed.items()}
            pending = {each for each in chain(*listed.values()) if isinstance(each, str)} - found.keys()
    return sorted(chain(*found.values()))
