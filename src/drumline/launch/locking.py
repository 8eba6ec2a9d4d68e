"""Locks a list of requirements with uv, to one file of each library with its hash."""

import json
import os
import re
import subprocess
import sys
import tempfile
import tomllib
import zlib
from collections.abc import Sequence
from importlib import metadata
from pathlib import Path

from uv import find_uv_bin

from drumline.errors import InputError
from drumline.protocol.types import Libraries

Requirements = str | os.PathLike[str] | Sequence[str]  # A file, or its lines.

MAX_LOCK_BYTES = 90_000  # Compressed. It must fit in one environment variable.
_SECRET = re.compile(r'"(https?://|[\w+]+://[^/"@]*:)[^/"]*@')  # A user's name alone is none for SSH.
_PATH = re.compile(r"""\bpath = ("(?:[^"\\]|\\.)*"|'[^']*')""")


def lock(requirements: Requirements, earlier: Libraries | None = None) -> Libraries:
    """Where the list leaves a choice, it takes the `earlier` version, or else the one installed here."""
    preferred = _installed() | (versions_in(earlier) if earlier else {})
    with tempfile.TemporaryDirectory(prefix="drumline-lock-") as folder:
        listed, limits, locked = (Path(folder, name) for name in ("list.txt", "drumline.txt", "pylock.toml"))
        if isinstance(requirements, str | os.PathLike):
            listed = Path(requirements).absolute()
            if not listed.is_file():
                raise InputError(f"there is no requirements file {os.fspath(requirements)!r}")
        elif isinstance(requirements, Sequence) and all(isinstance(line, str) for line in requirements):
            listed.write_text("\n".join(requirements))
        else:
            raise TypeError("requirements must be a file's path, or a list of its lines")
        limits.write_text(
            "\n".join(each for each in metadata.requires("drumline") or () if "extra ==" not in each)
        )
        pins = (
            f"[[packages]]\nname = '{name}'\nversion = '{version}'" for name, version in preferred.items()
        )
        locked.write_text("\n".join(["lock-version = '1.0'\ncreated-by = 'drumline'", *pins]))
        command = [find_uv_bin(), "pip", "compile", "--quiet", "--color=never", "--no-header", str(listed)]
        command += [
            f"--constraints={limits.as_uri()}",
            f"--output-file={locked}",
            f"--python={sys.executable}",
        ]
        command += [f"--python-version={sys.version_info.major}.{sys.version_info.minor}"]
        ran = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace"
        )
        if ran.returncode:
            raise InputError(f"the requirements cannot be locked:\n{ran.stderr.rstrip()}")
        text = _with_absolute_paths(locked.read_text("utf-8"), folder)
    for package in tomllib.loads(text).get("packages", ()):
        if "directory" in package:
            raise InputError(
                f"the requirement {package['name']} is a folder, which could change while the job runs. "
                "List a wheel of it, or send it along with `submit --include`"
            )
        if _SECRET.search(json.dumps(package, default=str)):
            raise InputError(
                f"the address of {package['name']} has a password or a token, which the controller would "
                "store. Take it out, and put it in ~/.netrc, here and on the nodes"
            )
    if len(packed := zlib.compress(text.encode())) > MAX_LOCK_BYTES:
        raise InputError(f"the requirements' lock may take at most {MAX_LOCK_BYTES:,} bytes, compressed")
    return Libraries(packed)


def versions_in(libraries: Libraries) -> dict[str, str]:
    locked = tomllib.loads(zlib.decompress(libraries.lock).decode()) if libraries.lock else {}
    return {each["name"]: each["version"] for each in locked.get("packages", ()) if "version" in each}


def _installed() -> dict[str, str]:
    """Only plain releases, since uv refuses the whole file for one version that it cannot read."""
    found = (
        re.fullmatch(r"([a-z0-9][\w.]*)-(\d+(?:\.\d+)*(?:\.post\d+)?)(?:\+.*)?", path.stem.lower())
        for folder in reversed(sys.path)
        for path in Path(folder).glob("*.dist-info")
    )
    return {re.sub(r"[_.]+", "-", each[1]): each[2] for each in found if each}


def _with_absolute_paths(text: str, folder: str) -> str:
    """uv writes them from the lock's folder, which is another on each node."""

    def absolute(found: re.Match[str]) -> str:
        path = os.path.normpath(os.path.join(folder, tomllib.loads(found[0])["path"]))
        return f"path = {json.dumps(path, ensure_ascii=False)}"

    return _PATH.sub(absolute, text)
