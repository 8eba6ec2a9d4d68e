"""S3 as a service behaves: it throttles, its keys expire, and its policies grant little."""

import base64
import hashlib
import os
import socket
from types import SimpleNamespace

import pytest
from botocore.credentials import Credentials
from botocore.session import Session

import drumline as dl
from drumline.data.sources.source import Tally
from drumline.s3 import client as s3_client
from drumline.s3 import credentials as s3_credentials
from drumline.s3.client import S3Client
from tests.data.reading import read
from tests.support import fake_s3
from tests.support.memory_s3 import MemoryS3

pytestmark = pytest.mark.usefixtures("only_loopback")

ROLE = "arn:aws:iam::000000000000:role/reader"
SLOW_DOWN, EXPIRED, DENIED = (503, "SlowDown"), (400, "ExpiredToken"), (403, "AccessDenied")


@pytest.fixture
def s3(s3_store):
    s3_store.objects |= {f"in/{n}.csv": b"n\n%d\n" % n for n in range(4)}
    return s3_store


@pytest.fixture
def pauses(monkeypatch):
    """The client's pauses take no time, but move its clock."""
    taken = []
    monkeypatch.setattr(s3_client, "time", SimpleNamespace(sleep=taken.append, monotonic=lambda: sum(taken)))
    return taken


@pytest.fixture
def write_profiles(s3, tmp_path, monkeypatch):
    """Only the program has the file. Keys are kept by profile, so each test needs names of its own."""
    monkeypatch.setenv("AWS_CONFIG_FILE", str(path := tmp_path / "config"))

    def write(**profiles):
        shared = f"endpoint_url = {s3.url}\nregion = us-east-1"
        path.write_text("".join(f"[profile {name}]\n{shared}\n{own}\n" for name, own in profiles.items()))

    return write


def keys(name):
    return f"aws_access_key_id = {name}\naws_secret_access_key = secret"


def numbers(options):
    return dl.read_csv("s3://b/in", storage_options=options)


def total(dataset):
    return dataset.collect()["n"].sum()


def expire_while_executors_read(s3, key, renew=lambda: None):
    """The driver has listed the files by then, so it is an executor that is refused first."""
    expired = set()

    def refuse(request):
        if request[:2] == ("GET", "in/2.csv") and not expired:
            renew()
            expired.add(key)
        return EXPIRED if request.signer in expired else None

    s3.refuse = refuse
    s3.requests.clear()


def test_these_tests_can_reach_nothing_but_loopback(connected):
    assert [name for _, name in socket.if_nameindex()] == ["lo"]
    assert dl.get(dl.remote(lambda: socket.if_nameindex()).remote()) == socket.if_nameindex()


@pytest.mark.parametrize("refusal", [SLOW_DOWN, (429, "TooManyRequests"), (500, "InternalError")])
def test_ten_minutes_of_throttling_are_ridden_out_with_jitter(s3, pauses, caplog, refusal):
    dataset = numbers(s3.options())
    s3.refuse = lambda request: refusal if request.action == "GET" and sum(pauses) < 600 else None
    assert read(dataset)["n"].to_list() == [0, 1, 2, 3]
    assert 600 <= sum(pauses) <= 620
    assert len(set(pauses)) == len(pauses) < 150
    assert min(pauses[10:]) < 10 < max(pauses[10:])
    assert caplog.text.count("is tried again") == 1


def test_endless_throttling_ends_the_read_and_names_the_cause(s3, pauses):
    s3.refuse = lambda request: SLOW_DOWN if request.action == "GET" else None
    with pytest.raises(dl.InputError, match=r"s3://b/in/0\.csv: gave up after 9\d\d s.*SlowDown"):
        numbers(s3.options())


def test_max_retries_takes_the_place_of_the_time_limit(s3, pauses):
    s3.refuse = lambda request: SLOW_DOWN
    with pytest.raises(dl.InputError, match="gave up"):
        numbers(s3.options(max_retries=3))
    assert len(s3.requests) == 4


