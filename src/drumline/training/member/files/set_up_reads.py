"""The files that set-up reads. A resume takes a change of one for an edit."""

import os
from types import FrameType

from xxhash import xxh3_64

from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried import mappings
from drumline.training.member.files.judge import digest_of

MOST_FILES = 256
MOST_SETTINGS_BYTES = 2**20  # Of a larger file, only the size is compared.


class SetUpReads:
    def __init__(self) -> None:
        self.digest = ""  # Of them all, once set-up is over.
        self._paths: set[str] = set()

    def on_open(self, path: str, flags: int, caller: FrameType | None) -> None:
        if self.digest:
            return
        is_input = flags & os.O_ACCMODE == os.O_RDONLY and not path.startswith(("/proc/", "/sys/", "/dev/"))
        if is_input and len(self._paths) < MOST_FILES and _is_named_by_user(path, caller):
            self._paths.add(os.path.abspath(path))
        if flags & (os.O_TRUNC | os.O_EXCL):
            mappings.emptied.add(os.path.realpath(path))

    def end(self) -> None:
        self.digest, digest = "being read", xxh3_64()
        for path in sorted(self._paths):
            size = os.path.getsize(path) if os.path.isfile(path) else 0
            digest.update(f"{size if size > MOST_SETTINGS_BYTES else digest_of(path)} ".encode())
        self.digest = digest.hexdigest()


def _is_named_by_user(path: str, frame: FrameType | None) -> bool:
    """Say whether the user's code opens it or passed it to a library, which may also have caches."""
    called = None
    while frame and not is_users(frame.f_globals.get("__name__")):
        called, frame = frame, frame.f_back
    if not (frame and called):
        return bool(frame)
    code, variables = called.f_code, called.f_locals
    given = (variables.get(name) for name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount])
    names = [os.fsdecode(each) for each in given if isinstance(each, str | os.PathLike)]
    return path in names or os.path.splitext(path)[0] in names  # NumPy adds a suffix.
