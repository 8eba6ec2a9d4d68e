"""The controller stores a job's lock, so it holds no password."""

import functools
import threading
import zlib
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest

from drumline.errors import InputError
from drumline.launch.locking import lock, versions_in
from tests.cli.test_libraries import wheel


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    wheel(tmp_path, "1.0")
    handler = functools.partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


def test_the_password_of_an_index_is_left_out(server):
    libraries = lock(["--no-index", f"--find-links http://me:made-up@{server}/", "fern"])
    assert versions_in(libraries) == {"fern": "1.0"} and b"made-up" not in zlib.decompress(libraries.lock)


@pytest.mark.parametrize("secret", ["me:made-up", "made-up"])
def test_a_librarys_address_with_a_password_or_a_token_is_refused(server, secret):
    with pytest.raises(InputError, match=r"fern .*\.netrc") as refusal:
        lock(["--no-index", f"fern @ http://{secret}@{server}/fern-1.0-py3-none-any.whl"])
    assert "made-up" not in str(refusal.value)
    assert lock(["--no-index", f"fern @ http://{server}/fern-1.0-py3-none-any.whl"])
