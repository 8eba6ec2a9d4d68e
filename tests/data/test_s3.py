"""`s3://` against SeaweedFS on loopback. Every client here has an explicit endpoint, region and keys."""

import gzip
import http.client
import itertools
import json
import os
import random
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import polars as pl
import pytest
from botocore.client import BaseClient
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.session import Session
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.files.slips import slip_at
from drumline.data.files.written_names import written_by
from drumline.data.planner import query, record, sizes
from drumline.data.sources.source import Tally
from drumline.data.write.destination import Destination
from drumline.launch.ports import choose_addresses
from drumline.rpc.sockets import split_address
from drumline.s3.client import S3Client
from tests.data import paused_writer
from tests.data.lake import tables
from tests.data.reading import read
from tests.data.test_partitions import Table
from tests.data.test_table_model import History
from tests.formats.recorded import record_of
from tests.support.waiting import wait_for

pytestmark = [
    pytest.mark.skipif(not shutil.which("weed"), reason="needs `weed`, from conda-forge's seaweedfs"),
    pytest.mark.usefixtures("only_loopback"),
]

ROWS = pl.select(id=pl.int_range(60_000)).with_columns(text=pl.format('line\n"{}"', pl.col("id").hash()))


class Server:
    def __init__(self, port):
        self.port = port
        self.client = Session().create_client(
            "s3",
            aws_access_key_id="key",
            aws_secret_access_key="secret",
            region_name="us-east-1",
            endpoint_url=f"http://127.0.0.1:{port}",
            config=Config(retries={"total_max_attempts": 1}, request_checksum_calculation="when_required"),
        )

    def options(self, port=None, **changes):
        return {
            "aws_access_key_id": "key",
            "aws_secret_access_key": "secret",
            "aws_region": "us-east-1",
            "aws_endpoint_url": f"http://127.0.0.1:{port or self.port}",
        } | changes

    def put(self, key, data):
        self.client.put_object(Bucket="logs", Key=key, Body=data)

    def is_ready(self):
        try:
            if not self.client.list_buckets().get("Buckets"):
                self.client.create_bucket(Bucket="logs")
            self.put("ready", b"yes")
        except (BotoCoreError, ClientError):
            return False
        return True


