"""Requests to an S3-compatible store, through botocore, which only a job that uses one imports."""

import base64
import hashlib
import itertools
import logging
import os
import random
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import cache, lru_cache, partial
from typing import Any, TypeVar

from drumline.places.storage import File
from drumline.s3.credentials import AccessKeys, current_keys, look_again
from drumline.s3.errors import (
    BadKeysError,
    BusyError,
    NoAnswerError,
    NotFoundError,
    S3Error,
    as_s3_errors,
)
from drumline.s3.gaps import with_skipped
from drumline.s3.options import S3Endpoint, settings_of

log = logging.getLogger(__name__)
T = TypeVar("T")

SCHEME = "s3://"
REQUESTS_AT_ONCE = 16
MOST_DELETIONS = 1000  # In one request.
OUTAGE_S = 15 * 60  # S3 throttles a prefix for minutes while it divides it.
FIRST_CONTACT_S = 8  # An endpoint that has never answered is probably mistyped.
FIRST_RETRIES = 3  # However long they take, since one stalled connection outlasts that time.
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.1, 20
_TELL_AFTER_S = 10
_SILENCE_S = 10
_RENEWALS = 3  # The driver may lend keys that have expired as well.
_answered: set[S3Endpoint] = set()
_skipping: set[S3Endpoint] = set()  # See `gaps.py`.
_regions: dict[str, str] = {}  # By bucket.
_creation_lock = threading.Lock()  # A botocore session is not safe for threads, though its clients are.


