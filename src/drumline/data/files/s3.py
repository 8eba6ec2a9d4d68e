"""Input files in an S3-compatible store."""

import io
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import chain
from typing import Any

from drumline.data.files.ranges import RangeReader
from drumline.errors import InputError
from drumline.places.storage import BUFFER_BYTES, Contents, DeniedError, File, changed
from drumline.s3.client import S3Client
from drumline.s3.errors import (
    BadKeysError,
    BadRequestError,
    BusyError,
    NoAnswerError,
    NotFoundError,
    S3Error,
)

_PAGE = 1000  # Objects in one reply to a listing.


class S3Storage:
    is_local = False

    def __init__(self, options: Mapping[str, Any]) -> None:
        self.client = S3Client(options)

    def find(self, path: str) -> File | None:
        with blamed(path):
            try:
                return self.client.find(path)
            except BadKeysError:
                # To a user who may list only a prefix, S3 does not admit that a key is missing.
                if next(self.client.list(path, recursive=False), None) is None:
                    raise
                return None

    def shows(self, path: str) -> bool:
        """Whether a file or folder has this name. A store or a policy may forbid a glob's characters."""
        with blamed(path):
            try:
                folder, _, name = path.rpartition("/")
                found = self.client.list(folder, recursive=False, start=name)
                return any((each if isinstance(each, str) else each.path) == path for each in found)
            except (BusyError, NoAnswerError):
                raise
            except S3Error:
                return False

    def list(
        self, folder: str, is_tree_wanted: bool, may_skip: Callable[[str], bool] | None = None
    ) -> dict[str, Contents]:
        """Gives nothing for a tree of over a page, once it meets a path in it that it `may_skip`."""
        tree: dict[str, Contents] = defaultdict(lambda: Contents([], []), {folder: Contents([], [])})

        def add(path: str) -> Contents:
            if path not in tree:
                add(path.rpartition("/")[0]).folders.append(path)
            return tree[path]

        def gives_up(count: int, file: File) -> bool:
            return may_skip is not None and count >= _PAGE and may_skip(file.path[len(folder) :])

        with blamed(folder):
            items = self.client.tree(folder, gives_up) if is_tree_wanted else self.client.list(folder, False)
            if items is None:
                return {}
            for item in items:
                if isinstance(item, str):
                    tree[folder].folders.append(item)
                    continue
                if not item.path.startswith(f"{folder}/"):
                    raise InputError(f"{folder}: the store lists {item.path} for it. Check its slashes.")
                parent, _, name = item.path.rpartition("/")
                add(parent).files.extend([item] if name else [])
        return tree

    def list_starting(self, folder: str, starts: Collection[str]) -> Contents:
        """The folder's own files and folders whose names begin with one of these texts."""
        with blamed(folder), ThreadPoolExecutor(len(starts)) as threads:
            pages = threads.map(lambda start: [*self.client.list(folder, False, start)], starts)
            items = dict.fromkeys(chain.from_iterable(pages))
        return Contents(
            [item for item in items if isinstance(item, File)],
            [item for item in items if isinstance(item, str)],
        )

    @contextmanager
    def open(self, file: File) -> Iterator[io.BufferedReader]:
        yield io.BufferedReader(RangeReader(partial(self.read, file), file.size), BUFFER_BYTES)

    def read(self, file: File, span: range) -> bytes:
        """Each reply says which object it came from, so no range of another version is ever used."""
        with blamed(file.path):
            try:
                data, now = self.client.read(file.path, span)
            except NotFoundError:
                raise changed(file, None) from None
            except S3Error as error:
                # An object that has shrunk has no such range.
                if type(error) is S3Error and (found := self.client.find(file.path)) != file:
                    raise changed(file, found) from None
                raise
        if not now.version:
            raise InputError(
                f"{file.path}: the store sends no ETag, so a replaced object could not be told from the "
                "listed one. Use a store or gateway that sends ETags."
            )
        # A file from a saved run's list may have gone since, and has no version then.
        is_other = now.version != file.version if file.version else now[:3] != file[:3]
        is_logged = not file.version and not file.modified_ns  # By a table, which never uses a name twice.
        if now.size != file.size or (is_other and not is_logged):
            raise changed(file, now)
        return data


@contextmanager
def blamed(path: str) -> Iterator[None]:
    """Raises no `OSError`, which the formats would take for a damaged file."""
    try:
        yield
    except (BusyError, BadRequestError) as error:
        raise InputError(f"{path}: {error}") from None
    except S3Error as error:
        kind = DeniedError if isinstance(error, BadKeysError) else InputError
        raise kind(f"{path}: {error} (check the endpoint, region and keys in storage_options).") from None