@pytest.fixture(scope="module")
def s3(only_loopback, tmp_path_factory):
    folder = tmp_path_factory.mktemp("weed")
    keys = [{"accessKey": "key", "secretKey": "secret"}]
    identity = {"name": "test", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
    ports = dict(zip(names, (split_address(each)[1] for each in choose_addresses(len(names))), strict=True))
    command = ["weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.config=s3.json"]
    command += ["-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0", "-volume.max=30"]
    command += ["-master.volumeSizeLimitMB=64", *(f"-{name}={port}" for name, port in ports.items())]
    with (folder / "log").open("w") as log:
        process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        try:
            server = Server(ports["s3.port"])
            wait_for(server.is_ready, "SeaweedFS")
            server.put("rows.csv", ROWS.write_csv().encode())
            server.put("rows.csv.gz", gzip.compress(ROWS.write_csv().encode(), 1))
            server.put("rows.ndjson", ROWS.write_ndjson().encode())
            ROWS.write_parquet(folder / "rows.parquet", row_group_size=9_000)
            server.put("rows.parquet", (folder / "rows.parquet").read_bytes())
            with ThreadPoolExecutor(8) as pool:  # More than a listing's page of 1,000.
                list(pool.map(lambda n: server.put(f"many/{n:04}.csv", b"n\n%d\n" % n), range(1_050)))
            yield server
        finally:
            process.kill()
            process.wait()
            for name in os.listdir("/tmp"):
                if name.startswith("seaweedfs-") and name.endswith(
                    tuple(f"-{p}.sock" for p in ports.values())
                ):
                    os.unlink(f"/tmp/{name}")


@pytest.fixture
def flaky(s3):
    """A proxy that refuses or drops a share of the requests, and breaks off or loses some replies."""
    turns, faults = itertools.count(), []

    class Handler(BaseHTTPRequestHandler):
        def read_body(self):
            """As it was sent, with the framing of any chunks."""
            if self.headers.get("Transfer-Encoding") != "chunked":
                return self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = b""
            while True:
                size = int(line := self.rfile.readline(), 16)
                body += line + self.rfile.read(size + 2)
                if not size:
                    return body

        def forward(self):
            fault = {1: "busy", 2: "drop", 3: "break off"}.get(next(turns) % 7)
            faults.append(fault)
            sent = self.read_body()
            if fault == "busy":
                return self.send_error(503)
            if fault == "drop":
                return None
            upstream = http.client.HTTPConnection("127.0.0.1", s3.port)
            upstream.request(self.command, self.path, sent or None, dict(self.headers))
            reply = upstream.getresponse()
            body = reply.read()
            upstream.close()
            if fault and self.command not in ("GET", "HEAD"):
                return None  # The write has taken effect, and its client cannot know.
            self.send_response_only(reply.status)
            for name, value in reply.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            if reply.getheader("Content-Length") is None:
                self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body[: len(body) // 2] if fault else body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

        def log_message(self, *arguments):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield s3.options(proxy.server_port)
        proxy.shutdown()
    assert {"busy", "drop", "break off"} <= set(faults)


FILES = [("csv", "rows.csv"), ("csv", "rows.csv.gz"), ("ndjson", "rows.ndjson"), ("parquet", "rows.parquet")]


@pytest.mark.parametrize(("format", "key"), FILES)
def test_split_objects_are_read_whole_despite_failing_requests(flaky, format, key):
    dataset = getattr(dl, f"read_{format}")(f"s3://logs/{key}", storage_options=flaky)
    assert_frame_equal(read(dataset, 500_000), ROWS)


def test_a_paged_listing_is_whole_despite_failing_requests(flaky):
    source = dl.read_csv("s3://logs/many", storage_options=flaky, infer_schema_files=1).plan.source
    assert len(source.splits(source.pin(), 1 << 14)) == 1_050


def test_a_cluster_reads_folders_and_globs(s3, connected):
    folder = dl.read_csv("s3://logs/many/", storage_options=s3.options())
    assert folder.collect()["n"].to_list() == list(range(1_050))
    assert dl.read_csv("s3://logs/m*/10?9.csv", storage_options=s3.options()).count() == 5
    assert_frame_equal(dl.read_parquet("s3://logs/*.parquet", storage_options=s3.options()).collect(), ROWS)


@pytest.mark.parametrize("version", [7, record.VERSION])
def test_a_run_of_0_7_0_keeps_its_splits_of_text_that_it_had_not_cut(s3, connected, monkeypatch, version):
    monkeypatch.setattr(sizes, "remote_split_bytes", lambda _: 12_345_678)
    monkeypatch.setattr(query, "QueryRecord", partial(record.QueryRecord, version))
    rows = dl.read_csv("s3://logs/rows.csv", storage_options=s3.options()).group_by("id").len()
    assert (12_345_678 in record.decode(record_of(rows.plan)).choices.values()) == (version > 7)


def test_rows_are_written_once_though_executors_die(s3, connected, tmp_path):
    def dies_once(frame):
        if frame["id"][0] % 300 == 0 and not (died := tmp_path / str(frame["id"][0])).exists():
            died.touch()
            yield frame.head(1)
            os._exit(1)
        yield frame

    folder, options = "s3://logs/written", {"storage_options": s3.options()}
    dl.range(1000, 20).map_batches(dies_once).write_parquet(folder, **options)
    assert dl.read_parquet(folder, **options).collect()["id"].to_list() == list(range(1000))
    with pytest.raises(dl.PlanError, match="overwrite=True"):
        dl.range(5).write_parquet(folder, **options)
    dl.range(5).write_parquet(folder, overwrite=True, **options)
    assert dl.read_parquet(folder, **options).count() == 5


def written_ids(s3, folder):
    bucket, prefix = f"{folder}/".split("/", 1)
    files = s3.client.list_objects_v2(Bucket=bucket, Prefix=prefix, Delimiter="/")["Contents"]
    keys = [file["Key"] for file in files if not file["Key"].startswith(f"{prefix}.drumline-receipt-")]
    [write] = {slip.write if (slip := slip_at(key)) else written_by(key) for key in keys}
    assert write
    return dl.read_parquet(f"s3://{folder}", storage_options=s3.options()).collect()["id"].to_list()


def test_rows_are_written_once_despite_failing_requests(s3, flaky, connected):
    s3.put("retried/old.parquet", b"old")
    dl.range(1000, 2).write_parquet("s3://logs/retried", overwrite=True, storage_options=flaky)
    assert written_ids(s3, "logs/retried") == list(range(1000))


@pytest.mark.parametrize("before", ["write", "move"])
def test_a_paused_driver_wakes_after_its_successor_has_finished(s3, connected, make_cluster, before):
    paused_writer.run(make_cluster(nodes=3, slots=1), f"s3://logs/paused-{before}", before, s3.options())
    assert written_ids(s3, f"logs/paused-{before}") == paused_writer.IDS


def test_only_the_first_verdict_on_a_write_is_stored(s3):
    store = Destination(S3Client(s3.options()))
    with ThreadPoolExecutor(8) as threads:
        for turn in range(20):
            propose = partial(store.write_first, f"logs/verdicts/{turn}/plan.json", draft="")
            assert len(set(threads.map(propose, [b"%d" % each for each in range(8)]))) == 1


def test_the_drivers_variables_reach_executors(s3, connected, monkeypatch):
    for name, value in s3.options().items():
        monkeypatch.setenv(name.upper(), value)
    s3.put("hive/day=3/a b+c.csv", b"n\n1\n")
    assert dl.read_csv("s3://logs/hive").collect().rows() == [(1, 3)]


def test_mistakes_are_named_without_the_secret(s3):
    with pytest.raises(dl.InputError, match=r"s3://logs/nothing\.csv: no such file"):
        dl.read_csv("s3://logs/nothing.csv", storage_options=s3.options())
    with pytest.raises(dl.InputError, match=r"s3://logs/rows\.csv.*storage_options") as error:
        dl.read_csv("s3://logs/rows.csv", storage_options=s3.options(aws_secret_access_key="hunter2"))
    assert "hunter2" not in str(error.value)
    with pytest.raises(dl.PlanError, match="'regoin' is not supported"):
        dl.read_csv("s3://logs/rows.csv", storage_options=s3.options(regoin="x"))


def test_an_object_that_changes_is_lost_data(s3):
    s3.put("changing.csv", b"n\n1\n")
    source = dl.read_csv("s3://logs/changing.csv", storage_options=s3.options()).plan.source
    splits = source.splits(source.pin(), 1 << 20)
    s3.put("changing.csv", b"n\n12\n")
    with pytest.raises(dl.DataLostError, match=r"changing\.csv"):
        list(source.read(splits, None, None, Tally()))


def test_the_endpoint_variable_for_s3_alone_goes_before_the_general_one(s3, monkeypatch):
    options = s3.options()
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", options.pop("aws_endpoint_url"))
    assert dl.read_csv("s3://logs/rows.csv", storage_options=options).columns == ROWS.columns


def test_a_large_table_is_replaced_by_executors_and_deleted_in_batches(s3, connected):
    folder, options = "s3://logs/large", {"storage_options": s3.options()}
    for rows in 600, 300:
        dl.range(rows, 300).write_parquet(folder, overwrite=True, **options)
    assert written_ids(s3, "logs/large") == list(range(300))
    assert not S3Client(s3.options()).delete_many(["logs/large/missing"])


def test_an_iceberg_table_is_read_with_its_catalogs_keys(s3, tmp_path):
    names = {"endpoint": "aws_endpoint_url", "region": "aws_region"}
    names |= {"access-key-id": "aws_access_key_id", "secret-access-key": "aws_secret_access_key"}
    properties = {f"s3.{name}": s3.options()[ours] for name, ours in names.items()}
    first = tables.rows(rng := random.Random(5), 0, 40)
    table = tables.iceberg_table(tmp_path, first, warehouse="s3://logs/lake", **properties)
    list(tables.iceberg_history(table, rng))
    expected = tables.iceberg_rows(table).sort("id")
    for rows in (
        dl.read_iceberg(table),
        dl.read_iceberg(table.metadata_location, storage_options=s3.options()),
    ):
        assert_frame_equal(read(rows).sort("id"), expected)


def test_a_listing_goes_on_past_a_page_that_emptied_folders_have_used_up(s3):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda day: s3.put(f"days/day={day}/a", b"1"), range(1000, 2020)))
    for day in range(1000, 1005):
        s3.client.delete_object(Bucket="logs", Key=f"days/day={day}/a")
    listed = [each.path for each in S3Client(s3.options()).list("logs/days", recursive=True)]
    assert listed == [f"s3://logs/days/day={day}/a" for day in range(1005, 2020)]


