"""A series keeps its order on every cluster that is started from its backup."""

import pytest

from drumline.control.backup.job_logs import HANDOVER_S
from drumline.errors import Error
from drumline.protocol.call_messages import SeriesStuckError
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
