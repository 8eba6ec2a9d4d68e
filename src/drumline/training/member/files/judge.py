"""In a member's supervisor: turns system calls into uses of files, and asks the driver's table about them.

It loads installed libraries only once the loop has used a file.
"""

import contextlib
import errno
import os
import re
import socket
import stat
import struct
import sys
import time
from collections.abc import Iterable, Iterator
from typing import Any

from drumline.system import seccomp
from drumline.training import file_table
from drumline.training.file_table import Kind, Place, Shift, Status, Turn, Use, Verdict, refusal_of
from drumline.training.member.files import lost_files, path_tests
from drumline.training.member.files.mailbox import Mailbox, Terms
from drumline.training.member.files.repeated_lines import RepeatedLines
from drumline.training.member.files.saved_files import SavedFiles

CALLS = (
    *("open", "openat", "openat2", "creat", "truncate", "mkdir", "mkdirat", "rmdir", "unlink", "unlinkat"),
    *("rename", "renameat", "renameat2", "link", "linkat", "symlink", "symlinkat", "io_uring_setup"),
)
FOLDER_NAME = "drumline-gang-folder-"  # Each process's `gang.folder` begins so.
Saved = tuple[int | None, int | None]  # A file's size, or None for a folder, and its digest if it is whole.
_CWD = "/proc/self/cwd/"
_SHARED_MEMORY = "/dev/shm"
_WRITES = os.O_ACCMODE | os.O_CREAT
_NO_NAME = os.O_TMPFILE & ~os.O_DIRECTORY
_UNREADABLE = (
    "the training loop runs {}, whose files cannot be watched, since its memory may not be read. Set "
    "kernel.yama.ptrace_scope to 0, or give the node CAP_SYS_PTRACE. To train without the watch, pass "
    "deterministic=False"
)


class _RefusedError(Exception):
    pass


