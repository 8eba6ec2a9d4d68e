"""Has `deltalake`'s own client for S3 reach the same place as ours, with the same settings."""

import os
import re
import threading
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, TypeVar
from urllib.parse import quote, unquote

from drumline.errors import PlanError
from drumline.s3.client import SCHEME, S3Client, ca_bundle
from drumline.s3.credentials import AccessKeys
from drumline.s3.errors import BadRequestError, NoAnswerError, S3Error, kind_of
from drumline.s3.options import S3Endpoint

T = TypeVar("T")

_ANSWER = re.compile(r"non-2xx status code\D*(\d{3})(?:.*?<Code>(\w+)<)?", re.DOTALL)
_ELSEWHERE = re.compile("redirect|AuthorizationHeaderMalformed|IllegalLocationConstraint", re.IGNORECASE)
# The keys and region that we state outrank these, and other threads' libraries and children may need them.
_HARMLESS = re.compile("AWS_(PROFILE|DEFAULT_|CONFIG_|SHARED_|ROLE_|WEB_IDENTITY_|CONTAINER_|EC2_|CA_)")
_Bucket = tuple[S3Endpoint, str]

_regions: dict[_Bucket, str | None] = {}  # Where the store has sent us.
_wants_checksums: set[_Bucket] = set()  # As Object Lock does. Other stores may refuse the library's.
_hidden, _hiding = Counter[str](), threading.Lock()


def unescaped(name: str) -> str:
    """Other tools take a table's `s3://` name for a URL. From here on it is a key, letter for letter."""
    return unquote(name) if name.startswith(("s3://", "s3a://")) else name


def with_store(
    location: str, options: Mapping[str, Any], work: Callable[[str, dict[str, str] | None], T]
) -> T:
    """`work` gets the table's URL and the library's options. In S3 it is repeated as any request is."""
    if not location.startswith(SCHEME):
        return work(location, None)
    bucket, *names = location.removeprefix(SCHEME).split("/")
    if any(name in ("", ".", "..") or re.search(r"[\0-\x1f\x7f]", name) for name in names):
        raise PlanError(
            f"{location!r}: a Delta table's name cannot have //, /./, /../ or control characters."
        )
    url, client = "/".join([SCHEME + bucket, *(quote(name, safe="=") for name in names)]), S3Client(options)

    def attempt(endpoint: S3Endpoint, keys: AccessKeys | None) -> T:
        stated = _library_options(place := (endpoint, bucket), keys)
        try:
            with _as_s3_errors(), _hiding_variables(stated):
                return work(url, stated)
        except S3Error as error:
            if _ELSEWHERE.search(str(error)) and place not in _regions:
                _regions[place] = client.region_of(f"{location}/_delta_log")
            elif isinstance(error, BadRequestError) and "PUT" in str(error) and place not in _wants_checksums:
                _wants_checksums.add(place)
            else:
                raise
        return attempt(endpoint, keys)

    return client.repeat(attempt)


@contextmanager
def _hiding_variables(stated: Collection[str]) -> Iterator[None]:
    """The library fills in what it is not told, and cannot be told "no token". `os.environ` stays whole."""
    names = [e for e in list(os.environ) if e.startswith("AWS_") and not (e in stated or _HARMLESS.match(e))]
    with _hiding:
        _hidden.update(names)
        for name in names:
            os.unsetenv(name)
    try:
        yield
    finally:
        with _hiding:
            _hidden.subtract(names)
            for name in (each for each in names if not _hidden[each] and each in os.environ):
                os.putenv(name, os.environ[name])


@contextmanager
def _as_s3_errors() -> Iterator[None]:
    """The library's errors have the store's answer only in their text."""
    try:
        yield
    except Exception as error:
        message = re.sub(r"\s*\n\s*\S*↳\S* ", ": ", str(error)).strip()
        if answer := _ANSWER.search(message):
            raise kind_of(int(answer[1]), answer[2])(message) from None
        if "Generic S3 error" in message:
            raise (S3Error if "Received redirect" in message else NoAnswerError)(message) from None
        raise


def _library_options(place: _Bucket, keys: AccessKeys | None) -> dict[str, str]:
    endpoint = place[0]
    options = {
        "aws_region": _regions.get(place) or endpoint.region or "us-east-1",
        "aws_endpoint_url": endpoint.url,
        "aws_allow_http": "true",
        "aws_conditional_put": "etag",  # A commit never replaces another.
        "aws_s3_allow_unsafe_rename": "false",
        "aws_virtual_hosted_style_request": str(endpoint.is_virtual_hosted and not endpoint.url).lower(),
        "aws_checksum_algorithm": "sha256" if place in _wants_checksums else None,
        "aws_skip_signature": None if keys else "true",
    }
    if keys:
        options |= {"aws_access_key_id": keys.access_key, "aws_secret_access_key": keys.secret_key}
        options["aws_session_token"] = keys.token
    stated = {name.upper(): value for name, value in options.items()} | {"certificate_path": ca_bundle()}
    return {name: value for name, value in stated.items() if value}
