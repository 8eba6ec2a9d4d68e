"""The files that set-up has mapped for writing. A restart leaves them as the lost steps did."""

import os
from collections import Counter
from collections.abc import Collection, Hashable, Mapping
from typing import Any

from drumline.errors import ResumeError
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried import arrays, mappings
from drumline.training.member.carried.baseline import Baseline, SeenObject
from drumline.training.member.carried.frames import ActiveCall
from drumline.training.member.files.write_only import only_assigns_into
from drumline.training.repeats import some_of

Contents = tuple[str, Hashable]  # An array's file and digest.


def name_of(file: mappings.MappedFile) -> str:
    """The program's folder is another on each node."""
    return file.path.removeprefix(os.path.join(os.getcwd(), ""))


class MappedFiles:
    def __init__(self) -> None:
        self.written: set[str] = set()  # Those that have changed while the loop ran. The rest are inputs.
        self.checks_next_step = False
        self._arrays: list[SeenObject] = []
        self._seen: dict[SeenObject, Contents] = {}  # As this process's loop began.
        self._read: list[SeenObject] = []  # Those of them that the loop may read.
        self._doubted: list[SeenObject] = []  # Of these, the ones that may hold what lost steps wrote.
        self._at_checkpoint: Collection[Contents] = ()

    def restore(self, saved: Mapping[str, Any]) -> None:
        self.written.update(saved.get("mapped files", ()))
        self._at_checkpoint = saved.get("mapped contents", ())

    def find(self, baseline: Baseline, calls: Mapping[str, ActiveCall]) -> None:
        self._arrays = [node for node in baseline.nodes.values() if node.kind == "array"]
        self._seen = {
            node: (name_of(file), arrays.digest_of(node.obj))
            for node in self._arrays
            if (file := mappings.writable_file_of(node.obj))
        }
        self._read = [node for node in self._seen if not _is_only_written(node.obj, baseline, calls)]

    def saved(self) -> dict[str, Any]:
        """Raises as `check` does, so that no checkpoint or result builds on lost steps."""
        self.check()
        now = {node: self._contents(node) for node in self._read if node not in self._doubted}
        for node, seen in self._seen.items():
            is_known = seen[0] in self.written or node in self._doubted
            if not is_known and (now.get(node) or self._contents(node)) != seen:
                self.written.add(seen[0])
        return {"mapped files": sorted(self.written), "mapped contents": list(now.values())}

    def after_loss(self) -> None:
        """Call if an earlier process may have run past the place where this one begins."""
        self._doubted = [node for node in self._read if self._seen[node] not in self._at_checkpoint]
        self.checks_next_step = bool(self._doubted)

    def after_restore(self, group: CollectiveGroup, refilled: Collection[int]) -> None:
        """A collective call."""
        emptied = {node: file for node in self._arrays if (file := mappings.emptied_file_of(node.obj))}
        mapped = {*emptied.values(), *(mappings.file_of(node.obj) for node in self._seen)}
        restored = {file: str(node.path[0]) for node, file in emptied.items() if id(node.obj) in refilled}
        ranks = group.all_gather((mapped, restored), "epochs")
        users = Counter(file for each, _ in ranks for file in each)
        if shared := {name for _, each in ranks for file, name in each.items() if users[file] > 1}:
            raise ResumeError(
                f"set-up has emptied the file of {some_of(shared)} again, and several ranks map it, so what "
                'they wrote cannot be put back. Make the file in the program, map it with mode "r+", and '
                "start a new run"
            )

    def check(self) -> None:
        """A doubted file that does not change again is an input, which another writer has updated."""
        self.checks_next_step = False
        changed = (node for node in self._doubted if self._contents(node) != self._seen[node])
        if names := {str(node.path[0]) for node in changed}:
            raise ResumeError(
                f"{some_of(names)} is mapped from a file, which a restart does not rewind, so the loop may "
                'build on what lost steps wrote. Keep such numbers in memory, as np.load and mmap_mode="c" '
                "do. If the loop only writes them, use the array's variable in no other way than "
                "`array[rows] = values`. The checkpoint is kept"
            )

    def _contents(self, node: SeenObject) -> Contents:
        return self._seen[node][0], arrays.digest_of(node.obj)


def _is_only_written(array: Any, baseline: Baseline, calls: Mapping[str, ActiveCall]) -> bool:
    if any(each is array for node in baseline.nodes.values() for each in node.edges.values()):
        return False
    names = (name.partition(".") for name, each in baseline.roots.items() if each is array)
    return all(at in calls and only_assigns_into(calls[at].frame.f_code, name) for at, _, name in names)