class S3Client:
    """Each request is safe to repeat, and is repeated through throttling, outages and expired keys.

    It needs rights only to the keys and prefixes that it is asked for, and raises `S3Error`. Paths are
    `bucket/key`, with or without the scheme. It pickles with the program's settings.
    """

    def __init__(self, options: Mapping[str, Any]) -> None:
        self._settings = settings_of(options)
        self._has_answered = self._settings.endpoint in _answered  # It travels to executors.
        self._has_given_up = False  # Then cleaning up does not wait as long again.

    @property
    def endpoint(self) -> S3Endpoint:
        return self._settings.endpoint

    def find(self, path: str) -> File | None:
        """Raises `BadKeysError` also for a missing key, if the user may not list the whole bucket."""
        place = _place(path)
        try:
            reply = self._request(lambda s3: s3.head_object(**place)) if place["Key"] else None
        except NotFoundError:
            return None
        return reply and _file(place["Bucket"], place["Key"], reply["ContentLength"], reply)

    def list(self, folder: str, recursive: bool, start: str = "") -> Iterator[File | str]:
        """Objects whose names begin with `start`, and such folders' paths unless `recursive`.

        A folder's marker is a file that ends in `/`.
        """
        yield from (self.tree(folder, start=start) or ()) if recursive else self._pages(folder, False, start)

    def tree(
        self, folder: str, gives_up: Callable[[int, File], bool] | None = None, start: str = ""
    ) -> Sequence[File] | None:
        """All objects below the folder. None if it `gives_up` at one, given their count so far."""
        files = []
        for each in self._pages(folder, True, start):
            if isinstance(each, File):
                files.append(each)
                if gives_up and gives_up(len(files), each):
                    return None
        if self._settings.endpoint not in _skipping:
            return files
        root = SCHEME + folder.removeprefix(SCHEME)
        return with_skipped(files, root, partial(self._pages, recursive=False), REQUESTS_AT_ONCE)

    def _pages(self, folder: str, recursive: bool, start: str = "") -> Iterator[File | str]:
        bucket, key = _place(folder).values()
        if start and _is_directory_bucket(bucket):  # It takes only prefixes that end in a slash.
            wanted = f"{SCHEME}{folder.removeprefix(SCHEME)}/{start}"
            items = self._pages(folder, recursive)
            yield from (e for e in items if (e if isinstance(e, str) else e.path).startswith(wanted))
            return
        prefix = f"{key}/{start}" if key else start
        query = {"Bucket": bucket, "Prefix": prefix} | ({} if recursive else {"Delimiter": "/"})
        while True:
            page = self._request(lambda s3: s3.list_objects_v2(**query))
            # A proxy may hide which store it is, so only these two are known to list everything.
            server = page["ResponseMetadata"]["HTTPHeaders"].get("server", "")
            if self._settings.endpoint.url and not server.startswith(("AmazonS3", "MinIO")):
                _skipping.add(self._settings.endpoint)
            yield from (_file(bucket, item["Key"], item["Size"], item) for item in page.get("Contents", ()))
            yield from (f"{SCHEME}{bucket}/{item['Prefix'][:-1]}" for item in page.get("CommonPrefixes", ()))
            if not page.get("IsTruncated"):
                return
            query["ContinuationToken"] = page["NextContinuationToken"]

    def region_of(self, folder: str) -> str | None:
        """The one that the store sends a request for this folder to, if it names any."""
        bucket, key = _place(folder).values()
        self._request(lambda s3: s3.list_objects_v2(Bucket=bucket, Prefix=f"{key}/", MaxKeys=1))
        return _regions.get(bucket)

    def read(self, path: str, span: range | None = None) -> tuple[bytes, File]:
        """The bytes, and the object from which they came."""
        place = _place(path)
        header = {} if span is None else {"Range": f"bytes={span.start}-{span.stop - 1}"}

        def get(s3: Any) -> tuple[bytes, File]:
            reply = s3.get_object(**place, **header)
            data, (given, _, size) = reply["Body"].read(), reply.get("ContentRange", "").rpartition("/")
            if span and size:
                wanted = min(span.stop, int(size)) - span.start
                if len(data) != wanted or not given.startswith(f"bytes {span.start}-"):
                    raise NoAnswerError(f"asked for {header['Range']}, it sent {len(data)} bytes as {given}")
            file = _file(place["Bucket"], place["Key"], int(size or len(data)), reply)
            return data if size or span is None else data[span.start : span.stop], file

        return self._request(get)

    def write(self, path: str, data: bytes, if_new: bool = False) -> None:
        """With `if_new`, raises `ExistsError` if there is such an object, perhaps from an earlier try."""
        condition = {"IfNoneMatch": "*"} if if_new else {}
        fields = _place(path) | _checksum(_place(path)["Bucket"], data) | condition
        self._request(lambda s3: s3.put_object(Body=data, **fields))

    def copy(self, source: str, target: str) -> None:
        self._request(lambda s3: s3.copy_object(**_place(target), CopySource=_place(source)))

    def begin_upload(self, path: str) -> str:
        """Its id. However often it is completed, an upload puts its object in place once at most."""
        return str(self._request(lambda s3: s3.create_multipart_upload(**_place(path)))["UploadId"])

    def fill_upload(self, path: str, upload: str, source: str) -> str:
        """With a copy of the source as its only part. Returns that part's ETag."""
        fields = {**_place(path), "UploadId": upload, "PartNumber": 1, "CopySource": _place(source)}
        return str(self._request(lambda s3: s3.upload_part_copy(**fields))["CopyPartResult"]["ETag"])

    def complete_upload(self, path: str, upload: str, etag: str) -> None:
        """Raises `NotFoundError` if it has been aborted, or completed by an earlier try."""
        fields = {**_place(path), "UploadId": upload}
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        self._request(lambda s3: s3.complete_multipart_upload(**fields, MultipartUpload=parts))

    def abort_upload(self, path: str, upload: str) -> None:
        with suppress(NotFoundError):
            self._request(lambda s3: s3.abort_multipart_upload(**_place(path), UploadId=upload))

    def delete(self, path: str) -> None:
        self._request(lambda s3: s3.delete_object(**_place(path)))

    def delete_many(self, paths: Sequence[str]) -> Sequence[str]:
        """At most `MOST_DELETIONS` of one bucket. Returns those that may be left, to be deleted singly."""
        keys = [{"Key": _place(path)["Key"]} for path in paths]
        bucket, wanted = _place(paths[0])["Bucket"], {"Objects": keys, "Quiet": True}
        try:
            reply = self._request(lambda s3: s3.delete_objects(Bucket=bucket, Delete=wanted))
        except (BusyError, NoAnswerError):
            raise
        except S3Error:  # Some stores lack this request, or want another checksum for it.
            return paths
        return paths if reply.get("Errors") else []

    def _request(self, request: Callable[[Any], T]) -> T:
        return self.repeat(as_s3_errors()(lambda *access: request(_botocore_client(*access))))

    def repeat(self, attempt: Callable[[S3Endpoint, AccessKeys | None], T]) -> T:
        """Until it raises no `S3Error` that may pass.

        Pauses are drawn from the whole of a growing range, so that executors do not return in step.
        """
        started, login, pause_s = time.monotonic(), self._settings.login, _FIRST_PAUSE_S
        refused: AccessKeys | None = None
        renewals, retries, has_told, is_in_doubt = 0, itertools.count(), False, False
        while True:
            keys = None
            try:
                keys = current_keys(login, refused) if login else None
                result = attempt(self._settings.endpoint, keys)
                self._has_answered, self._has_given_up = True, False
                _answered.add(self._settings.endpoint)
                return result
            except BadKeysError as refusal:
                refusal.may_have_happened = is_in_doubt
                if keys is None and login and look_again(login):
                    continue
                if keys in (None, refused) or (renewals := renewals + 1) > _RENEWALS:
                    raise
                refused = keys
            except (BusyError, NoAnswerError) as error:
                is_in_doubt = True
                self._has_answered |= isinstance(error, BusyError)
                if not self._may_retry(next(retries), waited_s := time.monotonic() - started):
                    self._has_given_up = True
                    raise type(error)(f"gave up after {waited_s:.0f} s: {error}") from None
                if waited_s > _TELL_AFTER_S and not has_told:
                    log.warning(
                        "An S3 request has failed for %.0f s, and is tried again: %s", waited_s, error
                    )
                    has_told = True
                # The program's generator is left alone.
                time.sleep(random.SystemRandom().uniform(0, pause_s))
                pause_s, renewals, refused = min(2 * pause_s, _LONGEST_PAUSE_S), 0, None

    def _may_retry(self, retries: int, waited_s: float) -> bool:
        if self._settings.max_retries is not None:
            return retries < self._settings.max_retries
        if self._has_given_up:
            return waited_s < FIRST_CONTACT_S
        if self._has_answered:
            return waited_s < OUTAGE_S
        return waited_s < FIRST_CONTACT_S or retries < FIRST_RETRIES