def test_an_endpoint_that_never_answered_is_given_up_soon(s3, pauses):
    with pytest.raises(dl.InputError, match="check the endpoint"):
        numbers(s3.options(aws_endpoint_url="http://127.0.0.1:1"))
    assert sum(pauses) < 30


def test_an_outage_as_a_new_call_begins_is_ridden_out(s3, pauses, monkeypatch):
    numbers(s3.options())
    real, unreachable = (
        s3_client._botocore_client,
        s3_client.S3Endpoint("http://127.0.0.1:1", "us-east-1", False),
    )
    monkeypatch.setattr(
        s3_client,
        "_botocore_client",
        lambda place, keys: real(unreachable if sum(pauses) < 300 else place, keys),
    )
    assert read(numbers(s3.options())).height == 4
    assert sum(pauses) >= 300


@pytest.fixture
def instance_role(s3, pauses, monkeypatch):
    """Stands in for botocore's search of the host, which finds nothing while the look-up is throttled."""
    role = SimpleNamespace(key="evening", throttled_until=0)

    def search(session):
        return Credentials(role.key, "secret") if sum(pauses) >= role.throttled_until else None

    monkeypatch.setattr(Session, "get_credentials", search)
    for name, value in {
        "_held": {},
        "_found_here": set(),
        "_searched": set(),
        "time": s3_client.time,
    }.items():
        monkeypatch.setattr(s3_credentials, name, value)
    s3.refuse = lambda request: {role.key: None, None: DENIED}.get(request.signer, EXPIRED)
    return role


def test_a_throttled_renewal_of_a_hosts_keys_is_tried_again(s3, instance_role):
    dataset = numbers({"endpoint_url": s3.url, "region": "us-east-1"})
    instance_role.key, instance_role.throttled_until = "morning", 120
    assert read(dataset).height == 4
    assert s3.requests[-1].signer == "morning"


def test_a_throttled_first_look_up_is_not_taken_for_having_no_keys(s3, instance_role):
    instance_role.throttled_until = 2
    assert read(numbers({"endpoint_url": s3.url, "region": "us-east-1"})).height == 4


def test_a_host_without_keys_is_refused_soon(s3, instance_role, pauses):
    instance_role.throttled_until = float("inf")
    with pytest.raises(dl.InputError, match="AccessDenied"):
        numbers({"endpoint_url": s3.url, "region": "us-east-1"})
    assert sum(pauses) < 5


def test_a_cluster_reads_and_writes_though_each_request_is_throttled_at_first(s3, connected):
    s3.refuse = lambda request: SLOW_DOWN if s3.requests.count(request) <= 2 else None
    numbers(s3.options()).write_parquet("s3://b/out", storage_options=s3.options())
    assert total(dl.read_parquet("s3://b/out", storage_options=s3.options())) == 6


def test_keys_that_the_program_renews_in_its_variables_reach_executors(s3, connected, monkeypatch):
    for name, value in s3.options(aws_access_key_id="evening").items():
        monkeypatch.setenv(name.upper(), value)
    dataset = numbers(None)
    expire_while_executors_read(s3, "evening", lambda: os.environ.update(AWS_ACCESS_KEY_ID="morning"))
    assert total(dataset) == 6
    assert s3.requests[-1].signer == "morning"


@pytest.mark.parametrize("chosen_by", ["option", "variable"])
def test_a_profile_is_read_again_when_its_keys_expire(s3, connected, write_profiles, monkeypatch, chosen_by):
    write_profiles(**{chosen_by: keys("evening")})
    if chosen_by == "variable":
        monkeypatch.setenv("AWS_PROFILE", chosen_by)
    dataset = numbers({"aws_profile": chosen_by} if chosen_by == "option" else None)
    expire_while_executors_read(s3, "evening", lambda: write_profiles(**{chosen_by: keys("morning")}))
    assert total(dataset) == 6
    assert s3.requests[-1].signer == "morning"


