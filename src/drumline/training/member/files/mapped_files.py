"""The files that set-up has mapped for writing. A restart leaves them as the lost steps did.

So one that is not as at the checkpoint must not be read until the run has come further than those steps.
"""

import contextlib
import mmap
import os
import sys
from collections import Counter
from collections.abc import Collection, Hashable, Mapping
from time import monotonic, sleep
from typing import Any

import numpy as np

from drumline.errors import ResumeError
from drumline.runtime.session.session_calls import call_in_session
from drumline.system import linux
from drumline.training import written_files
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried import arrays, mappings
from drumline.training.member.carried.baseline import Baseline, SeenObject
from drumline.training.member.carried.frames import ActiveCall
from drumline.training.member.files.mapped_reads import MappedReads, is_used
from drumline.training.member.files.write_only import only_assigns_into
from drumline.training.member.set_up.edits import is_among
from drumline.training.member.set_up.record import written_name
from drumline.training.messages import Launch
from drumline.training.repeats import some_of
from drumline.training.written_files import Place

Contents = tuple[str, Hashable]  # An array's file and digest.
ABOVE_BATCHES, IN_BATCHES, BELOW_BATCHES, BELOW_EPOCHS = range(4)
TELL_EVERY_S = 1.0


def name_of(file: mappings.MappedFile) -> str:
    """The program's folder is another on each node."""
    return file.path.removeprefix(os.path.join(os.getcwd(), ""))


