"""A series keeps its order on every cluster that is started from its backup."""

import random

import pytest

from drumline.backup.places import Folder
from drumline.backup.series import SeriesFiles
from drumline.control.backup.job_logs import HANDOVER_S
from drumline.errors import Error
from drumline.protocol.call_messages import KeyFinishedError, NoteCall, SeriesStuckError
from drumline.protocol.types import Caller
from tests.backup.test_confirmations import sync
from tests.backup.test_decisions import Backup, Cluster, _distinct_cluster_ids  # noqa: F401
from tests.control.test_series import end, job, placed


def night(cluster, key, **options):
    answer = cluster.submit(key=key, series="nights", **options)
    cluster.work(), cluster.wait(0.1), cluster.work(), cluster.wait(0.1)
    if not answer.done:
        cluster.wait(HANDOVER_S)
    return cluster.answer(answer)


def test_a_new_cluster_first_finishes_the_lost_ones_nights_in_their_order():
    lost = Cluster(backup := Backup())
    night(lost, "1"), night(lost, "2")
    new = Cluster(backup)
    with pytest.raises(SeriesStuckError, match=r"--abandon 1 --abandon 2$"):
        night(new, "3")
    with pytest.raises(SeriesStuckError, match=r"--abandon 1$"):
        night(new, "2")
    first = night(new, "1")
    with pytest.raises(SeriesStuckError, match=r"adding --abandon 2$"):
        night(new, "3")
    second = night(new, "2")
    assert placed(new) == ["1"]
    end(new, first, 0), end(new, second, 0), new.work()
    night(newest := Cluster(backup), "3")
    assert placed(newest) == ["3"]
    assert len([path for path in backup.logs if path.startswith("series/")]) == 1


def test_a_night_that_one_cluster_turned_away_is_not_overtaken_on_the_next():
    night(Cluster(backup := Backup()), "1")
    with pytest.raises(SeriesStuckError):
        night(Cluster(backup), "2")
    end(third := Cluster(backup), night(third, "1"), 0), third.work()
    with pytest.raises(SeriesStuckError, match=r"adding --abandon 2$"):
        night(last := Cluster(backup), "3")
    night(last, "3", abandon=["2"])
    assert placed(last) == ["3"]


def test_a_night_waits_for_another_cluster_to_end_the_one_that_it_abandons():
    night(Cluster(backup := Backup()), "1")
    answer = (new := Cluster(backup)).submit(key="2", series="nights", abandon=["1"])
    for _ in range(int(HANDOVER_S) - 1):
        new.work(), new.wait(1)
    assert not answer.done


def test_a_night_that_a_new_cluster_abandons_ends_everywhere():
    old = Cluster(backup := Backup())
    first = night(old, "1")
    night(new := Cluster(backup), "2", abandon=["1"])
    assert placed(new) == ["2"]
    old.wait(5)
    assert job(old, first).state == "failed"
    for cluster in old, new, Cluster(backup):
        with pytest.raises(Error, match="was abandoned"):
            night(cluster, "1")


def test_a_night_that_another_cluster_has_finished_holds_up_nothing():
    old = Cluster(backup := Backup())
    end(old, night(old, "1"), 1)
    new = Cluster(backup)
    end(new, night(new, "1"), 0), new.work(), old.work()
    night(old, "2")
    assert placed(old) == ["2"]


def test_a_new_token_does_not_hide_an_unfinished_night():
    night(Cluster(backup := Backup()), "1")
    new = Cluster(backup)
    new.token = b"another"
    with pytest.raises(SeriesStuckError):
        night(new, "2")
    night(new, "2", abandon=["1"])
    assert placed(new) == ["2"]


def test_a_new_backup_gets_the_older_nights_first():
    end(old := Cluster(Backup()), night(old, "1"), 1)
    old.backup = Backup()
    with pytest.raises(SeriesStuckError):
        night(old, "2")
    with pytest.raises(SeriesStuckError, match=r"--abandon 1$"):
        night(Cluster(old.backup), "2")


