"""`examples/pipeline` is right, or stops with 75, wherever its process is killed or its node is paused.

Each test takes a few of the night's points. With `--every-point 1/1` it takes them all.
"""

import contextlib
import io
import json
import shutil
from pathlib import Path

import polars as pl
import pytest

from tests.steps.night import Night
from tests.support import fake_s3
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("only_loopback")

EXAMPLE = (Path(__file__).parents[2] / "examples/pipeline/pipeline.py").read_text()
SAMPLES = {
    "disk": ["before commit", "after checkpoint", "after begun announce"],
    "s3": ["after commit"],
    "paused disk": ["calls of add"],
    "paused s3": ["before commit"],
}
CUT_OFF = {"after program", "before declared", "after declared", "before steps", "after steps"}
IN_DOUBT = {"after begun announce", "before returned announce", "after returned announce"}
WAIT_TO_BE_PAUSED = """
open("paused", "w").close()
while not os.path.exists("woken"): __import__("time").sleep(0.01)
"""


def deliver(path, start):
    path.parent.mkdir(parents=True, exist_ok=True)
    trips = pl.select(trip=pl.int_range(start, start + 100)).with_columns(km=pl.col("trip") % 100 / 100)
    trips.with_columns(minutes=3 * pl.col("km")).write_csv(path)


class Pipeline(Night):
    """The nights of one folder. Day `d1` has the trips 0 to 199, and 100 more may land late."""

    def __init__(self, cluster, folder, s3=None):
        super().__init__(cluster, folder, top="")
        self.write(EXAMPLE)
        self._s3, self._lake = s3, f"s3://lake/{folder.name}" if s3 else folder
        for name, start in ("inbox/d1/a.csv", 0), ("inbox/d1/b.csv", 100), ("late.csv", 200):
            deliver(folder / name, start)

    def begin(self, day="d1", meanwhile="", **faults):
        options = [f"--series={self.folder}", f"--key={self.folder}" + (day != "d1") * f"/{day}"]
        options += [
            f"--env={name}={value}" for name, value in (self._s3.variables if self._s3 else {}).items()
        ]
        meanwhile = f"os.link('late.csv', 'inbox/d1/c.csv')\n{meanwhile}"
        arguments = day, self.folder, self._lake
        return self.start(*options, arguments=arguments, meanwhile=meanwhile, all_points=True, **faults)

    def rows(self, name):
        if self._s3:
            files = [
                io.BytesIO(data)
                for key, data in self._s3.objects.items()
                if key.startswith(f"{self.folder.name}/{name}/") and key.endswith(".parquet")
            ]
        else:
            files = list((self.folder / name).rglob("*.parquet"))
        return pl.concat(map(pl.read_parquet, files)).sort("trip") if files else pl.DataFrame()

    def outcome(self, day="d1"):
        """Checks that the table, the scores and the model agree, and returns the count and the slope."""
        table, scores, model = (
            self.rows("trips"),
            self.rows(f"scores/{day}"),
            json.loads(self.text("serving.json")),
        )
        assert table["trip"].to_list() == list(range(len(table))) == scores["trip"].to_list()
        assert (model["day"], model["at"]) == (day, str(table["loaded_at"].max()))
        assert (scores["guess"] == table["km"] * model["slope"]).all()
        return len(table), model["slope"]

    def check(self, code, slopes):
        point = self.text("points.hit")
        if point in CUT_OFF:
            assert (code, len(self.rows("trips"))) == (75, 0), point
            return
        count, slope = self.outcome()
        has_listed = (
            "after returned new" in self.text("points").split(point)[0] and point != "after returned new"
        )
        assert (count, slope) == (200 if has_listed else 300, slopes.setdefault(count, slope)), point
        mails = self.text("announcements").split()
        assert (code, mails) in ([(75, []), (75, ["d1"])] if point in IN_DOUBT else [(0, ["d1"])]), point


@pytest.fixture(scope="module")
def s3(only_loopback):
    with fake_s3.serve() as server:
        server.variables = {
            "AWS_ENDPOINT_URL": server.url,
            "AWS_ACCESS_KEY_ID": "made-up",
            "AWS_SECRET_ACCESS_KEY": "made-up",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        yield server


@pytest.fixture(scope="module")
def clean(shared_cluster, tmp_path_factory):
    night = Pipeline(shared_cluster, tmp_path_factory.mktemp("clean") / "night")
    assert night.wait(night.begin()) == 0
    return night


def points_for(kind, request, cluster, folder, s3=None):
    if not request.config.getoption("every_point"):
        return SAMPLES[kind]
    night = Pipeline(cluster, folder / f"counted-{kind.replace(' ', '-')}", s3)
    assert night.wait(night.begin()) == 0
    lane, lanes = map(int, request.config.getoption("every_point").split("/"))
    return [str(at) for at in range(lane, len(night.text("points").splitlines()) + 1, lanes)]


@pytest.mark.timeout(7200)
@pytest.mark.parametrize("kind", ["disk", "s3"])
def test_a_kill_at_any_point(kind, request, shared_cluster, clean, s3, tmp_path):
    store, slopes = s3 if kind == "s3" else None, dict([clean.outcome()])
    for at, point in enumerate(points_for(kind, request, shared_cluster, tmp_path, store)):
        night = Pipeline(shared_cluster, tmp_path / f"night{at}", store)
        code = night.wait(night.begin(stop_at=point))
        assert night.text("points.hit")
        night.check(code, slopes)


@pytest.mark.timeout(7200)
@pytest.mark.parametrize("kind", ["disk", "s3"])
def test_a_pause_at_any_point(kind, request, cluster, clean, s3, tmp_path):
    store, slopes = s3 if kind == "s3" else None, dict([clean.outcome()])
    for at, point in enumerate(points_for(f"paused {kind}", request, cluster, tmp_path, store)):
        night = Pipeline(cluster, tmp_path / f"paused{at}", store)
        job = night.begin(stop_at=point, meanwhile=WAIT_TO_BE_PAUSED, lives_on=True)
        wait_for((night.folder / "paused").exists, "the point")
        cluster.pause(node := night.job()["node"])
        (night.folder / "woken").touch()
        code = night.wait(job)
        with contextlib.suppress(ProcessLookupError):
            cluster.resume(node)
        cluster.up().wait_for_node(node, "alive")
        night.check(code, slopes)


def test_nights_go_on_in_order_on_a_rebuilt_cluster(make_cluster, clean, tmp_path):
    first = make_cluster(backup=tmp_path / "backup")
    night = Pipeline(first, tmp_path / "night")
    deliver(night.folder / "inbox/d2/a.csv", 200)
    job = night.begin(stop_at="after checkpoint", meanwhile=WAIT_TO_BE_PAUSED)
    wait_for((night.folder / "paused").exists, "the point")
    first.wipe("c0", "n0", "n1", "n2")
    job.kill()
    shutil.rmtree(night.folder / "inbox/d1")  # A finished step is final.

    night.cluster = (
        make_cluster(up=False).with_token_of(first).up(nodes=3, slots=2, backup=tmp_path / "backup")
    )
    assert night.wait(night.begin("d2")) == 75
    assert night.wait(night.begin("d1")) == 0
    assert "keeps the finished steps: new, add" in night.output
    assert night.outcome() == clean.outcome()
    assert night.wait(night.begin("d2")) == 0
    assert night.outcome("d2")[0] == 300
    assert night.text("announcements").split() == ["d1", "d2"]
