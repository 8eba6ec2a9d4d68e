"""A stand-in for botocore's client, for tests that make thousands of requests. Those cost 3 ms over HTTP.

`S3Client` and all above it run as they are. Tests of the wire, and of refusals, use `fake_s3.py`.
"""

import hashlib
import io
import re
import threading
import uuid
from datetime import UTC, datetime

from botocore.exceptions import ClientError

from drumline.s3 import client as s3_client

MODIFIED = datetime(2027, 1, 1, tzinfo=UTC)  # Of every object, as if all were written within one second.


class MemoryS3:
    """Gets all of this process's requests until `monkeypatch` is undone. All buckets share `objects`."""

    def __init__(self, monkeypatch):
        self.objects, self.uploads, self._lock = {}, {}, threading.Lock()
        monkeypatch.setattr(s3_client, "_botocore_client", lambda endpoint, keys: self)

    def options(self):
        keys = {"aws_access_key_id": "key", "aws_secret_access_key": "secret"}
        return {"aws_endpoint_url": "http://127.0.0.1:1", "aws_region": "us-east-1"} | keys

    def head_object(self, Bucket, Key):
        data = self._existing(Key, "HeadObject")
        return _facts(data) | {"ContentLength": len(data)}

    def get_object(self, Bucket, Key, Range=None):
        data = self._existing(Key, "GetObject")
        if Range is None:
            return _facts(data) | {"Body": io.BytesIO(data)}
        first, last = map(int, re.findall(r"\d+", Range))
        if not (part := data[first : last + 1]):
            raise _error("GetObject", 416, "InvalidRange")
        given = f"bytes {first}-{first + len(part) - 1}/{len(data)}"
        return _facts(data) | {"Body": io.BytesIO(part), "ContentRange": given}

    def list_objects_v2(self, Bucket, Prefix, Delimiter=None):
        files, folders = [], {}
        for key, data in sorted(self.objects.copy().items()):
            if not key.startswith(Prefix):
                continue
            name, slash, _ = key.removeprefix(Prefix).partition("/")
            if slash and Delimiter:
                folders[name] = {"Prefix": f"{Prefix}{name}/"}
            else:
                files.append(_facts(data) | {"Key": key, "Size": len(data)})
        return {
            "Contents": files,
            "CommonPrefixes": list(folders.values()),
            "ResponseMetadata": {"HTTPHeaders": {"server": "AmazonS3"}},
        }

    def put_object(self, Bucket, Key, Body, IfNoneMatch=None, ContentMD5=None):
        with self._lock:
            if IfNoneMatch and Key in self.objects:
                raise _error("PutObject", 412, "PreconditionFailed")
            self.objects[Key] = bytes(Body)

    def copy_object(self, Bucket, Key, CopySource):
        self.put_object(Bucket, Key, self._existing(CopySource["Key"], "CopyObject"))

    def create_multipart_upload(self, Bucket, Key):
        self.uploads[upload := uuid.uuid4().hex] = b""
        return {"UploadId": upload}

    def upload_part_copy(self, Bucket, Key, UploadId, PartNumber, CopySource):
        data = self._existing(CopySource["Key"], "UploadPartCopy")
        with self._lock:
            self._take_upload(UploadId)
            self.uploads[UploadId] = data
        return {"CopyPartResult": _facts(data)}

    def complete_multipart_upload(self, Bucket, Key, UploadId, MultipartUpload):
        with self._lock:
            self.objects[Key] = self._take_upload(UploadId)

    def abort_multipart_upload(self, Bucket, Key, UploadId):
        with self._lock:
            self._take_upload(UploadId)

    def _take_upload(self, upload):
        if upload not in self.uploads:
            raise _error("Upload", 404, "NoSuchUpload")
        return self.uploads.pop(upload)

    def delete_object(self, Bucket, Key):
        self.objects.pop(Key, None)

    def delete_objects(self, Bucket, Delete):
        for each in Delete["Objects"]:
            self.delete_object(Bucket, each["Key"])
        return {}

    def _existing(self, key, operation):
        if (data := self.objects.get(key)) is None:
            raise _error(operation, 404, "NoSuchKey")
        return data


def _facts(data):
    return {"LastModified": MODIFIED, "ETag": f'"{hashlib.md5(data).hexdigest()}"'}


def _error(operation, status, code):
    return ClientError({"Error": {"Code": code}, "ResponseMetadata": {"HTTPStatusCode": status}}, operation)