@pytest.mark.parametrize("harm", ["lost", "swapped"])
def test_a_sync_mends_the_order(harm):
    night(old := Cluster(backup := Backup()), "1"), night(old, "2")
    first = min(path for path in backup.logs if path.startswith("series/"))
    data = backup.logs.pop(first)
    if harm == "swapped":
        backup.logs[first.replace("/1-", "/3-")] = data
    sync(old)
    with pytest.raises(SeriesStuckError, match=r"--abandon 1$"):
        night(Cluster(backup), "2")


def test_a_night_that_is_turned_away_is_a_job_and_posts_its_notice():
    end(old := Cluster(Backup()), night(old, "1"), 1)
    for cluster in old, Cluster(old.backup):
        with pytest.raises(SeriesStuckError):
            night(cluster, "2", notify="http://127.0.0.1/")
        assert [post.notice.event for post in cluster.posts] == ["failed"]


@pytest.mark.parametrize("slip", [{"arguments": ["tuesday"]}, {"series": "others"}])
def test_a_refused_submit_writes_nothing(slip):
    end(cluster := Cluster(Backup()), night(cluster, "1"), 1), sync(cluster)
    before = dict(cluster.backup.logs)
    with pytest.raises(Error, match="another program"):
        cluster.answer(cluster.submit(**{"key": "1", "series": "nights"} | slip))
    sync(cluster)
    assert cluster.backup.logs == before


def test_a_night_whose_log_stayed_in_an_earlier_backup_never_begins_anew():
    end(lost := Cluster(Backup()), night(lost, "1"), 1)
    moved = Cluster(lost.backup)
    moved.backup, moved.option = Backup(), "/another"
    moved.restart_controller(), sync(moved)
    for cluster in moved, Cluster(moved.backup):
        with pytest.raises(Error, match="earlier backup"):
            night(cluster, "1")
        with pytest.raises(SeriesStuckError):
            night(cluster, "2")


def test_two_clusters_never_take_one_place(tmp_path):
    class Raced(Folder):
        def write(self, path, data):
            if not self.sizes("series"):
                assert list(SeriesFiles(Folder(self.url), b"k").arrange(*order("b"))) == ["b" * 24]
            super().write(path, data)

    def order(key):
        return "c" * 24, {}, {key * 24: key}, ()

    assert list(SeriesFiles(Raced(str(tmp_path)), b"k").arrange(*order("a")).values()) == ["b", "a"]


def outcome(cluster, key, **options):
    try:
        id = night(cluster, key, **options)
    except KeyFinishedError as error:
        return "finished", error.exit_code
    except Error as error:
        return str(error) if isinstance(error, SeriesStuckError) else "refused"
    found = job(cluster, id)
    return ("finished", found.exit_code) if found.state == "finished" else "runs"


@pytest.mark.parametrize("seed", range(20))
def test_after_any_history_a_rebuilt_cluster_answers_as_the_old_one_would(seed):
    def draw():
        key, options = draws.choice("12345"), {}
        if draws.random() < 0.25:
            options["abandon"] = [draws.choice("12345".replace(key, ""))]
        if draws.random() < 0.1:
            options["arguments"] = ["mistyped"]
        return key, options, draws.choice([0, 1, 1, 3])

    def act(cluster, key, options, code):
        if (result := outcome(cluster, key, **options)) == "runs":
            (ran,) = (each for each in cluster.status().jobs if each.state == "running")
            if code == 3:
                cluster.send(NoteCall(Caller(ran.id, ran.attempt), 0, b"stopped", exit_means="stop"))
            end(cluster, ran.id, code)
        return result

    draws, lasting, rebuilt = random.Random(seed), Cluster(Backup()), Cluster(Backup())
    for _ in range(12):
        step = draw()
        assert act(lasting, *step) == act(rebuilt, *step)
        if draws.random() < 0.2:
            lasting.backup = Backup()
            lasting.work()
        sync(rebuilt)
        rebuilt = Cluster(rebuilt.backup) if draws.random() < 0.6 else rebuilt
