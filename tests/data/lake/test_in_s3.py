"""A table's log gets the same patience with S3 as any other read."""

import json
import pickle

import deltalake
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.table import StaticTable

import drumline as dl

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