@lru_cache(maxsize=8)
def _botocore_client(endpoint: S3Endpoint, keys: AccessKeys | None) -> Any:
    from botocore import UNSIGNED
    from botocore.config import Config

    config = Config(
        signature_version=None if keys else UNSIGNED,
        s3={"addressing_style": "virtual" if endpoint.is_virtual_hosted else "auto"},
        retries={"total_max_attempts": 1},
        connect_timeout=_SILENCE_S,
        read_timeout=_SILENCE_S,
        max_pool_connections=REQUESTS_AT_ONCE,
        # Many compatible stores refuse the checksums that Amazon's clients add by default.
        request_checksum_calculation="when_required",
        response_checksum_validation="when_required",
    )
    with _creation_lock:
        return _session().create_client(
            "s3",
            region_name=endpoint.region,
            endpoint_url=endpoint.url,
            aws_access_key_id=keys and keys.access_key,
            aws_secret_access_key=keys and keys.secret_key,
            aws_session_token=keys and keys.token,
            config=config,
        )


@cache
def _session() -> Any:
    from botocore.session import Session
    from botocore.utils import parse_timestamp

    def parse_time(text: str) -> Any:
        """The general parser would take most of a listing's time."""
        return datetime.fromisoformat(text) if text[:1].isdigit() and "T" in text else parse_timestamp(text)

    # The settings have been read from the profile already, and this session would keep its first view of it.
    session = Session(session_vars={"profile": (None, None, None, None)})
    session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=parse_time)
    roots = {
        "ListObjectsV2": b"ListBucketResult",
        "CopyObject": b"CopyObjectResult",
        "DeleteObjects": b"DeleteResult",
        "CreateMultipartUpload": b"InitiateMultipartUploadResult",
        "UploadPartCopy": b"CopyPartResult",
        "CompleteMultipartUpload": b"CompleteMultipartUploadResult",
    }
    for operation, root in roots.items():
        session.register(f"before-parse.s3.{operation}", partial(_require_result, root))
    session.register("needs-retry.s3", _note_region)
    return session


def _note_region(response: Any, request_dict: dict[str, Any], **_: Any) -> None:
    if response and (region := response[0].headers.get("x-amz-bucket-region")):
        _regions[request_dict["context"]["input_params"]["Bucket"]] = region


def ca_bundle() -> str | None:
    """The authorities that requests trust, if not the usual ones."""
    return _session().get_config_variable("ca_bundle") or os.environ.get("REQUESTS_CA_BUNDLE")


def _require_result(root: bytes, response_dict: dict[str, Any], **_: Any) -> None:
    """S3 may send status 200 before it knows the outcome, and botocore takes an empty body for success."""
    if response_dict["status_code"] == 200 and root not in response_dict["body"]:
        response_dict["status_code"] = 500


def _is_directory_bucket(bucket: str) -> bool:
    return bucket.endswith("--x-s3")


def _checksum(bucket: str, data: bytes) -> dict[str, str]:
    """A bucket with Object Lock takes no upload without one. All stores know MD5, but for Amazon's newest."""
    if _is_directory_bucket(bucket):
        return {"ChecksumAlgorithm": "CRC32"}
    return {"ContentMD5": base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()}


def _place(path: str) -> dict[str, str]:
    bucket, _, key = path.removeprefix(SCHEME).partition("/")
    return {"Bucket": bucket, "Key": key}


def _file(bucket: str, key: str, size: int, reply: Mapping[str, Any]) -> File:
    # Listings have milliseconds, and an object's own headers only seconds.
    modified_ns = int(reply["LastModified"].timestamp()) * 10**9
    etag = reply.get("ETag", "").removeprefix("W/").strip('"')
    return File(f"{SCHEME}{bucket}/{key}", size, modified_ns, etag or None)
