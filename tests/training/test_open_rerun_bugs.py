"""Open bugs of runs whose program starts again."""

import datetime as dt
import functools
import http.server
import os
import threading
import xmlrpc.server

import pytest
from drumline.runtime.reruns import fresh

from tests.support.seccomp import skip_without_file_guard
from tests.support.waiting import wait_for
from tests.training.restarting import answer_of
from tests.training.test_rerun_gaps import open_bug
from tests.training.test_rerun_values import set_clock
from tests.training.test_retry_edits import submit  # noqa: F401
from tests.training.test_retry_marks import begin
from tests.training.test_skipped_rounds import STAGES


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


def or_refusal(program):
    """The program, with "refused" as its answer to a `ResumeError`."""
    body = program.strip().replace("\n", "\n    ")
    return f"try:\n    {body}\nexcept dl.ResumeError as error:\n    answer('refused', str(error))"


def test_a_round_does_not_get_the_run_of_one_that_a_mark_has_skipped(cluster):
    program = """
import itertools
for turn in itertools.count():
    if (day := len([*top.glob("done *")])) == 2:
        break
    [done] = dl.train(lambda gang: len([*top.glob("done *")]), workers=1).values
    (top / f"done {day}").touch(), lose_machine(), answer(done)
"""
    assert answer_of(cluster, or_refusal(program))[0] in (1, "refused")


@open_bug("nothing tells the two rounds' calls apart")
def test_nor_does_a_round_that_asks_a_server_for_its_work(cluster):
    with xmlrpc.server.SimpleXMLRPCServer(("127.0.0.1", 0), allow_none=True) as server:
        server.register_instance([])
        threading.Thread(target=server.serve_forever, daemon=True).start()
        program = f"""import xmlrpc.client
marks = lambda: xmlrpc.client.ServerProxy("http://127.0.0.1:{server.server_address[1]}")
for turn in range(2):
    if marks().count("done") < 2:
        [done] = dl.train(lambda gang: marks().count("done"), workers=1).values
        marks().append("done"), lose_machine(), answer(done)
"""
        [found, *_] = answer_of(cluster, or_refusal(program))
        server.shutdown()
    assert found in (1, "refused")


@open_bug("the file is put back under the open connection")
def test_a_run_is_trained_again_beside_an_open_database(night):
    program = """
import sqlite3
def log(rate):
    with sqlite3.connect(top / "db") as own:
        own.execute("insert into rates values (?)", [rate])

database = sqlite3.connect(top / "db", isolation_level=None)
database.execute("create table if not exists rates (rate)")
dl.train(lambda gang: log(RATE), workers=1, name="model")
try:
    database.execute("insert into rates values (0)"), answer("written")
except sqlite3.OperationalError as error:
    answer(str(error))
"""
    first = program.partition("try:")[0] + "answer()"
    night(f"RATE = 1{first}")
    assert night(f"RATE = 2{program}") == ["written"]


@open_bug("the skipped run may have been taken out of the program")
def test_a_retry_may_skip_one_of_a_names_runs_by_a_mark(night):
    program = f"""{STAGES}stage(1)
if not (top / "done").exists():
    stage(2), (top / "done").touch()
answer(weight())
"""
    night(or_refusal(program))
    assert night(or_refusal(program)) == [2]


@open_bug("only Python's connections are watched")
def test_a_retry_notices_new_data_that_native_code_downloads(night, tmp_path):
    skip_without_file_guard()

    class Ranges(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            first, last = (min(int(e), 6) for e in self.headers.get("Range", "bytes=0-6")[6:].split("-"))
            self.send_response(206 if self.headers["Range"] else 200)
            self.send_header("Content-Range", f"bytes {first}-{last}/7")
            self.send_header("Content-Length", last + 1 - first), self.end_headers()
            self.wfile.write((tmp_path / "rate.csv").read_bytes()[first : last + 1])

    handler = functools.partial(Ranges, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        read, found = f"pl.scan_csv('http://127.0.0.1:{server.server_port}/rate.csv').collect().item()", []
        for rate in 1, 2:
            (tmp_path / "rate.csv").write_text(f"rate\n{rate}\n")
            found += night(f"answer(*dl.train(lambda gang: {read}, workers=1).values)")
        server.shutdown()
    assert found == [1, 2]


@open_bug("an append cannot be made again")
def test_a_retry_does_not_keep_an_append_of_a_servers_old_data(night):
    with xmlrpc.server.SimpleXMLRPCServer(("127.0.0.1", 0)) as server:
        server.register_instance(rates := [1])
        threading.Thread(target=server.serve_forever, daemon=True).start()
        program = f"""import xmlrpc.client
rate = lambda: xmlrpc.client.ServerProxy("http://127.0.0.1:{server.server_address[1]}").copy()[-1]
(out := top / "out").exists() or pl.select(v=0).write_parquet(out / "old.parquet", mkdir=True)
new = dl.range(1).map_batches(lambda _: pl.select(v=rate()), schema=dict(v=pl.Int32))
dl.concat([dl.read_parquet(out), new]).write_parquet(out, overwrite=True)
answer(dl.read_parquet(out).collect()["v"].sum())
"""
        night(or_refusal(program)), rates.append(2)
        [found, *_] = night(or_refusal(program))
        server.shutdown()
    assert found in (2, "refused")


@open_bug("only local files are guarded")
def test_a_trial_deletes_nothing_on_a_server(cluster):
    scores = []
    with xmlrpc.server.SimpleXMLRPCServer(("127.0.0.1", 0), allow_none=True) as server:
        server.register_instance(scores)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        program = f"""import xmlrpc.client
START, inner = time.time(), summing()
scores = lambda: xmlrpc.client.ServerProxy("http://127.0.0.1:{server.server_address[1]}")
dl.train(lambda gang: (scores().clear(), inner(gang), START), dl.range(50), workers=1)
again or scores().append(1), lose_machine(), answer()
"""
        answer_of(cluster, or_refusal(program))
        server.shutdown()
    assert scores == [1]


@open_bug("its digits are those of the time of day")
def test_an_id_after_todays_date_is_no_time(monkeypatch):
    set_clock(monkeypatch, dt.datetime(2027, 1, 8, 12, 34, 5, tzinfo=dt.UTC), age_s=10)
    assert not fresh.parts_of("20270108-1234")


@open_bug("the array might hold the finished run's result")
def test_a_finished_run_may_hold_an_unseeded_array(cluster):
    program = """start = np.random.default_rng().random(3)
dl.train(lambda gang: start.sum(), workers=1), lose_machine(), answer("ended")
"""
    assert answer_of(cluster, or_refusal(program)) == ["ended"]


@open_bug("the record might stem from the run")
def test_an_unrelated_once_may_follow_a_run_that_is_trained_again(cluster):
    program = """START = time.time()
dl.train(lambda gang: print(START), workers=1), dl.once("mail", int), lose_machine(), answer("ended")
"""
    assert answer_of(cluster, or_refusal(program)) == ["ended"]


@open_bug("its first values are sealed with the token")
def test_a_run_with_a_label_is_kept_under_a_new_token(make_cluster):
    program = "stage('m', 1, label=uuid.uuid4().hex), wait(), answer(dl.load_checkpoint('m').run)"
    begin(cluster := make_cluster(nodes=2), f"answer_refusals()\n{program}")
    cluster.down(), (cluster.dir / "token").write_text(os.urandom(32).hex()), cluster.up()
    wait_for(lambda: (cluster.work / "answer").exists() and (cluster.work / "answer").read_text())
    assert (cluster.work / "answer").read_text() == '["r1"]'
