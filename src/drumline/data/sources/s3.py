"""Files in an S3-compatible store, through Arrow's client."""

import io
import os
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import lru_cache
from typing import Any, TypeVar

from drumline.data.sources.storage import BUFFER_BYTES, File, changed, is_hidden
from drumline.errors import InputError, PlanError

SCHEME = "s3://"
# Polars' names for the options, each also taken with `aws_` in front, and Arrow's.
_OPTIONS = {
    "access_key_id": "access_key",
    "secret_access_key": "secret_key",
    "session_token": "session_token",
    "token": "session_token",
    "region": "region",
    "default_region": "region",
    "endpoint": "endpoint_override",
    "endpoint_url": "endpoint_override",
    "endpoint_url_s3": "endpoint_override",
    "skip_signature": "anonymous",
    "virtual_hosted_style_request": "force_virtual_addressing",
    "allow_http": "allow_http",
    "max_retries": "max_retries",
}
_VARIABLES = (
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_DEFAULT_REGION",
    "AWS_REGION",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",  # Later ones win.
)
_KEYS = {"access_key", "secret_key", "session_token"}
_FINAL_ANSWERS = ("ACCESS_DENIED", "INVALID_ACCESS_KEY_ID", "SIGNATURE_DOES_NOT_MATCH", "HTTP status 301")
_SILENCE_S = 10
T = TypeVar("T")


class S3Storage:
    """The driver's `AWS_*` variables fill in the options, so that executors need no set-up of their own."""

    is_local = False

    def __init__(self, options: Mapping[str, Any]) -> None:
        given = _translate(options)
        settings = _translate({name: os.environ[name] for name in _VARIABLES if os.environ.get(name)})
        if given.keys() & {*_KEYS, "anonymous"}:
            settings = {name: value for name, value in settings.items() if name not in _KEYS}
        settings |= given
        if not settings.pop("allow_http", True) and settings.get("endpoint_override", "").startswith("http:"):
            raise PlanError("storage_options: the endpoint is http://, but allow_http is false.")
        self._retries = int(settings.pop("max_retries", 8))
        self._settings = tuple(sorted(settings.items()))

    def filesystem(self) -> Any:
        """Arrow's client, with its own retries, which suit calls that make many requests."""
        return _client(self._settings, min(1 + self._retries, 4))

    def find(self, path: str) -> File | None:
        info = self._call(path, lambda: _client(self._settings, 1).get_file_info(_key(path)))
        return _file(info) if info.is_file else None

    def children(self, folder: str, recursive: bool) -> tuple[list[File], list[str]]:
        from pyarrow.fs import FileSelector

        root = _key(folder)
        selector = FileSelector(root, allow_not_found=True, recursive=recursive)
        infos = [
            info
            for info in self._call(folder, lambda: self.filesystem().get_file_info(selector))
            if not any(map(is_hidden, info.path[len(root) :].split("/")))
        ]
        folders = [] if recursive else [SCHEME + info.path for info in infos if not info.is_file]
        return [_file(info) for info in infos if info.is_file], folders

    @contextmanager
    def open(self, file: File) -> Iterator[io.BufferedReader]:
        try:
            remote = self._call(
                file.path, lambda: _client(self._settings, 1).open_input_file(_key(file.path))
            )

            def read_at(size: int, offset: int) -> bytes:
                data: bytes = self._call(file.path, lambda: remote.read_at(size, offset))
                return data

            with remote:
                yield io.BufferedReader(_Ranges(read_at, remote.size()), BUFFER_BYTES)
        finally:
            # One look afterwards covers changes before the read and during it.
            if (now := self.find(file.path)) != file:
                raise changed(file, now)

    def retry(self, request: Callable[[], T]) -> T:
        """Retries here, since Arrow's client waits for seconds between its attempts."""
        for attempt in range(self._retries):
            try:
                return request()
            except OSError as error:
                if isinstance(error, FileNotFoundError) or any(a in str(error) for a in _FINAL_ANSWERS):
                    raise
            time.sleep(min(0.05 * 2**attempt, 2))
        return request()

    def _call(self, path: str, request: Callable[[], T]) -> T:
        try:
            return self.retry(request)
        except (OSError, ValueError) as error:
            advice = "check the endpoint, region and keys in storage_options"
            raise InputError(f"{path}: {error} ({advice}).") from None


class _Ranges(io.RawIOBase):
    def __init__(self, read_at: Callable[[int, int], bytes], size: int) -> None:
        self._read_at, self._size, self._position = read_at, size, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def readinto(self, buffer: Any) -> int:
        wanted = min(len(buffer), self._size - self._position)
        data = self._read_at(wanted, self._position) if wanted > 0 else b""
        buffer[: len(data)] = data
        self._position += len(data)
        return len(data)


@lru_cache(maxsize=8)
def _client(settings: tuple[tuple[str, Any], ...], attempts: int) -> Any:
    from pyarrow import fs  # Tens of megabytes that a job on local text files never needs.

    return fs.S3FileSystem(
        **dict(settings),
        connect_timeout=_SILENCE_S,
        request_timeout=_SILENCE_S,
        retry_strategy=fs.AwsStandardS3RetryStrategy(max_attempts=attempts),
    )


def _translate(options: Mapping[str, Any]) -> dict[str, Any]:
    settings = {}
    for option, value in options.items():
        if (name := _OPTIONS.get(option.lower().removeprefix("aws_"))) is None:
            known = ", ".join(f"aws_{name}" for name in _OPTIONS)
            raise PlanError(f"storage_options: {option!r} is not supported. The options are {known}.")
        is_switch = name in ("anonymous", "force_virtual_addressing", "allow_http")
        settings[name] = str(value).lower() in ("true", "1", "yes", "on") if is_switch else value
    return settings


def _key(path: str) -> str:
    return path.removeprefix(SCHEME).rstrip("/")


def _file(info: Any) -> File:
    # Listings have milliseconds, and an object's own headers only seconds.
    return File(SCHEME + info.path, info.size, info.mtime_ns // 10**9 * 10**9)