@pytest.mark.parametrize("named_in", ["options", "profile"])
def test_a_role_is_assumed_once_and_again_when_it_expires(s3, connected, write_profiles, named_in):
    write_profiles(base=keys("key"), reader=f"role_arn = {ROLE}\nsource_profile = base\nexternal_id = ours")
    role = s3.options(aws_role_arn=ROLE, aws_external_id="ours", aws_endpoint_url_sts=s3.url)
    dataset = numbers(role if named_in == "options" else {"aws_profile": "reader"})
    assert total(dataset) == 6
    assumed, *others = s3.requests
    assert (*assumed[:3], assumed.fields["ExternalId"]) == ("AssumeRole", ROLE, "key", "ours")
    assert {request.signer for request in others} == {"granted-0"}

    expire_while_executors_read(s3, "granted-0")
    assert total(dataset) == 6
    assert s3.granted == ["granted-0", "granted-1"]


def test_keys_that_cannot_be_renewed_end_the_job_with_the_cause(s3, connected):
    dataset = numbers(s3.options(aws_session_token="fixed"))
    expire_while_executors_read(s3, "key")
    with pytest.raises(dl.InputError, match=r"s3://b/in/\d\.csv.*ExpiredToken"):
        total(dataset)


def test_a_role_that_may_not_be_assumed_is_named(s3):
    s3.refuse = lambda request: DENIED
    with pytest.raises(dl.InputError, match=r"AccessDenied.*AssumeRole"):
        numbers(s3.options(aws_role_arn=ROLE, aws_endpoint_url_sts=s3.url))


@pytest.mark.parametrize("option", ["aws_profile", "aws_role_arn"])
def test_a_mistyped_profile_or_role_is_refused_before_any_request(s3, option):
    with pytest.raises(dl.PlanError, match="mistyped"):
        numbers(s3.options(**{option: "mistyped"}))
    assert not s3.requests


@pytest.mark.parametrize("folder", ["teams/ml/out", "teams/ml"])
def test_a_grant_of_one_prefix_is_enough_to_write_overwrite_and_read(s3, connected, folder):
    def refuse(request):
        is_missing = request.action == "HEAD" and request.key not in s3.objects  # S3 does not admit it.
        return DENIED if is_missing or not request.key.startswith("teams/ml/") else None

    s3.refuse, url, options = refuse, f"s3://b/{folder}", {"storage_options": s3.options()}
    dl.range(100, 3).write_parquet(url, **options)
    dl.range(10, 2).write_parquet(url, overwrite=True, **options)
    assert dl.read_parquet(url, **options).collect()["id"].to_list() == list(range(10))
    others = [key for key in s3.objects if not key.startswith(("in/", f"{folder}/part-"))]
    kinds = sorted(key.removeprefix(f"{folder}/.drumline-").partition("-")[0] for key in others)
    assert kinds == ["receipt", "receipt"]
    with pytest.raises(dl.Error, match="AccessDenied"):
        dl.range(10).write_parquet("s3://b/teams/other", **options)


def test_an_object_swapped_for_one_of_the_same_size_and_time_is_lost_data(s3):
    source = numbers(s3.options()).plan.source
    splits = source.splits(source.pin(), 1 << 20)
    s3.objects["in/2.csv"] = b"n\n7\n"
    with pytest.raises(dl.DataLostError, match=r"in/2\.csv has changed"):
        list(source.read(splits, None, None, Tally()))


def test_leftovers_are_skipped_and_tables_refused(s3):
    leftovers = ["_SUCCESS", "_temporary/0/9.csv", "9.csv._COPYING_", "old_$folder$"]
    s3.objects |= {f"in/{name}": b"n\n9\n" for name in leftovers} | {"in/empty/": b""}
    assert read(numbers(s3.options()))["n"].to_list() == [0, 1, 2, 3]
    s3.objects["in/_delta_log/0.json"] = b"{}"
    with pytest.raises(dl.InputError, match="s3://b/in is a Delta Lake table"):
        numbers(s3.options())


