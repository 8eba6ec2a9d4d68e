"""The files that set-up has mapped for writing. A restart leaves them as the lost steps did."""

import os
from collections import Counter
from collections.abc import Collection, Hashable

from drumline.errors import ResumeError
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried import arrays, mappings
from drumline.training.member.carried.baseline import Baseline, SeenObject
from drumline.training.repeats import some_of


def name_of(file: mappings.MappedFile) -> str:
    """The program's folder is another on each node."""
    return file.path.removeprefix(os.path.join(os.getcwd(), ""))


class MappedFiles:
    def __init__(self) -> None:
        self.written: set[str] = set()  # Those that have changed while the loop ran. The rest are inputs.
        self.is_checking = False  # Whether all ranks call `check_first_step`.
        self._arrays: list[SeenObject] = []
        self._seen: dict[SeenObject, tuple[str, Hashable]] = {}  # Each one's file and digest.

    def find(self, baseline: Baseline) -> None:
        self._arrays = [node for node in baseline.nodes.values() if node.kind == "array"]
        self._seen = {
            node: (name_of(file), arrays.digest_of(node.obj))
            for node in self._arrays
            if (file := mappings.writable_file_of(node.obj))
        }

    def saved(self) -> list[str]:
        self.written |= {self._seen[node][0] for node in self._changed(but=self.written)}
        return sorted(self.written)

    def after_restore(self, group: CollectiveGroup, refilled: Collection[int], repeats_step: bool) -> None:
        """A collective call. `repeats_step` says that all ranks had finished the step that comes next."""
        if repeats_step:
            self._seen = {node: (name, arrays.digest_of(node.obj)) for node, (name, _) in self._seen.items()}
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
        self.is_checking = repeats_step and bool(users)

    def check_first_step(self, group: CollectiveGroup) -> None:
        """A step that only writes its results again changes nothing. A collective call."""
        self.is_checking = False
        if names := set().union(*group.all_gather({str(node.path[0]) for node in self._changed()}, "epochs")):
            raise ResumeError(
                f"{some_of(names)} is mapped from a file, which a restart does not rewind, and a repeated "
                "step has changed it again. So the loop may build on what lost steps wrote. Keep such "
                'numbers in memory, as np.load and mmap_mode="c" do. If the loop only writes them, pass '
                "deterministic=False. The checkpoint is kept"
            )

    def _changed(self, but: Collection[str] = ()) -> list[SeenObject]:
        seen = self._seen.items()
        return [node for node, (name, was) in seen if name not in but and arrays.digest_of(node.obj) != was]