@pytest.fixture
def short_pages(monkeypatch):
    call = BaseClient._make_api_call

    def with_short_pages(client, operation, fields):
        return call(client, operation, fields | {"MaxKeys": 3} if operation == "ListObjectsV2" else fields)

    monkeypatch.setattr(BaseClient, "_make_api_call", with_short_pages)


@pytest.mark.parametrize("seed", range(3))
def test_a_listing_is_whole_wherever_emptied_folders_fill_its_pages(s3, short_pages, seed):
    draw, client, root = random.Random(seed), S3Client(s3.options()), f"gaps{seed}/t"
    folders = [f"{root}/year={year}/day={day}" for year in range(3) for day in range(15)]
    keys = {f"{folder}/{name}" for folder in folders for name in (".drumline/slip", "a", "b")}
    keys |= {f"{root}/part-{n}" for n in range(8)} | {f"{root}/year=1/{name}" for name in ("_SUCCESS", "z")}
    dropped = tuple(f"{each}/" for each in draw.sample(folders, 36))
    for key in keys:
        s3.put(key, b"1")
    client.delete_many([f"logs/{key}" for key in keys if key.startswith(dropped)])
    left = sorted(f"s3://logs/{key}" for key in keys if not key.startswith(dropped))
    assert [each.path for each in client.list(f"logs/{root}", False, "part-")] == left[:8]
    assert sorted(each.path for each in client.list(f"logs/{root}", recursive=True)) == left