def test_a_task_can_query_a_dataset_that_the_programs_profile_opens(s3, connected, write_profiles):
    write_profiles(passed=keys("key"))
    count = dl.remote(lambda rows: rows.count())
    assert dl.get(count.remote(numbers({"aws_profile": "passed"}))) == 4


def test_each_call_has_the_programs_variables_of_that_moment(s3, connected, monkeypatch):
    def count(gang=None):
        return dl.read_csv("s3://b/in").count()

    task = dl.remote(count)
    ways = {
        "task": lambda: dl.get(task.remote()),
        "nested": lambda: dl.get(dl.remote(lambda: dl.get(task.remote())).remote()),
        "gang": lambda: dl.train(count, workers=1).values[0],
    }
    monkeypatch.setenv("AWS_ENDPOINT_URL", s3.url)
    monkeypatch.setenv("AWS_REGION", "us-east-1")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    for key, way in ways.items():
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", key)
        s3.requests.clear()
        assert (way(), {each.signer for each in s3.requests}) == (4, {key})


def test_a_task_opens_a_dataset_with_the_programs_profile(s3, connected, write_profiles, monkeypatch):
    write_profiles(of_the_program=keys("key"))
    monkeypatch.setenv("AWS_PROFILE", "of_the_program")
    assert dl.get(dl.remote(lambda: dl.read_csv("s3://b/in").count()).remote()) == 4


def test_each_upload_has_a_checksum_for_a_bucket_with_object_lock(s3, monkeypatch):
    headers, put = [], fake_s3._Handler.on_put
    monkeypatch.setattr(
        fake_s3._Handler, "on_put", lambda e, request: (headers.append(e.headers), put(e, request))
    )
    S3Client(s3.options()).write("b/a", b"rows")
    assert [base64.b64decode(each["Content-MD5"]) for each in headers] == [hashlib.md5(b"rows").digest()]


def test_a_directory_bucket_is_asked_only_for_prefixes_that_end_in_a_slash(monkeypatch):
    store, prefixes = MemoryS3(monkeypatch), []
    store.objects |= dict.fromkeys(["logs/day-1.csv", "logs/day-2.csv", "logs/other.csv"], b"n\n1\n")
    list_page = store.list_objects_v2
    store.list_objects_v2 = lambda **query: (prefixes.append(query["Prefix"]), list_page(**query))[1]
    assert (
        read(dl.read_csv("s3://b--use1-az4--x-s3/logs/day-*.csv", storage_options=store.options())).height
        == 2
    )
    assert prefixes and all(each.endswith("/") for each in prefixes if each)


@pytest.mark.parametrize(("code", "blames_keys"), [("InvalidArgument", False), ("ExpiredToken", True)])
def test_status_400_blames_the_keys_only_if_its_code_does(s3, code, blames_keys):
    s3.refuse = lambda request: (400, code) if request.action == "LIST" else None
    with pytest.raises(dl.InputError, match=code) as refusal:
        dl.read_csv("s3://b/logs", storage_options=s3.options())
    assert ("keys" in str(refusal.value)) == blames_keys


def test_a_listing_has_no_gap_behind_a_proxy_that_hides_the_stores_name(s3, monkeypatch):
    def with_gap(client, folder, recursive, start="", real=S3Client._pages):
        return (e for e in real(client, folder, recursive, start) if not (recursive and "/b/5" in e.path))

    s3.name, s3.objects["in/a/4.csv"], s3.objects["in/b/5.csv"] = "nginx", b"n\n4\n", b"n\n5\n"
    monkeypatch.setattr(S3Client, "_pages", with_gap)
    monkeypatch.setattr(s3_client, "_skipping", set())
    assert read(numbers(s3.options())).height == 6
