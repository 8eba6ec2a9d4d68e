"""An S3 and STS server in memory, whose requests a test can see and refuse. It checks no signatures."""

import contextlib
import functools
import hashlib
import html
import re
import socket
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit

CUT_SHORT = 200, ""  # A refusal that looks like success, but has no body.
MODIFIED = "Fri, 01 Jan 2027 00:00:00 GMT"  # Of every object, as if all were written within one second.
_OF_UPLOADS = {"PUT": "FILL", "POST": "COMPLETE", "DELETE": "ABORT"}  # They begin with "BEGIN".


class Request(NamedTuple):
    action: str  # The HTTP method, "LIST", "AssumeRole" or one of `_OF_UPLOADS`.
    key: str  # Or the listed prefix, or the role.
    signer: str | None  # The access key.
    fields: dict[str, str]


class _WithHeaders(Request):
    """They are by their names in lower case, and do not tell a request from its repeat."""

    headers: dict[str, str]


class FakeS3:
    """All buckets share `objects`. `refuse(request)` may return a status, an error code and any headers."""

    def __init__(self, port):
        self.url = f"http://127.0.0.1:{port}"
        self.objects, self.requests, self.granted = {}, [], []
        self.name = "AmazonS3"  # In its `Server` header.
        self.uploads = {}  # The open ones' bytes, by their ids.
        self.refuse = lambda request: None
        self.lock, self.is_conditional = threading.Lock(), True

    def options(self, **changes):
        keys = {"aws_access_key_id": "key", "aws_secret_access_key": "secret"}
        return {"aws_endpoint_url": self.url, "aws_region": "us-east-1"} | keys | changes


_used_ports = set()


def _new_server():
    """On a port of its own. A job that has read one store's table would take the next for that one."""
    while (server := ThreadingHTTPServer(("127.0.0.1", 0), _Handler)).server_port in _used_ports:
        server.server_close()
    _used_ports.add(server.server_port)
    return server