class Judge:
    """It has one method for each of the member's requests."""

    def __init__(self, orders: int, memory: int) -> None:
        self._orders, self._mailbox = socket.socket(fileno=orders), Mailbox(memory)
        self.sources = {orders: self._take_order}
        self._is_on = False
        self._refusal = ""
        self._passes: dict[int, bytes] = {}  # By thread: the path of its next call, which is not the loop's.
        self._looked_at: set[tuple[Kind, str]] = set()
        self._changed: tuple[set[str], set[str]] | None = None  # Once the driver has heard of enough reads.
        self._own: dict[str, Place | None] = {}  # What this process has changed, and where it was replaced.
        self._touched: set[str] = set()  # Since the last snapshot.
        self._measured: dict[
            str, tuple[int, int] | None
        ] = {}  # Each of its own, as the last snapshot found it.
        self._missing: dict[str, Status] = {}
        self._lines, self._shown = (
            RepeatedLines({}, self._is_alone, self._on_cut),
            path_tests.Shown(self._ask),
        )
        self._of_set_up: dict[str, int | None] = {}  # What it wrote, with the digest before a restart did.
        self._memory: set[str] = set()  # The paths of what `shm_open` has opened.
        self._saved_files: SavedFiles | None = None  # Until the checkpoint's step has been restored.

    def prepare(self, terms: Terms, checkpoint: str | None, first: dict[str, int | None]) -> None:
        """Before set-up. `first` has the digests of the files that earlier set-ups wrote."""
        self._take(terms)
        self._saved_files, self._of_set_up = SavedFiles(checkpoint) if checkpoint else None, first

    def put_back(self, saved: dict[str, Saved], measured: set[str]) -> list[str]:
        """Ends the guard. Returns the paths of those files that it has put back."""
        files, self._saved_files, paths = self._saved_files, None, []
        for name, (size, digest) in saved.items() if files else ():
            path = self._terms.path_of(name)
            if files and files.has_copy(path):
                may_cut = name in measured and digest is None and self._is_alone(path)
                files.put_back(path, size if may_cut else None)
                paths.append(path)
                self._lines.forget(path)
                if digest is None:
                    self._own[name] = None
        return paths

    def begin(
        self, terms: Terms, missing: dict[str, Status], logs: dict[str, int], open_files: dict[str, int]
    ) -> None:
        """`missing` has the files that should be there, and `logs` the logs, with their saved sizes."""
        self._take(terms)
        self._missing, self._is_on = missing, True
        self._lines = RepeatedLines(
            {terms.path_of(name): size for name, size in logs.items()}, self._is_alone, self._on_cut
        )
        first = ((name, digest) for name, digest in self._of_set_up.items() if digest is not None)
        watched = ((name, digest) for name, digest in first if not self._outside.match(terms.path_of(name)))
        rewritten = [name for name, digest in watched if digest != digest_of(terms.path_of(name))]
        with self._refusing():
            if refusal := rewritten and self._ask("on_rewritten", rewritten):
                raise _RefusedError(refusal)
            for path, flags in open_files.items():
                self._judge(self._opening(path, flags & (os.O_ACCMODE | os.O_APPEND)))

    def digests_of_set_up(self) -> dict[str, int | None]:
        """Call once all ranks are past set-up, since several may write one file."""
        first = self._of_set_up.items()
        return {name: digest or digest_of(self._terms.path_of(name)) for name, digest in first}

    def shift(self, shown: dict[str, Status]) -> None:
        """Whatever those files hold now, they are to look like that."""
        shifts = {}
        for name, status in shown.items():
            with contextlib.suppress(OSError):
                if stat.S_ISREG((found := os.lstat(self._terms.path_of(name))).st_mode):
                    shifts[name] = Shift(status, path_tests.status_of(found), found.st_ino)
        self._ask("shift", self._terms.rank, shifts)

    def statuses(self, names: list[str]) -> dict[str, Status]:
        found = {}
        for name in names:
            with contextlib.suppress(OSError):
                found[name] = self._shown.of(name, self._terms.path_of(name))
        return found

    def save(self, held: set[str]) -> dict[str, Saved | None]:
        """Of the files that have changed since the last call, or are `held` open. None if one has gone.

        A write through a descriptor is not seen, so all that this process has changed are looked at.
        """
        saved: dict[str, Saved | None] = {}
        stamps = {name: _stamp_of(self._terms.path_of(name)) for name in self._own}
        grown = {name for name, stamp in stamps.items() if stamp != self._measured.get(name)}
        self._measured = stamps
        for name in self._touched | grown | (self._own.keys() & held):
            path = self._terms.path_of(name)
            if name in held:
                self._own[name] = None
            if not os.path.isfile(path):
                saved[name] = (None, None) if os.path.isdir(path) else None
            elif self._own.get(name):
                saved[name] = _size_of(path), digest_of(path)
            else:
                saved[name] = self._lines.settle(path), None
        self._touched.clear()
        return saved

    def leave_out(self, pattern: str) -> None:
        self._outside = re.compile(pattern)

    def refusal(self) -> str:
        return self._refusal

    def answer(self, question: seccomp.Question) -> int:
        if question.call == "io_uring_setup":  # Its opens would not be seen, so its user makes plain calls.
            return errno.ENOSYS
        with self._refusing():
            try:
                if question.call in path_tests.CALLS or question.call in path_tests.TELLS:
                    return self._answer_test(question) if self._is_on else 0
                if question.call not in CALLS or not (self._is_on or self._may_matter_in_set_up(question)):
                    return 0
                uses = list(self._uses_of(question))
            except PermissionError as error:
                if self._is_on and error.filename == f"/proc/{question.pid}/mem":
                    _refuse_unreadable(question)
                return 0
            except (OSError, ValueError, OverflowError):  # The call will fail, or its caller has ended.
                return 0
            if self._saved_files and self._spares(self._saved_files, question.call, uses):
                return seccomp.SUCCEED
            if not self._is_on:
                self._note_set_ups(uses)
                return 0
            self._judge(uses)
            is_removed_again = uses and uses[0].kind == "remove" and uses[0].size is None
            return seccomp.SUCCEED if is_removed_again else 0
        return errno.EACCES

    def _take(self, terms: Terms) -> None:
        self._terms = terms
        self.leave_out(terms.outside)
        sys.path += [each for each in terms.imports if each not in sys.path]

    def _may_matter_in_set_up(self, question: seccomp.Question) -> bool:
        flags_at = {"open": 1, "openat": 2}.get(question.call)
        return hasattr(self, "_terms") and (not flags_at or bool(question.arguments[flags_at] & _WRITES))

    def _note_set_ups(self, uses: list[Use]) -> None:
        for use in uses:
            if use.kind in ("change", "replace") and not use.is_folder and use.name not in self._of_set_up:
                # The first set-up has left it alone, so saved steps have read what it holds now.
                before = digest_of(self._terms.path_of(use.name)) if self._saved_files else None
                self._of_set_up[use.name] = before

    def _answer_test(self, question: seccomp.Question) -> int:
        """A file that was there at the checkpoint counts as there, until a step removes or writes it."""
        start, given, follows = path_tests.take_subject(question)
        subject = _joined(question.pid, start, given) if given else start
        name = self._terms.name_of(path := _resolved(subject) if follows or not given else _entry(subject))
        if name in self._missing and not os.path.lexists(path):
            is_there = self._ask("is_untouched", name)
            return path_tests.answer(question, "", self._missing[name]) if is_there else 0
        if self._shown.has(name):
            return path_tests.answer(question, subject, self._shown.of(name, path))
        if given:
            self._refuse_doubted(path)
        return 0

    def _refuse_doubted(self, path: str) -> None:
        """Only tests need this, since a loop that read or listed what it changes was refused at once."""
        terms, name = self._terms, self._terms.name_of(path)
        if terms.doubted_from is None or not self._is_on or self._outside.match(path):
            return
        # Those folders were there before the loop.
        is_of_process = any(f"{each}/".startswith(os.path.join(path, "")) for each in terms.imports)
        if is_of_process or name in self._of_set_up:
            return
        if lost_files.may_have_changed(path, terms.doubted_from) and not self._ask("is_known", name):
            raise _RefusedError(path_tests.refusal_of_doubted(name))

    def _spares(self, files: SavedFiles, call: str, uses: list[Use]) -> bool:
        """Copies saved files that the call would overwrite. True if it should succeed without being made."""
        for use in uses:
            path = self._terms.path_of(use.name)
            if call.startswith("mkdir"):
                return path in files.spared
            is_harmful = use.kind in ("replace", "remove") or (use.kind == "change" and "open" not in call)
            if is_harmful and use.size is not None and self._is_saved(use.name):
                if call.startswith(("unlink", "rmdir")) and not os.path.islink(path):
                    files.spared.add(path)
                    return True
                try:
                    files.copy(path)
                except OSError as error:
                    raise _RefusedError(
                        f"code that runs again would overwrite {use.name}, which saved steps wrote, and no "
                        f"copy can be made ({error}). Do that in the program, or pass "
                        f"unchecked=[{use.name!r}] to train. The checkpoint is kept"
                    ) from None
        return False

    def _is_saved(self, name: str) -> bool:
        while (answer := self._ask("is_saved", name)) and answer[1] < self._terms.ranks:
            time.sleep(0.02)  # Another rank is still loading the checkpoint, and the file may be its own.
        return bool(answer and answer[0])

    def _take_order(self) -> bool:
        try:
            order = self._orders.recv(8192)
        except ConnectionError:
            return False
        if order == b"?":
            method, arguments = self._mailbox.take()
            self._mailbox.put(getattr(self, method)(*arguments))
            with contextlib.suppress(ConnectionError):
                self._orders.send(b".")
        elif order:
            thread, _, path = order.partition(b" ")
            self._passes[int(thread)] = path
        return bool(order)

    @contextlib.contextmanager
    def _refusing(self) -> Iterator[None]:
        try:
            yield
        except _RefusedError as error:
            self._refusal = self._refusal or str(error)
            self._mailbox.refuse()

    def _uses_of(self, question: seccomp.Question) -> Iterator[Use]:
        call = question.call
        if call.startswith("symlink"):
            question.arguments.pop(0)
        start, given = question.take_name()
        if self._passes.pop(question.pid, None) == os.fsencode(given):
            return
        path = _joined(question.pid, start, given)
        if "open" in call or call in ("creat", "truncate"):
            flags = _flags_of(question)
            if flags & (os.O_PATH | _NO_NAME) or self._is_outside(os.path.normpath(given).removeprefix(_CWD)):
                return
            if os.path.dirname(given) == _SHARED_MEMORY:
                (self._memory.add if flags & os.O_NOFOLLOW else self._memory.discard)(given)
            if given in self._memory:
                return
            if not (flags & os.O_DIRECTORY and self._is_childs_import(question.pid, path)):
                yield from self._opening(path, flags)
        elif call.startswith(("rename", "link")):
            source, target = _entry(path), _entry(_joined(question.pid, *question.take_name()))
            yield from self._moving(source, target, stays=call.startswith("link"))
        elif given in self._memory:
            self._memory.remove(given)
        elif not self._is_outside(path := _entry(path)):
            use = self._use("remove" if call.startswith(("unlink", "rmdir")) else "replace", path)
            if (use.size is None) == (use.kind == "remove"):  # It fails, which shows whether it is there.
                self._refuse_doubted(path)
            is_spared = self._saved_files and path in self._saved_files.spared
            if (use.size is None) == (use.kind == "replace") or use.name in self._missing or is_spared:
                yield use

    def _opening(self, given: str, flags: int) -> Iterator[Use]:
        """An open that is bound to fail is only a test of the path."""
        if given.startswith("/proc/self/") or self._is_outside(path := _resolved(given)):
            return
        name, mode = self._terms.name_of(path), flags & os.O_ACCMODE
        is_there = os.path.exists(path)
        if flags & os.O_DIRECTORY:
            yield from [Use("list", name)] * os.path.isdir(path)
            return
        if is_there and flags & os.O_EXCL:
            self._refuse_doubted(path)
        if is_there and (flags & os.O_EXCL or not os.path.isfile(path)):
            return
        if name in self._missing and (flags & os.O_EXCL or not flags & os.O_CREAT):
            raise _RefusedError(refusal_of("read", name))
        if not (is_there or flags & os.O_CREAT):
            self._refuse_doubted(path)
            return
        is_whole = bool(flags & (os.O_TRUNC | os.O_EXCL))
        if mode != os.O_WRONLY and not is_whole:
            yield Use("read", name)
            if os.path.islink(given) and not self._is_outside(link := _entry(given)):
                yield Use("read", self._terms.name_of(link))
        if flags & os.O_APPEND:
            self._lines.settle(path)
        if mode != os.O_RDONLY or not is_there:
            yield self._use("replace" if is_whole else "change", path)

    def _moving(self, source: str, target: str, stays: bool) -> Iterator[Use]:
        """The new name counts as written whole only if the old one was, in this step."""
        if not os.path.lexists(source):
            self._refuse_doubted(source)
            return
        name = self._terms.name_of(source)
        is_fresh = self._is_outside(source) or self._own.get(name) == self._mailbox.place
        tree = () if os.path.islink(source) else os.walk(source)
        below = [f"{top}/{each}".removeprefix(source) for top, *names in tree for each in names[0] + names[1]]
        for rest in "", *below:
            if not (stays or self._is_outside(source + rest)):
                yield self._use("remove", source + rest)
            if self._is_outside(target + rest):
                if not is_fresh:
                    yield Use("read", name + rest)
            elif is_fresh or stays:
                yield self._use("replace" if is_fresh else "change", target + rest)
            else:
                yield self._use("change", target + rest)._replace(source=name + rest)

    def _use(self, kind: Kind, path: str) -> Use:
        use = Use(kind, self._terms.name_of(path), _size_of(path), is_folder=_is_folder(path))
        with contextlib.suppress(OSError):
            return use._replace(changed_ns=os.lstat(path).st_mtime_ns)
        return use

    def _is_outside(self, path: str) -> bool:
        if FOLDER_NAME in path and f"/{self._terms.gang_folder}/" not in f"{path}/":
            raise _RefusedError(
                f"the training loop uses {path}, which was gang.folder in another process. Make paths from "
                "gang.folder itself, and do not keep what `resolve` or `realpath` gives for it"
            )
        return bool(self._outside.match(path))

    def _is_childs_import(self, pid: int, path: str) -> bool:
        """A Python that the loop has started lists the folders from which it imports."""
        return (
            _resolved(path) in (*self._terms.imports, _resolved(f"/proc/{pid}/cwd"))
            and not os.path.exists(f"/proc/{os.getppid()}/task/{pid}")
            and os.path.samefile(f"/proc/{pid}/exe", sys.executable)
        )

    def _judge(self, uses: Iterable[Use]) -> None:
        for use in uses:
            if use.kind in ("read", "list"):
                self._judge_look(use)
            else:
                self._judge_change(use)

    def _judge_look(self, use: Use) -> None:
        if use[:2] in self._looked_at:
            return
        if len(self._looked_at) >= self._terms.most_looks:
            # A result can only be spoilt by the changes of earlier generations, which are all among these.
            self._changed = self._changed or self._ask("changed") or (set(), set())
            if use.name not in self._changed[use.kind == "list"]:
                return
        verdict = self._verdict_on(use)
        if verdict.digest is not None and verdict.digest != digest_of(self._terms.path_of(use.name)):
            raise _RefusedError(
                f"the code below the loop reads {use.name}, which is not as the saved steps left it. "
                "Keep it in gang.folder, which is saved with each checkpoint"
            )
        if verdict.is_lasting:
            self._looked_at.add(use[:2])

    def _judge_change(self, use: Use) -> None:
        name, place = use.name, self._mailbox.place
        is_fresh = self._own.get(name) == place
        is_plain_change = use.kind == "change" and use.size is not None and not use.source
        if not (is_plain_change and name in self._own and (is_fresh or not self._own[name])):
            self._verdict_on(use)
        if use.kind == "remove":
            if name not in self._own and use.size is not None:
                lost_files.note_removal(self._terms.path_of(name))
            self._own.pop(name, None)
        elif not (is_fresh and is_plain_change):
            self._own[name] = place if use.kind == "replace" else None
        if not is_plain_change:
            self._lines.forget(self._terms.path_of(name))
        if self._changed:
            self._changed[0].add(name)
            self._changed[1].add(os.path.dirname(name))
        self._touched.add(name)
        self._missing.pop(name, None)
        self._mailbox.count_change()

    def _verdict_on(self, use: Use) -> Verdict:
        terms, mailbox = self._terms, self._mailbox
        turn = Turn(terms.generation, mailbox.place, terms.rank, mailbox.is_below)
        verdict: Verdict = self._ask("judge", turn, use) or Verdict("its run is over")
        if verdict.refusal:
            raise _RefusedError(verdict.refusal)
        return verdict

    def _is_alone(self, path: str) -> bool:
        return bool(self._ask("is_only_writer", self._terms.rank, self._terms.name_of(path)))

    def _on_cut(self, path: str, size: int) -> None:
        self._ask("on_cut", self._terms.rank, self._terms.name_of(path), size)

    def _ask(self, method: str, *arguments: object) -> Any:
        """If the driver cannot be reached, this process ends, and the member with it."""
        from drumline.errors import Error
        from drumline.runtime.session.session_calls import call_at

        try:
            return call_at(
                self._terms.driver, self._terms.key, file_table.ask, self._terms.run, method, *arguments
            )
        except (Error, OSError):
            sys.exit(1)