def test_a_table_equals_its_model_under_short_pages(s3, short_pages, connected):
    History("s3://logs/model/t", s3.options(), seed=0).run(12)


@pytest.mark.parametrize("key", ["tidied//t", "tidied/./t", "/tidied/t"])
def test_a_write_to_a_name_that_the_store_tidies_is_refused_and_leaves_nothing(s3, connected, key):
    with pytest.raises(dl.Error, match="keeps such a name as logs/tidied/t"):
        dl.range(5).write_parquet(f"s3://logs/{key}", storage_options=s3.options())
    assert "Contents" not in s3.client.list_objects_v2(Bucket="logs", Prefix="tidied/")


def test_so_is_a_read_of_one_that_it_lists_under_another(s3):
    with pytest.raises(dl.InputError, match="slash"):
        dl.read_csv("s3://logs//many", storage_options=s3.options())


def test_no_file_lands_when_its_request_reaches_the_store_after_the_next_write(s3, connected, monkeypatch):
    options, sent, call = {"storage_options": s3.options()}, [], BaseClient._make_api_call
    with monkeypatch.context() as patch:
        patch.setattr(BaseClient, "_make_api_call", lambda *given: (sent.append(given), call(*given))[1])
        dl.range(3, blocks=1).write_parquet("s3://logs/landed", **options)
    dl.range(5, blocks=1).write_parquet("s3://logs/landed", overwrite=True, **options)
    [late] = [
        e for e in sent if e[1] in ("CopyObject", "CompleteMultipartUpload") and "/part-" in e[2]["Key"]
    ]
    with pytest.raises(ClientError, match="NoSuchUpload"):
        call(*late)
    assert pl.read_parquet("s3://logs/landed/*.parquet", credential_provider=None, **options).height == 5


def test_days_are_written_side_by_side(s3, connected):
    table = Table("s3://logs/side-by-side", s3.options())
    table.write([0, 1], partition_by="day")
    with ThreadPoolExecutor(4) as threads:
        calls = [threads.submit(table.write, [n], [n * 10], partitions={"day": [n]}) for n in (1, 2, 3)]
        calls.append(threads.submit(table.drop, {"day": [0]}))
    assert [call.exception() for call in calls] == [None] * 4 and table.ids() == [10, 20, 30]