@contextlib.contextmanager
def serve():
    with _new_server() as server:
        server.s3, server.connections = FakeS3(server.server_port), []
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server.s3
        server.shutdown()
        for connection in server.connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self):
        super().setup()
        self.server.connections.append(self.connection)

    def answer(self):
        self.s3, url = self.server.s3, urlsplit(self.path)
        self.body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        if len(self.body) < length:  # Its client was killed, and S3 stores no part of an object.
            self.close_connection = True
            return None
        if url.query == "delete":
            return self.delete_many()
        is_sts = self.command == "POST" and not url.query
        fields = dict(parse_qsl(self.body.decode() if is_sts else url.query))
        action = fields.get("Action") or ("LIST" if "list-type" in fields else self.command)
        action = (
            _OF_UPLOADS[action] if "uploadId" in fields else "BEGIN" if url.query == "uploads" else action
        )
        key = fields.get("RoleArn") or fields.get("prefix") or _key(url.path)
        signer = re.search(r"Credential=([^/]+)", self.headers.get("Authorization", ""))
        request = _WithHeaders(action, key, signer and signer[1], fields)
        request.headers = {name.lower(): value for name, value in self.headers.items()}
        self.s3.requests.append(request)
        if (refusal := self.s3.refuse(request)) == CUT_SHORT:
            return self.reply(200)
        if refusal:
            error = _xml(Error=_xml(Code=refusal[1], Message="Refused by the test"))
            return self.reply(refusal[0], _xml(ErrorResponse=error) if is_sts else error, *refusal[2:])
        getattr(self, f"on_{action.lower()}")(request)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    def on_get(self, request):
        if (data := self.s3.objects.get(request.key)) is None:
            return self.reply(404, _xml(Error=_xml(Code="NoSuchKey")))
        headers = {"Last-Modified": MODIFIED, "ETag": _etag(data)}
        if "Range" not in self.headers:
            return self.reply(200, data, headers)
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        if not (part := data[first : last + 1]):
            return self.reply(416, _xml(Error=_xml(Code="InvalidRange")))
        self.reply(
            206, part, headers | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}
        )

    on_head = on_get

    def on_list(self, request):
        entries = {}
        for key, data in sorted(self.s3.objects.copy().items()):
            if not key.startswith(request.key):
                continue
            name, slash, _ = key.removeprefix(request.key).partition("/")
            if slash and "delimiter" in request.fields:
                entries[name + slash] = _xml(CommonPrefixes=_xml(Prefix=f"{request.key}{name}/"))
            else:
                facts = _xml(
                    Key=key, Size=len(data), ETag=_etag(data), LastModified="2027-01-01T00:00:00.000Z"
                )
                entries[key] = _xml(Contents=facts)
        self.reply(200, _xml(ListBucketResult="".join(entries.values()) + _xml(IsTruncated="false")))

    def on_put(self, request):
        source = self.headers.get("x-amz-copy-source")
        if (data := self.s3.objects.get(_key(source)) if source else self.body) is None:
            return self.reply(404, _xml(Error=_xml(Code="NoSuchKey")))
        with self.s3.lock:
            is_refused = self.s3.is_conditional and "If-None-Match" in self.headers
            if is_refused and request.key in self.s3.objects:
                return self.reply(412, _xml(Error=_xml(Code="PreconditionFailed")))
            self.s3.objects[request.key] = data
        self.reply(
            200, _xml(CopyObjectResult=_xml(ETag=_etag(data))) if source else "", {"ETag": _etag(data)}
        )

    def on_begin(self, request):
        self.s3.uploads[upload := uuid.uuid4().hex] = b""
        self.reply(200, _xml(InitiateMultipartUploadResult=_xml(UploadId=upload)))

    def on_fill(self, request):
        if (data := self.s3.objects.get(_key(self.headers["x-amz-copy-source"]))) is None:
            return self.reply(404, _xml(Error=_xml(Code="NoSuchKey")))
        with self.s3.lock:
            if self.take_upload(request) is not None:
                self.s3.uploads[request.fields["uploadId"]] = data
                self.reply(200, _xml(CopyPartResult=_xml(ETag=_etag(data))))

    def on_complete(self, request):
        with self.s3.lock:
            if (data := self.take_upload(request)) is not None:
                self.s3.objects[request.key] = data
                self.reply(200, _xml(CompleteMultipartUploadResult=_xml(ETag=_etag(data))))

    def on_abort(self, request):
        with self.s3.lock:
            if self.take_upload(request) is not None:
                self.reply(204)

    def take_upload(self, request):
        if (data := self.s3.uploads.pop(request.fields["uploadId"], None)) is None:
            self.reply(404, _xml(Error=_xml(Code="NoSuchUpload")))
        return data

    def on_delete(self, request):
        self.s3.objects.pop(request.key, None)
        self.reply(204)

    def delete_many(self):
        """`refuse` sees each key as a DELETE."""
        self.s3.requests.append(Request("DELETE_MANY", "", None, {}))
        errors = ""
        for key in map(html.unescape, re.findall("<Key>(.*?)</Key>", self.body.decode())):
            if refusal := self.s3.refuse(Request("DELETE", key, None, {})):
                errors += _xml(Error=_xml(Key=key, Code=refusal[1]))
            else:
                self.s3.objects.pop(key, None)
        self.reply(200, _xml(DeleteResult=errors))

    def on_assumerole(self, request):
        self.s3.granted.append(key := f"granted-{len(self.s3.granted)}")
        keys = _xml(
            AccessKeyId=key, SecretAccessKey="secret", SessionToken="t", Expiration="2999-01-01T00:00:00Z"
        )
        self.reply(200, _xml(AssumeRoleResponse=_xml(AssumeRoleResult=_xml(Credentials=keys))))

    def reply(self, status, body="", headers=None):
        body = body.encode() if isinstance(body, str) else body
        self.send_response_only(status)
        for name, value in (
            {"Content-Length": len(body), "Server": self.server.s3.name} | (headers or {})
        ).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)


def _key(path):
    return unquote(path).lstrip("/").partition("/")[2]


@functools.lru_cache(maxsize=16)  # Or each range of a large object would hash all of it.
def _etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


def _xml(**elements):
    return "".join(f"<{name}>{value}</{name}>" for name, value in elements.items())
