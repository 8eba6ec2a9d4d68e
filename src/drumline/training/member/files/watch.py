"""A member's side of the watch on the files that its loop uses outside `gang.folder`."""

import contextlib
import errno
import os
import re
import socket
import sys
import threading
from collections.abc import Iterable, Mapping
from typing import Any
from urllib.parse import unquote, urlsplit

from drumline.errors import GangFailedError
from drumline.runtime.code.ownership import PYTHONS_FOLDERS
from drumline.runtime.context import current_worker, goes_with_the_job
from drumline.runtime.session.session_calls import call_in_session
from drumline.runtime.watch import supervisor
from drumline.system import durable, linux
from drumline.system.unwatched import unwatched
from drumline.training import file_table
from drumline.training.checkpoints.format import Position
from drumline.training.file_table import Status
from drumline.training.member.carried import mappings
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.files import judge, lost_files, path_tests, unwatched_files
from drumline.training.member.files.judge import Saved
from drumline.training.member.files.mailbox import HEAD_BYTES, Mailbox, Terms
from drumline.training.member.files.open_files import Buffers, OpenFile, open_files
from drumline.training.member.files.set_up_reads import SetUpReads
from drumline.training.messages import Launch

MOST_LOOKS, FEWEST_LOOKS_OF_A_RANK = 4096, 16  # So that the driver's work does not grow with the data.
CLOCKS_DIFFER_S = 300  # At most, between a machine and a file server.
_LISTINGS = "os.listdir", "os.scandir"
_LOOKS = frozenset({"open", *_LISTINGS})
# By audit event, which of its arguments is the first path of the system call.
_EVENTS = dict.fromkeys(
    [*_LOOKS, "os.mkdir", "os.remove", "os.rmdir", "os.rename", "os.link", "os.truncate"], 0
)
_EVENTS |= {"os.symlink": 1, "sqlite3.connect": 0}