def _refuse_unreadable(question: seccomp.Question) -> None:
    """Returns if the call cannot be the loop's own."""
    program = "a program"
    try:
        if question.is_the_loaders:
            return
        program = os.readlink(f"/proc/{question.pid}/exe")
    except (FileNotFoundError, ProcessLookupError):
        return
    except PermissionError:
        pass
    raise _RefusedError(_UNREADABLE.format(program))


def _is_folder(path: str) -> bool:
    return os.path.isdir(path) and not os.path.islink(path)


def digest_of(path: str) -> int | None:
    from xxhash import xxh3_64

    if not os.path.isfile(path):  # A pipe would be emptied.
        return None
    with contextlib.suppress(OSError), open(path, "rb") as file:
        digest = xxh3_64()
        while data := file.read(2**20):
            digest.update(data)
        return digest.intdigest()
    return None


def _flags_of(question: seccomp.Question) -> int:
    if question.call == "openat2":
        return int(struct.unpack("Q", question.read(question.arguments[0], 8))[0])
    fixed = {"creat": os.O_WRONLY | os.O_CREAT | os.O_TRUNC, "truncate": os.O_WRONLY}
    return fixed.get(question.call, question.arguments[0])


def _stamp_of(path: str) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        found = os.stat(path)
        return (found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None
    return None


def _size_of(path: str) -> int | None:
    try:
        found = os.lstat(path)
    except OSError:
        return None
    return found.st_size if stat.S_ISREG(found.st_mode) else 0


def _joined(pid: int, start: str, given: str) -> str:
    """Other paths through `/proc/self` stay, and lead to `gang.folder`, or are Drumline's own."""
    if given.startswith(_CWD):
        return f"/proc/{pid}/cwd/{given.removeprefix(_CWD)}"
    return os.path.join(start, given)


def _resolved(path: str) -> str:
    """As `realpath`, which would take longer than all the rest."""
    try:
        fd = os.open(path, os.O_PATH)
    except OSError:
        return os.path.realpath(path)
    try:
        return os.readlink(f"/proc/self/fd/{fd}")
    finally:
        os.close(fd)


def _entry(path: str) -> str:
    """With the links among its folders followed."""
    folder, name = os.path.split(path.rstrip("/"))
    return path if path.startswith("/proc/self/") else os.path.join(_resolved(folder), name)
