"""Commits by, and beside, users whose rights are missing or expire."""

import threading

import pytest

import drumline as dl
from drumline.data.write.destination import Destination
from tests.data.test_commits import Table

pytestmark = pytest.mark.usefixtures("only_loopback")
DENIED = 403, "AccessDenied"


@pytest.fixture
def table(s3_store):
    table = Table("s3://b/t", s3_store.options())
    assert table.write("a0")
    return table


@pytest.mark.parametrize("last, is_made", [("/closing", False), ("/plan.json", True)])
def test_a_failed_write_says_if_it_may_have_been_made(connected, s3_store, table, last, is_made):
    def expire(_):
        return (400, "ExpiredToken") if any(key.endswith(last) for key in list(s3_store.objects)) else None

    s3_store.refuse = expire
    with pytest.raises(dl.Error, match="ExpiredToken") as failure:
        dl.range(1).write_parquet(table.name, overwrite=True, storage_options=table.options)
    s3_store.refuse = lambda _: None
    assert ("may have been made" in str(failure.value)) == is_made == ("a0" not in table.read())


@pytest.mark.parametrize("earlier", [[], [(500, "InternalError")]])
def test_a_refused_verdict_leaves_doubt_only_after_an_unclear_try(s3_store, table, earlier):
    write, answers = table.begin("b0"), iter(earlier)
    write.close(["day=1/1.staged"], None)
    s3_store.refuse = lambda request: next(answers, DENIED) if request.key.endswith("plan.json") else None
    with pytest.raises(OSError, match="AccessDenied") as failure:
        write.commit()
    assert ("may have been made" in str(failure.value)) == bool(earlier)


def test_a_user_who_may_not_delete_is_refused_before_the_table_changes(s3_store, table):
    before = table.raw()
    s3_store.refuse = lambda request: DENIED if request.action == "DELETE" else None
    assert not table.write("b0")
    assert table.raw() == before


def test_a_user_who_may_only_read_waits_for_a_commit_under_way(s3_store, table, monkeypatch):
    is_copying, was_denied, move = threading.Event(), threading.Event(), Destination.move

    def held_move(files, source, target):
        if files is table_of_writer and "/part-" in target:
            is_copying.set()
            assert was_denied.wait(60)
        move(files, source, target)

    def refuse(request):
        if request.signer == "reader" and request.action in ("PUT", "DELETE"):
            was_denied.set()
            return DENIED

    write, s3_store.refuse = table.begin("b0"), refuse
    table_of_writer = write.staging.files
    monkeypatch.setattr(Destination, "move", held_move)
    (writer := threading.Thread(target=table.end, args=[write, "b0"])).start()
    try:
        assert is_copying.wait(60)
        assert Table(table.name, s3_store.options(aws_access_key_id="reader")).read() == ["b0", "b0"]
    finally:
        writer.join()
