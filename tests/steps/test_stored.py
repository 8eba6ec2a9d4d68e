"""What a job stores is sealed, belongs to one build, and goes when the job cannot go on."""

import contextlib
import secrets
import sqlite3

import pytest

from drumline.errors import ResumeError
from drumline.runtime.code import stored
from tests.steps.night import Night
from tests.support.waiting import wait_for

KEEPS_A_SECRET = """
    password = open("password").read()
    ballast = os.urandom(2_000_000)

    @dl.step
    def first():
        return password[::-1]

    @dl.step(repeatable=True)
    def second(first):
        assert os.path.exists("mended")
        tally(text=[first[::-1] == password, len(ballast)])
"""


def failed_night(cluster, folder, *options):
    night = Night(cluster, folder).write(KEEPS_A_SECRET)
    (folder / "password").write_text(secrets.token_hex(16))
    assert night.submit(*options) == 1
    (folder / "mended").touch()
    return night


def bytes_of_calls(cluster):
    (path,) = cluster.disk("c0").rglob("records.sqlite")
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as records:
        return records.execute("SELECT total(length(value)) FROM records WHERE key LIKE 'call/%'").fetchone()[
            0
        ]


def test_it_is_sealed_and_opens_on_a_cluster_that_has_unlocked_the_backup(make_cluster, tmp_path):
    first = make_cluster(backup=tmp_path / "backup")
    night = failed_night(first, tmp_path / "night")
    first.down()
    password = night.text("password").encode()
    for path in (*first.dir.rglob("*"), *(tmp_path / "backup").rglob("*")):
        data = path.read_bytes() if path.is_file() else b""
        assert password not in data and password[::-1] not in data, path

    night.cluster = make_cluster(backup=tmp_path / "backup")
    assert night.cluster.token != first.token
    assert night.submit() == 0
    assert night.text() == "[True, 2000000]"


def test_it_goes_when_its_job_finishes_or_is_abandoned(cluster, tmp_path):
    night = failed_night(cluster, tmp_path / "finished")
    assert bytes_of_calls(cluster) > 2_000_000
    assert night.submit() == 0
    wait_for(lambda: not bytes_of_calls(cluster), "the finished job's calls to go")

    night = failed_night(cluster, tmp_path / "abandoned", "--series=s")
    assert night.submit("--series=s", "--key=next", f"--abandon={night.folder}") == 0
    wait_for(lambda: not bytes_of_calls(cluster), "the abandoned job's calls to go")


def test_another_build_does_not_run_it(monkeypatch):
    monkeypatch.setattr("__main__.__file__", __file__, raising=False)
    data = stored.store(print, "a step")
    monkeypatch.setattr(stored, "_BUILD", "Drumline 9.0.0")
    with pytest.raises(ResumeError, match=r"this is Drumline 9\.0\.0.*--redo program"):
        stored.load(data)


def test_a_finished_run_without_a_name_is_made_again_on_a_rebuilt_cluster(make_cluster, tmp_path):
    first = make_cluster(backup=tmp_path / "backup")
    night = Night(first, tmp_path / "night").write("""
        dl.step(lambda: dl.later(dl.train, add_up, dl.range(4), workers=1), name="fit")
        dl.step(lambda fit: tally(text=fit.values), name="use")
    """)
    assert night.submit(stop_at="after trained", meanwhile="os._exit(9)") == 9
    first.wipe("c0", "n0", "n1", "n2")
    night.cluster = make_cluster(up=False).with_token_of(first).up(nodes=2, backup=tmp_path / "backup")
    assert (night.submit(), night.text()) == (0, "[12.0]")


def test_a_step_fetches_only_its_own_large_values(night):
    night.write("""
        noise = os.urandom(2_000_000)
        Path("noise").write_bytes(noise)

        @dl.step
        def spoil():
            from drumline.runtime.replay.job_log import job_log
            job_log().free(*job_log().find("values"))

        dl.step(tally)
        dl.step(lambda: tally(text=len(noise)), name="use")
    """)
    assert (night.submit(), night.text()) == (1, "x") and "is damaged" in night.output
    night.write(
        "noise = Path('noise').read_bytes()\ndl.step(lambda: Path('copy').write_bytes(noise), name='a')"
    )
    assert night.submit(f"--key={night.folder}/other") == 0
    assert (night.folder / "copy").read_bytes() == (night.folder / "noise").read_bytes()
