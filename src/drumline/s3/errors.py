"""Sorts botocore's errors by what can be done about them."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

# Errors that may pass, though their status says that the request was at fault.
_PASSING_CODES = {
    "ConditionalRequestConflict",
    "OperationAborted",
    "RequestLimitExceeded",
    "RequestTimeout",
    "SlowDown",
    "Throttling",
    "ThrottlingException",
}
# Of status 400, and about the keys or their region. The reply to a HEAD has only its status for a code.
_KEYS_CODES = re.compile(r"400|.*(Token|Auth|Credential|Signature|AccessKey|AccessDenied|Expired).*")


class S3Error(OSError):
    """A request failed. Unless a subclass says otherwise, it would fail again."""


class NotFoundError(S3Error, FileNotFoundError):
    pass


class ExistsError(S3Error):
    """A request to create an object found one there."""


class BadKeysError(S3Error):
    """The keys have expired, are wrong, or lack the right."""

    may_have_happened = True  # An earlier try of the request got no clear answer.


class BadRequestError(S3Error):
    """The store does not take such a request, whoever signs it."""


class BusyError(S3Error):
    """The server is throttling or failing."""


class NoAnswerError(S3Error):
    """The server was not reached, or its reply broke off."""


def kind_of(status: int, code: str | None) -> type[S3Error]:
    if status in (408, 429) or (status >= 500 and status != 501) or code in _PASSING_CODES:
        return BusyError
    if status == 400 and code and not _KEYS_CODES.fullmatch(code):
        return BadRequestError
    kinds = dict.fromkeys((400, 401, 403), BadKeysError) | {404: NotFoundError, 412: ExistsError}
    return kinds.get(status, S3Error)


@contextmanager
def as_s3_errors() -> Iterator[None]:
    from botocore import exceptions, parsers
    from urllib3.exceptions import HTTPError

    try:
        yield
    except exceptions.ClientError as error:
        status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
        code = error.response.get("Error", {}).get("Code")
        message = str(error).replace(" (reached max retries: 0)", "")  # Botocore's count, not ours.
        if status == 404 and error.operation_name != "HeadObject":  # Only that reply has no body.
            if code in (None, "", "404"):  # A gateway's own answer, which says nothing about the store.
                raise NoAnswerError(message) from None
            if code == "NoSuchBucket" or error.operation_name == "ListObjectsV2":
                raise S3Error(message) from None
        raise kind_of(status, code)(message) from None
    except (
        exceptions.ConnectionError,
        exceptions.HTTPClientError,
        exceptions.IncompleteReadError,
        exceptions.CredentialRetrievalError,
        exceptions.MetadataRetrievalError,
        parsers.ResponseParserError,
        HTTPError,
    ) as error:
        raise NoAnswerError(str(error)) from None
    except (exceptions.BotoCoreError, ValueError) as error:
        raise S3Error(str(error)) from None