class MappedFiles:
    def __init__(self) -> None:
        self.written: set[str] = set()  # Those that have changed while the loop ran. The rest are inputs.
        self.files: dict[SeenObject, mappings.MappedFile] = {}
        self._arrays: list[SeenObject] = []
        self._seen: dict[SeenObject, Contents] = {}  # As this process's loop began.
        self._read: list[SeenObject] = []  # Those of them that the loop may read.
        self._doubted: list[SeenObject] = []  # Of these, the ones that may hold what lost steps wrote.
        self._at_checkpoint: Collection[Contents] = ()
        self._written_in_set_up: set[str] = set()
        self._unsound: list[SeenObject] = []  # The doubted, and those that have no digest.
        self._old_saved_ns = 0  # When the checkpoint was taken, if that was by a release with no digests.
        self._wiped: set[str] = set()  # Variables whose files changed while the top of an epoch ran again.
        self._is_watching = False
        self._lost_at: Place = ()  # No lost process came further.
        self._told: Place = ()  # The program knows that this one may come so far.
        self._told_at, self._steps_ahead = 0.0, 1

    def begin(self, launch: Launch) -> None:
        """Call before the training function runs."""
        self._launch, self._reads = launch, MappedReads()
        self._began_ns = _now_ns() if launch.resumption else 0
        self._is_mid_epoch = bool(launch.resumption and launch.resumption.position.batch)

    def restore(self, saved: Mapping[str, Any]) -> None:
        """Call when set-up ends, before Drumline has looked at what it made."""
        self.written.update(saved.get("mapped files", ()))
        self._at_checkpoint = saved.get("mapped contents", ())
        self._old_saved_ns = 0 if "mapped files" in saved else saved.get("files at", 0)
        for file in mappings.writable_files() if self.written else ():
            if name_of(file) in self.written and _changed_ns(file) >= self._began_ns and is_used(file.pages):
                self._written_in_set_up.add(file.path)

    def find(self, baseline: Baseline, calls: Mapping[str, ActiveCall]) -> None:
        self._arrays = [node for node in baseline.nodes.values() if node.kind == "array"]
        nodes = self._arrays + [node for node in baseline.nodes.values() if _bare_mapping_in(node.obj)]
        self.files = {node: file for node in nodes if (file := mappings.writable_file_of(_array_of(node)))}
        self._seen = {n: (name_of(file), arrays.digest_of(_array_of(n))) for n, file in self.files.items()}
        self._read = [node for node in self._seen if not _is_only_written(node.obj, baseline, calls)]
        if self.files:
            self._find_doubted()

    def saved(self) -> dict[str, Any]:
        mapped = self._still_mapped(self.files)
        now = {
            node: self._contents(node) for node in mapped if node in self._read and node not in self._doubted
        }
        for node in mapped:
            seen = self._seen[node]
            if seen[0] not in self.written and (now.get(node) or self._contents(node)) != seen:
                self.written.add(seen[0])
        doubted = [(self._seen[node][0], None) for node in self._doubted]
        return {"mapped files": sorted(self.written), "mapped contents": [*now.values(), *doubted]}

    def after_restore(self, group: CollectiveGroup, refilled: Collection[int]) -> None:
        """A collective call."""
        emptied = {node: file for node in self._arrays if (file := mappings.emptied_file_of(node.obj))}
        mapped = {file[:2] for file in (*emptied.values(), *self.files.values())}
        restored = {file[:2]: str(node.path[0]) for node, file in emptied.items() if id(node.obj) in refilled}
        ranks = group.all_gather((mapped, restored), "epochs")
        users = Counter(file for each, _ in ranks for file in each)
        if shared := {name for _, each in ranks for file, name in each.items() if users[file] > 1}:
            raise ResumeError(
                f"set-up has emptied the file of {some_of(shared)} again, and several ranks map it, so what "
                'they wrote cannot be put back. Make the file in the program, map it with mode "r+", and '
                "start a new run"
            )

    def before_users_code(self, epoch: int, part: int, step: int) -> None:
        if names := self._wiped:  # Only now, since `after_restore` may find that another rank did it.
            raise self._refusal(
                f"the code above the batch loop has written to the mapped file of {some_of(names)} again, "
                "which may have undone what saved steps wrote. Keep such numbers in memory",
                names,
            )
        if (place := (epoch, part, step)) > self._told:
            self._tell(*place)
        if place > self._lost_at:
            self._doubted, self._unsound = [], []
        self._reads.opened.clear()
        for node in self._still_mapped(self._doubted):
            self._reads.watch(self.files[node].pages)
        self._is_watching = True

    def after_users_code(self) -> None:
        """Call before Drumline reads any array, and before anything that came of a read can be saved."""
        if not self._is_watching:
            return
        repeats_top, self._is_mid_epoch, self._is_watching = self._is_mid_epoch, False, False
        read = [node for node in self._unsound if self.files[node].path in self._reads.opened]
        read += [node for node in self._doubted if self._reads.has_read(self.files[node].pages)]
        written = [node for node in self.files if repeats_top and self._seen[node][0] in self.written]
        wiped = (node for node in self._still_mapped(written) if self._contents(node) != self._seen[node])
        self._wiped |= set(map(_variable_of, wiped))
        if not self._wiped and (names := set(map(_variable_of, read))):
            raise self._refusal(
                f"the loop reads {some_of(names)}, which is mapped from a file that may hold what lost steps "
                'wrote. Keep such numbers in memory, as np.load and mmap_mode="c" do, or only assign to the '
                "np.memmap, as in `array[rows] = values`",
                names,
            )

    def _find_doubted(self) -> None:
        sender, resumption = self._launch.sender, self._launch.resumption
        saved = resumption.saved.artifact if resumption else None
        first, self._lost_at, lives = call_in_session(
            self._launch.driver, written_files.mapped, sender.run, sender.rank
        )

        def is_sound(node: SeenObject) -> bool:
            if self._seen[node] in self._at_checkpoint or _changed_ns(self.files[node]) < self._old_saved_ns:
                return True
            if saved and saved.owner == sender.run:
                return False
            if first is not None:
                return self._seen[node] in first
            if is_among(written_name(".".join(map(str, node.path))), self._launch.spec.changed):
                return True
            is_of_a_life = any(start <= _changed_ns(self.files[node]) < end for start, end in lives)
            return not is_of_a_life and (not saved or saved.final)

        sound = list(filter(is_sound, self.files))
        wiped = (node for node, file in self.files.items() if file.path in self._written_in_set_up)
        if names := {_variable_of(node) for node in wiped if node not in sound}:
            raise self._refusal(
                f"set-up has written to the mapped file of {some_of(names)} again, which may have undone "
                "what saved steps wrote. Fill the file in the program, and start a new run",
                names,
            )
        self._doubted = [node for node in self._read if node not in sound]
        self._unsound = [node for node in self.files if node not in sound]
        if self._unsound:
            self._reads.watch_opens()
        if first is None and self._doubted:  # This program has not seen the steps that were lost.
            self._lost_at = (sys.maxsize,)
        contents = [self._seen[node] for node in sound]
        call_in_session(
            self._launch.driver, written_files.begin_mapped, sender.run, sender.rank, contents, self._lost_at
        )

    def _tell(self, epoch: int, part: int, step: int) -> None:
        """Before it gets there, since this process may not live to tell of it."""
        if part == IN_BATCHES:
            is_soon = monotonic() - self._told_at < TELL_EVERY_S
            self._steps_ahead = self._steps_ahead * 2 if is_soon else max(self._steps_ahead // 2, 1)
        self._told, self._told_at = (epoch, max(part, IN_BATCHES), step + self._steps_ahead - 1), monotonic()
        call_in_session(self._launch.driver, written_files.reach, self._launch.sender.run, self._told)

    def _refusal(self, why: str, names: set[str]) -> ResumeError:
        changed = list(dict.fromkeys([*self._launch.spec.changed, *sorted(names)]))
        return ResumeError(
            f"{why}. If the file is right as it is, resume with changed={changed}. The checkpoint is kept"
        )

    def _still_mapped(self, nodes: Collection[SeenObject]) -> list[SeenObject]:
        """The function may have closed one, whose addresses then hold other memory or none."""
        files = mappings.writable_files() if nodes else []
        inodes = {file.pages.start: file.inode for file in files}
        return [node for node in nodes if inodes.get(self.files[node].pages.start) == self.files[node].inode]

    def _contents(self, node: SeenObject) -> Contents:
        return self._seen[node][0], arrays.digest_of(_array_of(node))


def _bare_mapping_in(obj: Any) -> mmap.mmap | None:
    with contextlib.suppress(ValueError):  # The view has been released.
        obj = obj.obj if type(obj) is memoryview else obj
    return obj if issubclass(type(obj), mmap.mmap) and not obj.closed else None


def _array_of(node: SeenObject) -> Any:
    """It must not be kept, since a bare mapping cannot be closed while it has one."""
    return node.obj if node.kind == "array" else np.frombuffer(_bare_mapping_in(node.obj) or b"", np.uint8)


def _variable_of(node: SeenObject) -> str:
    is_global = str(node.path[0]).endswith("<globals>")
    return written_name(".".join(map(str, node.path[: 1 + is_global])))


def _now_ns() -> int:
    """Parts files that have changed from those that will. Before Linux 6.13 it waits for a clock tick."""
    with open(linux.memfd_create("drumline-clock")) as clock:
        before = os.fstat(fd := clock.fileno()).st_ctime_ns
        os.utime(fd)
        while (now := os.fstat(fd).st_ctime_ns) == before:
            sleep(0.0002)
            os.utime(fd)
        return now


def _changed_ns(file: mappings.MappedFile) -> int:
    return os.stat(file.path).st_ctime_ns if os.path.exists(file.path) else 0


def _is_only_written(array: Any, baseline: Baseline, calls: Mapping[str, ActiveCall]) -> bool:
    if any(each is array for node in baseline.nodes.values() for each in node.edges.values()):
        return False
    names = (name.partition(".") for name, each in baseline.roots.items() if each is array)
    return all(at in calls and only_assigns_into(calls[at].frame.f_code, name) for at, _, name in names)
