"""A table's log gets the same patience with S3 as any other read."""

import json
import pickle
import re
from urllib.parse import unquote

import deltalake
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.table import StaticTable

import drumline as dl
from drumline.data.lake.delta_store import with_store
from tests.support import fake_s3

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")


PROGRAM = """
import json, sys
import cloudpickle
import drumline as dl

try:
    found = dl.read_delta("s3://b/t", storage_options=json.loads(sys.argv[1]))
except dl.InputError as error:
    found = error
print(cloudpickle.dumps(found).hex())
"""


def read_delta_apart(cluster, options):
    """In a new process, since the library's threads stay in the network of the first test that used them."""
    found = pickle.loads(bytes.fromhex(cluster.run(cluster.write(PROGRAM), json.dumps(options)).stdout))
    if isinstance(found, dl.InputError):
        raise found
    return found


@pytest.fixture(params=["delta", "iceberg", "catalog"])
def count(request, tmp_path, s3_store, monkeypatch, shared_cluster):
    rows = pa.table({"n": [1]})
    if request.param == "delta":
        deltalake.write_deltalake(tmp_path / "b/t", rows)
    else:
        with monkeypatch.context() as patch:  # The library's uploads come in parts, which the store lacks.
            on_disk = staticmethod(lambda url, *_: ("file", "", f"{tmp_path}/{url.removeprefix('s3://')}"))
            patch.setattr(PyArrowFileIO, "parse_location", on_disk)
            catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse="s3://b")
            catalog.create_namespace("db")
            (made := catalog.create_table("db.t", rows.schema)).append(rows)
        table = made.metadata_location
    files = (path for path in tmp_path.glob("b/**/*") if path.is_file())
    s3_store.objects |= {str(path.relative_to(tmp_path / "b")): path.read_bytes() for path in files}
    if request.param == "delta":
        return lambda **options: read_delta_apart(shared_cluster, s3_store.options(**options)).count()
    if request.param == "catalog":
        lent = {"endpoint": s3_store.url, "region": "us-east-1", "access-key-id": "granted-0"}
        table = StaticTable.from_metadata(
            table, {f"s3.{k}": v for k, v in lent.items()} | {"s3.secret-access-key": "s"}
        )
    return lambda **options: dl.read_iceberg(table, storage_options=s3_store.options(**options)).count()


def test_a_tables_log_is_read_again_after_timeouts(s3_store, count):
    asked = []

    def time_out_twice(request):
        asked.append(request[:2])
        return (400, "RequestTimeout") if request.action == "GET" and asked.count(request[:2]) < 3 else None

    s3_store.refuse = time_out_twice
    assert count() == 1
    asked.clear()
    s3_store.refuse = lambda _: (400, "RequestTimeout")
    with pytest.raises(dl.InputError, match="gave up"):
        count(max_retries=1)


def test_a_tables_log_is_read_with_new_keys_once_the_old_have_expired(s3_store, count):
    s3_store.refuse = lambda request: (400, "ExpiredToken") if request.signer == "granted-0" else None
    assert count(aws_role_arn="arn:aws:iam::000000000000:role/reader", aws_endpoint_url_sts=s3_store.url) == 1
    with pytest.raises(dl.InputError, match="ExpiredToken"):
        count(aws_access_key_id="granted-0")


ROUND_TRIP = """
import json, os, subprocess, sys
import drumline as dl

url, options, variables = sys.argv[1], *map(json.loads, sys.argv[2:])
dl.connect()
os.environ |= variables
for mode in "overwrite", "append":
    dl.range(2).write_delta(url, mode=mode, storage_options=options)
assert dl.read_delta(url, storage_options=options).count() == 4
assert all(subprocess.getoutput(f"echo ${name}") == value for name, value in variables.items())
"""


def round_trip(cluster, url, options, **variables):
    cluster.run(cluster.write(ROUND_TRIP), url, json.dumps(options), json.dumps(variables))


@pytest.mark.parametrize("name", ["line#1", "at=06%253A00/a%20b?ü"])
def test_the_log_lies_with_the_files_whatever_their_name(shared_cluster, s3_store, name):
    round_trip(shared_cluster, f"s3://b/{name}", s3_store.options())
    assert {re.split("/_delta_log/|/drumline-", key)[0] for key in s3_store.objects} == {unquote(name)}


def test_a_name_that_the_library_would_resolve_is_refused(s3_store):
    with pytest.raises(dl.PlanError, match="name cannot have"):
        dl.read_delta("s3://b/a/../t", storage_options=s3_store.options())


def test_no_variable_reaches_the_library(shared_cluster, s3_store):
    with fake_s3.serve() as other:
        variables = {"AWS_ENDPOINT_URL_S3": other.url, "AWS_SESSION_TOKEN": "of-other-keys"}
        round_trip(shared_cluster, "s3://b/t", s3_store.options(), **variables)
    assert not other.requests and not any("x-amz-security-token" in e.headers for e in s3_store.requests)


def test_a_commit_has_a_checksum_where_the_store_wants_one(shared_cluster, s3_store):
    def as_object_lock(request):
        has_one = any(name.startswith(("content-md5", "x-amz-checksum-")) for name in request.headers)
        return (400, "InvalidRequest") if request.action == "PUT" and not has_one else None

    s3_store.refuse = as_object_lock
    round_trip(shared_cluster, "s3://b/t", s3_store.options())


def test_the_library_follows_a_bucket_to_its_region(shared_cluster, s3_store):
    moved = 301, "PermanentRedirect", {"x-amz-bucket-region": "eu-west-1"}
    s3_store.refuse = lambda request: None if "/eu-west-1/" in request.headers["authorization"] else moved
    round_trip(shared_cluster, "s3://b/t", s3_store.options(aws_region=None, aws_max_retries=1))


def test_the_library_trusts_the_authorities_that_our_client_does(monkeypatch):
    monkeypatch.setenv("AWS_CA_BUNDLE", "/etc/private.pem")
    options = {"aws_endpoint_url": "https://127.0.0.1:9", "aws_skip_signature": True}
    assert (
        with_store("s3://b/t", options, lambda url, stated: stated)["certificate_path"] == "/etc/private.pem"
    )
