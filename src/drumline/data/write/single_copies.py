"""Copies a staged file into its table on S3 once at most, however late a request reaches the store.

A plain copy that got no answer can land after the next overwrite, and nothing cancels it. An upload can be
aborted, so a note beside the source names it before it is filled. Whoever ends the write deletes the sources,
and then aborts the uploads that still have notes. That needs no right to list a whole bucket's uploads.
"""

import uuid
from collections.abc import Mapping

from drumline.s3.client import S3Client
from drumline.s3.errors import BadKeysError, BadRequestError, BusyError, NoAnswerError, NotFoundError, S3Error

_NOTE = ".upload-"


def copy_once(s3: S3Client, source: str, target: str) -> str:
    """Returns its note, to be deleted. It raises if the source or the upload has gone."""
    upload, note = s3.begin_upload(target), f"{source}{_NOTE}{uuid.uuid4().hex}"
    s3.write(note, upload.encode())
    try:
        s3.complete_upload(target, upload, s3.fill_upload(target, upload, source))
    except (NotFoundError, BadKeysError, BadRequestError):
        s3.abort_upload(target, upload)
        s3.delete(note)
        raise
    return note


def _is_listed(s3: S3Client, path: str) -> bool:
    folder, _, name = path.rpartition("/")
    return any(s3.list(folder, False, name))


def is_note(path: str) -> bool:
    return _NOTE in path.rpartition("/")[2]


def abort_copy(s3: S3Client, targets: Mapping[str, str], note: str) -> None:
    """`targets` are by their sources."""
    try:
        upload = s3.read(note)[0].decode()
    except (NotFoundError, BadKeysError):  # To a user who may list only a prefix, a missing key is denied.
        if _is_listed(s3, note):
            raise
        return
    s3.abort_upload(targets[note.rpartition(_NOTE)[0]], upload)


def check_copies(s3: S3Client, scratch: str) -> None:
    """Before anything is committed. A rival may delete the scratch file meanwhile."""
    try:
        upload = s3.begin_upload(scratch)
        try:
            s3.fill_upload(scratch, upload, scratch)
        except (NotFoundError, BadKeysError, BadRequestError) as error:
            if isinstance(error, BadRequestError) and _is_listed(s3, scratch):
                raise
        s3.abort_upload(scratch, upload)
    except (BusyError, NoAnswerError):
        raise
    except S3Error as error:
        raise OSError(
            f"{error}. A commit needs multipart uploads, and the right s3:AbortMultipartUpload. "
            "Nothing was written"
        ) from None