class FileWatch:
    """It does nothing before `start`. A checkpoint has the names of the files that it saw change."""

    def __init__(self) -> None:
        self.set_up_reads = SetUpReads()
        self._saved: dict[str, Saved] = {}
        self._of_set_up: dict[str, int | None] | None = None  # The first digests of the files that it wrote.
        self._doubted_from: float | None = None
        self._are_measured = True  # Whether the checkpoint has measured all of its files.
        self._positions: dict[str, list[int]] = {}  # Of each open file's writers.
        self._unsynced: set[str] = set()
        self._mailbox: Mailbox | None = None
        self._is_on = False  # From the loop's beginning.
        self._missing: dict[str, Status] = {}  # Files that the checkpoint had and that are gone.
        self._statuses: dict[str, Status] = {}  # Of the saved files, as a test shows them.
        self._shown: dict[str, Status] = {}  # Those, and what this rank's lost steps found of other files.
        self._log_sizes: dict[str, int] = {}  # As at the checkpoint.
        self._buffers, self._lock = Buffers(), threading.Lock()
        self.follows_a_start = False  # If so, no rank may begin its loop before all have come as far.

    def start(
        self,
        launch: Launch,
        link: DriverLink,
        gang_folder: str,
        others: list[supervisor.Post],
        state: Mapping[str, Any],
        saver_began_at: float,
    ) -> None:
        """Call before any of the user's code runs, since set-up's children need the filter too.

        `state` is the checkpoint's.
        """
        sender, worker = launch.sender, current_worker()
        self._link, self._unchecked = link, [os.path.abspath(each) for each in launch.spec.unchecked]
        top = os.path.join(os.getcwd(), "")
        self._terms = Terms(
            launch.driver,
            worker.key,
            sender.run,
            sender.generation,
            sender.rank,
            len(launch.peers),
            max(MOST_LOOKS // len(launch.peers), FEWEST_LOOKS_OF_A_RANK),
            top if goes_with_the_job(top) else "",
            gang_folder,
        )
        self._leave_out([])  # That may try a write, which a replica's guard would see.
        calls: dict[str, tuple[int, int] | None] = dict.fromkeys(judge.CALLS)
        self._has_checkpoint = launch.resumption is not None
        if sender.generation or launch.resumption:
            has_changes, is_from_backup = self._ask_driver("outlook") or (False, False)
            if path_tests.LOST_FILES not in launch.spec.changed:
                since = saver_began_at - CLOCKS_DIFFER_S if is_from_backup else None
                self._doubted_from = state.get("doubted from", since)
            self._rejoin(launch, state)
            if has_changes or self._saved or self._doubted_from is not None:
                calls |= dict.fromkeys(path_tests.CALLS) | (path_tests.TELLS if self._log_sizes else {})
        os.ftruncate(memory := linux.memfd_create("drumline-files"), HEAD_BYTES)
        self._orders, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        post = supervisor.Post(judge.__name__, [theirs.detach(), os.dup(memory)], calls)
        try:
            supervisor.start([*others, post])
        except OSError as error:
            raise GangFailedError(
                f"node {worker.node.id} cannot watch the files that the loop uses ({error}), so a restart "
                "could read what lost steps left. That needs Linux 5.7 with seccomp. To train without the "
                "watch, pass deterministic=False"
            ) from None
        self._mailbox = Mailbox(memory)
        sys.addaudithook(self._on_event)
        root = launch.resumption.saved.artifact.root if launch.resumption and self.follows_a_start else None
        self._ask("prepare", self._with_imports(), root, state.get("of set-up", {}))
        self._shift()  # Another rank may test them before this one has begun its loop.

    def _rejoin(self, launch: Launch, state: Mapping[str, Any]) -> None:
        """Undo what lost steps did to the names of files."""
        terms = self._terms
        for name, saved in (state.get("changed") or _of_format_6(state)).items():
            if not self._outside.match(
                path := terms.path_of(name) if "changed" in state else os.path.realpath(name)
            ):
                self._saved[terms.name_of(path)] = saved
        self._are_measured, self._positions = "are measured" in state, state.get("positions", {})
        statuses = state.get("statuses", {}).items()
        self._statuses = {name: Status(*each) for name, each in statuses if name in self._saved}
        if launch.sender.replica:
            return
        start = launch.resumption.position if launch.resumption else Position()
        digests = {name: digest for name, (_, digest) in self._saved.items()}
        place = start.step, start.epoch
        notes = self._ask_driver("rejoin", terms.rank, digests, place)
        lost = {
            each.use.name: each
            for each in notes or ()
            if not self._outside.match(terms.path_of(each.use.name))
        }
        created = [each.use for each in lost.values() if each.use.size is None and each.use.kind != "remove"]
        lost_files.set_aside(
            (terms.path_of(use.name), use.source and terms.path_of(use.source)) for use in created
        )
        removed = [each.use for each in lost.values() if each.use.kind == "remove"]
        folders = [name for name, (size, _) in self._saved.items() if size is None]
        for name in *folders, *(use.name for use in removed if use.is_folder):
            with contextlib.suppress(OSError):
                os.makedirs(terms.path_of(name), exist_ok=True)
        found = {name: each.use.size for name, each in lost.items() if each.rank == terms.rank}
        found |= {name: size for name, (size, digest) in self._saved.items() if digest is None}
        self._log_sizes = {name: size for name, size in found.items() if size is not None}
        own = [each.use for each in lost.values() if each.rank == terms.rank]
        self._shown = _as_found(own) | self._statuses
        self._missing = {name: Status(0, size or 0) for name, (size, _) in self._saved.items()}
        self._missing = _as_found(removed) | _as_found(own) | self._missing | self._statuses
        self._forget_those_there()
        self.follows_a_start = True

    def after_restore(self) -> None:
        """Call once no rank has code left that runs again. Its files become what saved steps left."""
        if self.follows_a_start:
            held = self._buffers.flush(self._is_watched) if self._saved else []
            # Up to format 7, only the files that were open had their sizes measured anew.
            measured = (
                self._saved.keys() if self._are_measured else (self._terms.name_of(e.path) for e in held)
            )
            paths = self._ask("put_back", self._saved, set(measured))
            positions = {each.fd: os.lseek(each.fd, 0, os.SEEK_END) for each in held if each.path in paths}
            for name, own in self._by_name(held).items():
                saved = zip(own, self._positions.get(name, ()), strict=False)
                positions |= {fd: at for fd, at in saved if at <= os.fstat(fd).st_size}
            self._buffers.move(positions)
            if self._has_checkpoint:
                self._shift()

    def obstacle(self) -> str | None:
        """Call after `saved`."""
        return self._buffers.obstacle if self.changes else None

    def enter(self, step: int, epoch: int, is_below: bool) -> None:
        """Call before the user's code runs, from the loop's beginning on."""
        if self._mailbox:
            self._mailbox.move_to(step, epoch, is_below)
            if not self._is_on:
                self._begin()

    def check(self) -> None:
        """The refused call has failed, which the user's code may have caught."""
        if self._mailbox and self._mailbox.is_refused:
            self._link.halt_for(GangFailedError(self._ask("refusal")))

    @property
    def changes(self) -> int:
        return self._mailbox.changes if self._mailbox else 0

    def saved(self) -> dict[str, Any]:
        """For a checkpoint."""
        self.check()
        if self._is_on and self._of_set_up is None:
            self._of_set_up = self._ask("digests_of_set_up")
        if self.changes:
            held = self._buffers.flush(self._is_watched)
            by_name = self._by_name(held).items()
            self._positions = {name: [os.lseek(fd, 0, os.SEEK_CUR) for fd in own] for name, own in by_name}
            changed = self._ask("save", {self._terms.name_of(each.path) for each in held})
            for name, now in changed.items():
                self._statuses.pop(name, None)
                if now:
                    self._saved[name] = now
                    self._unsynced.add(self._terms.path_of(name))
                else:
                    self._saved.pop(name, None)
            if files := [name for name, now in changed.items() if now and now[0] is not None]:
                self._statuses |= self._ask("statuses", files)
        statuses = {name: tuple(each) for name, each in self._statuses.items()}
        state: dict[str, Any] = {
            "changed": self._saved,
            "statuses": statuses,
            "of set-up": self._of_set_up or {},
        }
        state |= {"are measured": bool(self._saved), "positions": self._positions}
        return state | ({} if self._doubted_from is None else {"doubted from": self._doubted_from})

    def sync(self, others: Iterable[str]) -> None:
        """Before a snapshot, since a saved step does not run again to write its files."""
        for path in filter(os.path.isfile, {*self._unsynced, *others}):
            try:
                with unwatched(path) as same:
                    durable.sync(same)
            except OSError as error:  # It may have gone, and some file systems have no such call.
                if error.errno not in (errno.ENOENT, errno.EACCES, errno.EINVAL, errno.ENOTSUP):
                    raise OSError(error.errno, error.strerror, path) from None
        self._unsynced.clear()

    def _begin(self) -> None:
        self._is_on = True
        self._leave_out([each.path for each in mappings.writable_files()])  # `MappedFiles` watches those.
        self._forget_those_there()
        self._shift()
        self._buffers.flush(self._is_watched)  # So their streams are known before any `gc.freeze`.
        flags: dict[str, int] = {}
        for each in open_files():
            is_both = flags.get(each.path, each.flags) & os.O_ACCMODE != each.flags & os.O_ACCMODE
            flags[each.path] = os.O_RDWR if is_both else each.flags
        self._ask("begin", self._with_imports(), self._missing, self._log_sizes, flags)
        self.check()

    def _by_name(self, held: list[OpenFile]) -> dict[str, list[int]]:
        """The descriptors that do not append."""
        found: dict[str, list[int]] = {}
        for each in sorted(each for each in held if not each.flags & os.O_APPEND):
            found.setdefault(self._terms.name_of(each.path), []).append(each.fd)
        return found

    def _with_imports(self) -> Terms:
        imports = tuple(map(os.path.realpath, sys.path))
        return self._terms._replace(imports=imports, doubted_from=self._doubted_from)

    def _shift(self) -> None:
        if self._shown:
            self._ask("shift", self._shown)

    def _ask_driver(self, method: str, *arguments: object) -> Any:
        return call_in_session(self._terms.driver, file_table.ask, self._terms.run, method, *arguments)

    def _forget_those_there(self) -> None:
        for name in [name for name in self._missing if os.path.lexists(self._terms.path_of(name))]:
            del self._missing[name]

    def _is_watched(self, path: str) -> bool:
        return not self._outside.match(path)

    def _leave_out(self, paths: list[str]) -> None:
        self._unchecked += paths
        self._outside = re.compile(unwatched_files.pattern_for(self._unchecked))
        self._terms = self._terms._replace(outside=self._outside.pattern)

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS:
            return
        given, caller = arguments[_EVENTS[event]], sys._getframe().f_back
        if isinstance(given, int):
            if event in _LISTINGS and self._is_on and unwatched_files.is_a_listing(caller):
                with contextlib.suppress(OSError):  # The supervisor sees only a listing by name.
                    os.scandir(os.readlink(f"/proc/self/fd/{given}")).close()
            return
        path = os.fsdecode("." if given is None else given)
        if event == "sqlite3.connect":  # Native code opens it and its journals.
            path = unquote(urlsplit(path).path) if path.startswith("file:") else path
            if os.path.abspath(path) not in self._unchecked and unwatched_files.is_for_a_tool(caller, True):
                self._leave_out([os.path.abspath(path)])
                if self._is_on:
                    self._ask("leave_out", self._terms.outside)
        elif not self._is_on:
            if event == "open":
                self.set_up_reads.on_open(path, arguments[2], caller)
        elif not path.startswith(PYTHONS_FOLDERS) and len(name := os.fsencode(path)) < HEAD_BYTES:
            is_change = event not in _LOOKS or (event == "open" and bool(arguments[2] & os.O_ACCMODE))
            is_no_listing = event == "open" and arguments[2] & os.O_DIRECTORY  # As for a sync.
            if is_no_listing or unwatched_files.is_for_a_tool(caller, is_change):
                with contextlib.suppress(OSError):  # A forked child has closed it.
                    self._orders.send(b"%d %b" % (threading.get_native_id(), name))

    def _ask(self, method: str, *arguments: object) -> Any:
        assert self._mailbox
        with self._lock:
            self._mailbox.put((method, arguments))
            self._orders.send(b"?")
            self._orders.recv(1)
            return self._mailbox.take()


def _as_found(uses: Iterable[file_table.Use]) -> dict[str, Status]:
    return {use.name: Status(use.changed_ns, use.size) for use in uses if use.size is not None}


def _of_format_6(state: Mapping[str, Any]) -> dict[str, Saved]:
    """It had a log's contents, or else its size, or None if that was unknown."""
    logs = {
        name: len(each) if isinstance(each, bytes) else each for name, each in state.get("logs", {}).items()
    }
    saved: dict[str, Saved] = {name: (0, digest) for name, digest in state.get("files", {}).items()}
    return saved | {name: (sys.maxsize if size is None else size, None) for name, size in logs.items()}
