"""A writer is killed or paused at each step of its commit, with a reader and a second writer beside it."""

import errno
import itertools
import os
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

import drumline as dl
from drumline.data.files.listing import Listing
from drumline.data.files.local import LocalStorage
from drumline.data.files.named_partitions import NamedPartitions
from drumline.data.files.written_names import WriteId, tag_in
from drumline.data.write import output_folder, publish, staging, turns
from drumline.data.write.destination import Destination
from drumline.data.write.output_folder import Folder
from drumline.s3.client import S3Client
from drumline.s3.errors import BadKeysError, NotFoundError
from tests.support.fake_s3 import CUT_SHORT
from tests.support.memory_s3 import MemoryS3

STEPS = ["entries", "read", "write", "write_first", "move", "delete", "make_folder", "delete_folder"]
DAYS = {"a0": (0, 1), "b0": (1, 2), "c0": (0, 2), "d0": (3,)}  # The partitions of each write, by its tag.
CURRENT = SimpleNamespace(run=lambda confirmation: confirmation.close())


class Killed(BaseException):
    pass


class Table:
    def __init__(self, name, options):
        self.name, self.options = name, options
        self.folder = Folder(name, options)

    def begin(self, tag, overwrite=True, name=None, named=None):
        publish.prepare(CURRENT, folder := Folder(name or self.name, self.options, named=named), overwrite)
        write = publish.Write(folder, WriteId(tag, 0), overwrite)
        write.begin()
        for day in DAYS[tag]:
            folder.destination.write(f"{write.staging.path}/{day}.staged", b"PAR1")
        return write

    def end(self, write, tag):
        """Whether it succeeded."""
        try:
            write.close([f"day={day}/{day}.staged" for day in DAYS[tag]], None)
            write.commit()
        except (dl.Error, OSError):
            return False
        finally:
            write.clean_up()
        return True

    def write(self, tag):
        try:
            return self.end(self.begin(tag), tag)
        except OSError:  # Its staging folder was removed.
            return False

    def raw(self, below=""):
        """The names that another library would find."""
        return [each.path for each in self.folder.entries() if each.path.startswith(self.folder.path + below)]

    def read(self, below=""):
        return [tag_in(file.path) for file in Listing(self.name + below, True, self.options).files()[0]]

    def losses(self):
        listing = Listing(self.name, True, self.options)
        return listing.losses_at(listing.pin())

    def check_no_mixture_shows(self):
        for below in "/", "/day=1/":
            if not any("unfinished-write" in path for path in self.raw(below)):
                tags = list(map(tag_in, self.raw(below)))
                assert len(set(tags)) <= 1 and len(tags) in ((2,) if below == "/" else (0, 1))


@pytest.fixture(params=["folder", "s3"])
def new_table(request, tmp_path, monkeypatch):
    monkeypatch.setattr(output_folder, "RIVAL_WAIT_S", 0.01)
    monkeypatch.setattr(staging.os, "fsync", lambda fd: None)
    store, numbers = None, itertools.count()
    if request.param == "s3":
        request.getfixturevalue("only_loopback")
        store = MemoryS3(monkeypatch)

    def make():
        name = f"{'s3://bucket' if store else tmp_path}/t{next(numbers)}"
        if store:
            store.objects.clear()
        table = Table(name, store.options() if store else {})
        assert table.write("a0")
        return table

    return make


class Interruption:
    """Stops the thread that runs `work` before one of its steps, for good or until `wake`."""

    def __init__(self, monkeypatch):
        self._thread = None
        for module in staging, publish:  # In turn, so that each number is one step.
            monkeypatch.setattr(module, "for_each", lambda step, *arguments: list(map(step, *arguments)))
        for name in STEPS:
            monkeypatch.setattr(Destination, name, self._counted(getattr(Destination, name)))

    def start(self, work, step):
        """Whether it has that many steps."""
        self._left, self._stopped, self._woken = step, threading.Event(), threading.Event()
        self._is_killed, self.result = False, None

        def run():
            try:
                self.result = work()
            except Killed:
                pass
            finally:
                self._stopped.set()

        self._thread = threading.Thread(target=run)
        self._thread.start()
        self._stopped.wait()
        return self._left < 0

    def wake(self, only_to_die=False):
        self._is_killed = only_to_die
        self._woken.set()
        self._thread.join()

    def _counted(self, perform):
        def counted(*arguments, **keywords):
            if threading.current_thread() is self._thread:
                self._left -= 1
                if self._left == -1:
                    self._stopped.set()
                    self._woken.wait()
                if self._is_killed:
                    raise Killed
            return perform(*arguments, **keywords)

        return counted


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
@pytest.mark.parametrize("is_read", [True, False], ids=["read", "unread"])
def test_a_writer_stops_at_each_step(new_table, monkeypatch, is_killed, is_read):
    writer = Interruption(monkeypatch)
    for step in itertools.count():
        table = new_table()
        write = table.begin("b0")
        if not writer.start(lambda: table.end(write, "b0"), step):  # noqa: B023
            break
        table.check_no_mixture_shows()
        if is_read:
            assert table.read("/day=1") in (["a0"], ["b0"])
            assert table.read("/*/*.parquet") in (["a0"] * 2, ["b0"] * 2)
        assert table.write("c0")
        writer.wake(only_to_die=is_killed)
        assert list(map(tag_in, table.raw())) == ["c0"] * 2
    assert step > 20 and writer.result
    assert table.read() == ["b0"] * 2 and not table.folder.stagings()


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_a_writer_of_named_partitions_stops_at_each_step(new_table, monkeypatch, is_killed):
    writer, named = Interruption(monkeypatch), NamedPartitions.listed("write_parquet", {"day": [1, 2]})
    for step in itertools.count():
        table = new_table()
        write = table.begin("b0", named=named)
        if not writer.start(lambda: table.end(write, "b0"), step):  # noqa: B023
            break
        assert table.read() in (["a0", "a0"], ["a0", "b0", "b0"]) and not table.losses()
        assert table.write("c0")
        writer.wake(only_to_die=is_killed)
        assert list(map(tag_in, table.raw())) == ["c0"] * 2 and not table.losses()
    assert step > 20 and table.read() == ["a0", "b0", "b0"] and not table.losses()


def begin_days(table, tag):
    return table.begin(tag, named=NamedPartitions.listed("write_parquet", {"day": DAYS[tag]}))


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_a_writer_of_other_partitions_commits_wherever_the_first_stops(new_table, monkeypatch, is_killed):
    writer = Interruption(monkeypatch)
    for step in itertools.count():
        table = new_table()
        first, second = begin_days(table, "b0"), begin_days(table, "d0")
        was_stopped = writer.start(lambda: table.end(first, "b0"), step)  # noqa: B023
        has_won = table.end(second, "d0")
        writer.wake(only_to_die=is_killed)
        assert has_won and not table.losses()
        with_first, without = ["a0", "b0", "b0", "d0"], ["a0", "a0", "d0"]
        assert (
            table.read() in {True: [with_first], False: [without], None: [with_first, without]}[writer.result]
        )
        if not was_stopped:
            break
    assert step > 20 and writer.result


def test_only_a_write_of_the_same_partition_or_a_far_later_one_stops_a_named_write(new_table, monkeypatch):
    table = new_table()
    first, second = begin_days(table, "b0"), begin_days(table, "d0")
    assert table.end(begin_days(table, "c0"), "c0") and not table.end(first, "b0")
    assert [each.path for each in table.folder.stagings()] == [second.staging.path]
    monkeypatch.setattr(turns, "_LONGEST_WRITE_S", 0)
    assert table.end(begin_days(table, "b0"), "b0") and not table.folder.stagings()


def test_a_file_that_came_to_a_named_partition_during_the_write_is_not_deleted(new_table):
    write = begin_days(table := new_table(), "b0")
    table.folder.destination.write(f"{table.folder.path}/day=1/batch-c0.parquet", b"PAR1")
    assert not table.end(write, "b0")
    assert sorted(table.read()) == ["a0", "a0", "c0"]


def test_of_two_writers_that_overlap_exactly_one_commits(new_table, monkeypatch):
    writer = Interruption(monkeypatch)
    for step in itertools.count():
        table = new_table()
        publish.prepare(CURRENT, folder := Folder(table.name, table.options))
        first, second = table.begin("b0"), publish.Write(folder, WriteId("c0", 0), True)
        second.begin()  # It looked before the first had begun.
        for day in DAYS["c0"]:
            folder.destination.write(f"{second.staging.path}/{day}.staged", b"PAR1")
        was_stopped = writer.start(lambda: table.end(first, "b0"), step)  # noqa: B023
        has_won = table.end(second, "c0")
        writer.wake()
        assert has_won != writer.result
        assert list(map(tag_in, table.raw())) == ["c0" if has_won else "b0"] * 2
        if not was_stopped:
            break


def test_one_that_completes_a_dead_writers_commit_stops_at_each_step(new_table, monkeypatch):
    helper = Interruption(monkeypatch)
    for step in itertools.count():
        table = new_table()
        write = killed_after(4, table, monkeypatch)
        was_stopped = helper.start(write.staging.settle, step)
        table.check_no_mixture_shows()
        assert table.write("c0")
        helper.wake()
        assert list(map(tag_in, table.raw())) == ["c0"] * 2
        if not was_stopped:
            break


def test_a_write_to_a_partition_and_one_to_its_table_exclude_each_other(new_table, monkeypatch):
    writer = Interruption(monkeypatch)
    for step in itertools.count():
        table = new_table()
        whole, part = table.begin("b0"), table.begin("c0", name=f"{table.name}/day=1")
        was_stopped = writer.start(lambda: table.end(whole, "b0"), step)  # noqa: B023
        has_won = table.end(part, "c0")
        writer.wake()
        assert has_won != writer.result
        assert set(table.read("/day=1")) == {"c0" if has_won else "b0"}
        if not was_stopped:
            break


def test_a_write_whose_staged_file_is_gone_changes_nothing(new_table):
    write = (table := new_table()).begin("b0")
    table.folder.destination.delete(f"{write.staging.path}/1.staged")
    assert not table.end(write, "b0")
    assert list(map(tag_in, table.raw())) == ["a0"] * 2


def test_a_file_that_came_during_the_write_is_not_deleted(new_table):
    write = (table := new_table()).begin("b0")
    table.folder.destination.write(f"{table.folder.path}/day=0/batch-c0.parquet", b"PAR1")
    assert not table.end(write, "b0")
    assert sorted(table.read()) == ["a0", "a0", "c0"]


def test_overwrite_refuses_parquet_files_that_it_would_leave(new_table):
    table = new_table()
    for name, data in ("notes.txt", b"notes"), ("empty", b""), ("_metadata", b"PAR1"):
        table.folder.destination.write(f"{table.folder.path}/{name}", data)
    assert table.write("b0")
    table.folder.destination.write(f"{table.folder.path}/000000_0", b"PAR1")
    with pytest.raises(dl.PlanError, match="000000_0 is a Parquet file"):
        table.write("c0")


def test_a_listing_that_a_commit_overtakes_is_made_again(tmp_path, monkeypatch):
    table, list_folder = Table(str(tmp_path), {}), LocalStorage.list
    write, pending = table.begin("a0"), [True]
    for day in DAYS["a0"]:
        (tmp_path / f"day={day}").mkdir()

    def commit_after_one_partition(storage, folder, is_tree_wanted):
        found = list_folder(storage, folder, is_tree_wanted)
        if "day=" in folder and pending:
            assert pending.pop() and table.end(write, "a0")
        return found

    monkeypatch.setattr(LocalStorage, "list", commit_after_one_partition)
    assert table.read() == ["a0"] * 2


def test_overwrite_follows_no_link(tmp_path):
    (tmp_path / "archive").mkdir()
    (kept := tmp_path / "archive/old.parquet").touch()
    table = Table(str(tmp_path / "out"), {})
    assert table.write("a0")
    (tmp_path / "out/_source").symlink_to(kept.parent)
    (tmp_path / "out/linked.parquet").symlink_to(kept)
    assert table.write("b0") and table.read() == ["b0"] * 2
    (tmp_path / "out/day=7").symlink_to(kept.parent)
    with pytest.raises(dl.PlanError, match="day=7 is a link"):
        table.write("c0")
    assert kept.exists()


def test_a_path_means_what_it_means_to_the_kernel(tmp_path):
    (tmp_path / "far/away").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "far/away")
    table = Table(f"{tmp_path}/link/../out", {})
    assert table.write("a0")
    assert table.read() == ["a0"] * 2 and (tmp_path / "far/out").is_dir()
    with pytest.raises(dl.PlanError, match="neither a path"):
        Folder("", {})


def test_a_full_disk_leaves_the_old_table(tmp_path, monkeypatch):
    table = Table(str(tmp_path), {})
    assert table.write("a0")
    write, mkdir = table.begin("b0"), Path.mkdir

    def no_room_for_partitions(path, *arguments, **keywords):
        if path.name.startswith("day="):
            raise OSError(28, "No space left on device")
        mkdir(path, *arguments, **keywords)

    monkeypatch.setattr(Path, "mkdir", no_room_for_partitions)
    assert not table.end(write, "b0")
    assert list(map(tag_in, table.raw())) == ["a0"] * 2


@pytest.mark.parametrize("below", ["", "/day=0", "/*/*.parquet"])
def test_a_folder_that_0_4_0_left_half_written_is_refused_until_it_is_written_again(tmp_path, below):
    (tmp_path / "day=0").mkdir()
    (tmp_path / ".drumline-staging-0123abcd-0").mkdir()
    for name in "unfinished-write-0-0123abcd.parquet", "day=0/part-00000-0-0123abcd.parquet":
        (tmp_path / name).write_text("x")
    (tmp_path / ".drumline-staging-0123abcd-0/1.staged").write_text("x")
    with pytest.raises(dl.InputError, match=r"unfinished-write.*overwrite=True"):
        (table := Table(str(tmp_path), {})).read(below)
    assert table.write("a0") and table.read() == ["a0"] * 2 and not table.folder.stagings()


def test_a_commit_of_format_1_is_completed(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats/commit-1.tar.gz", tmp_path)
    table = Table(str(tmp_path / "table"), {})
    assert table.read() == ["b0"] * 2 and not table.folder.stagings()


def test_a_whole_commit_over_http_leaves_what_one_in_memory_does(s3_store, monkeypatch):
    def commit_twice(store):
        table = Table("s3://bucket/t", store.options())
        assert table.write("a0")
        killed_after(5, table, monkeypatch)
        assert table.read() == ["b0"] * 2 and table.write("c0")
        assert list(map(tag_in, table.raw())) == ["c0"] * 2 and not table.folder.stagings()
        return sorted(store.objects)

    assert commit_twice(s3_store) == commit_twice(MemoryS3(monkeypatch))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uploads are begun and filled in the commit")
def test_a_table_is_shut_for_one_request_of_each_upload(s3_store):
    def note(request):
        if any("unfinished-write" in key for key in list(s3_store.objects)):
            while_shut.append(request.action)

    while_shut, s3_store.refuse = [], note
    Table("s3://bucket/t", s3_store.options()).write("a0")
    assert [each for each in while_shut if each in ("BEGIN", "FILL", "COMPLETE")] == ["COMPLETE"] * 2


@pytest.mark.parametrize("code", ["", "NoSuchKey", "NoSuchBucket"])
def test_a_listing_that_gets_404_is_never_taken_for_empty(s3_store, code):
    table = Table("s3://bucket/t", s3_store.options(max_retries=0))
    assert table.write("a0")
    s3_store.refuse = lambda request: (404, code) if request[:2] == ("LIST", "t/day=1/") else None
    with pytest.raises(dl.InputError, match="ListObjectsV2"):
        table.read("/day=*/*.parquet")
    s3_store.refuse = lambda request: (404, code) if request[:2] == ("LIST", "t/") else None
    with pytest.raises(dl.Error, match="ListObjectsV2"):
        table.begin("b0")


def test_a_reply_with_status_200_and_no_body_is_no_success(s3_store):
    table, cut = Table("s3://bucket/t", s3_store.options()), set()

    def cut_every_other(request):
        is_chosen = request.action == "LIST" or (request.action == "PUT" and "part-" in request.key)
        cut.symmetric_difference_update({request[:2]})
        return CUT_SHORT if is_chosen and request[:2] in cut else None

    s3_store.refuse = cut_every_other
    assert table.write("a0") and table.write("b0")
    assert table.read() == ["b0"] * 2


def killed_after(moves, table, monkeypatch):
    """Leaves b0 with so many of its four markers and two files moved in. It commits after the markers."""
    write, move, turns = table.begin("b0"), Destination.move, itertools.count()

    def move_or_die(*arguments):
        if next(turns) >= moves:
            raise Killed
        move(*arguments)

    write.close([f"day={day}/{day}.staged" for day in DAYS["b0"]], None)
    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(Destination, "move", move_or_die)
        write.commit()
    return write


@pytest.mark.parametrize("below", ["", "/day=1", "/*/*.parquet"])
def test_a_write_that_has_committed_shows_before_its_first_file(new_table, monkeypatch, below):
    killed_after(4, table := new_table(), monkeypatch)
    assert set(table.read(below)) == {"b0"}


def test_a_dead_write_does_not_go_on_in_a_table_that_was_restored(new_table, monkeypatch):
    backup = (table := new_table()).raw()
    killed_after(5, table, monkeypatch)
    for path in set(table.raw()).difference(backup):
        table.folder.destination.delete(path)
    assert table.read() == ["a0"] * 2 and table.raw() == backup


def test_a_dead_write_deletes_no_newer_file_of_an_old_name(new_table, monkeypatch):
    files = (table := new_table()).folder.destination
    files.write(path := f"{table.folder.path}/data.parquet", b"old")
    killed_after(5, table, monkeypatch)
    files.write(path, b"repaired")
    with pytest.raises(dl.InputError, match="unfinished-write"):
        table.read()
    assert files.read(path) == b"repaired"


def test_a_partition_is_not_written_under_a_commit_that_it_cannot_see(s3_store, monkeypatch):
    table = Table("s3://bucket/t", s3_store.options())
    assert table.write("a0")
    killed_after(4, table, monkeypatch)
    s3_store.refuse = lambda request: None if request.key.startswith("t/day=1/") else (403, "AccessDenied")
    with pytest.raises(dl.Error, match="unfinished-write"):
        table.begin("c0", name="s3://bucket/t/day=1")


def test_a_side_file_that_comes_during_the_write_does_no_harm(new_table):
    write = (table := new_table()).begin("b0")
    table.folder.destination.write(f"{table.folder.path}/rejects.txt", b"3 rows")
    assert table.end(write, "b0")


def test_a_copy_of_a_half_committed_table_is_not_read_as_a_mixture(tmp_path, monkeypatch):
    table = Table(str(tmp_path / "table"), {})
    assert table.write("a0")
    (tmp_path / "table/data.parquet").write_text("old")
    os.utime(tmp_path / "table/data.parquet", (1000, 1000))
    write = table.begin("b0")
    write.close([f"day={day}/{day}.staged" for day in DAYS["b0"]], None)
    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(Destination, "delete", lambda *_: (_ for _ in ()).throw(Killed))
        write.commit()
    shutil.copytree(tmp_path / "table", tmp_path / "copy", copy_function=shutil.copy)
    with pytest.raises(dl.InputError, match="unfinished-write"):
        Table(str(tmp_path / "copy"), {}).read()
    assert table.read() == ["b0"] * 2


def test_other_libraries_never_show_other_rows_than_drumline(new_table, monkeypatch):
    writer = Interruption(monkeypatch)
    for step in itertools.count():
        write = (table := new_table()).begin("b0")
        if not writer.start(lambda: table.end(write, "b0"), step):  # noqa: B023
            break
        shown = {below: table.raw(below) for below in ("/", "/day=1/")}
        for below, paths in shown.items():
            rows = table.read(below)
            assert any("unfinished-write" in path for path in paths) or list(map(tag_in, paths)) == rows
        writer.wake()
        assert writer.result


@pytest.mark.parametrize("markers", [0, 1, 3])
def test_a_write_that_died_among_its_markers_has_not_happened(new_table, monkeypatch, markers):
    killed_after(markers, table := new_table(), monkeypatch)
    assert table.read() == ["a0"] * 2
    publish.prepare(CURRENT, table.folder)
    assert list(map(tag_in, table.raw())) == ["a0"] * 2


def test_a_mixture_that_was_copied_without_its_verdict_stays_shut(tmp_path, monkeypatch):
    table = Table(str(tmp_path), {})
    assert table.write("a0")
    shutil.rmtree(killed_after(5, table, monkeypatch).staging.path + "/verdict")
    for _ in range(2):
        with pytest.raises(dl.InputError, match="unfinished-write"):
            table.read()
        publish.prepare(CURRENT, table.folder)


def test_a_dead_writes_files_are_removed_from_a_full_disk(tmp_path, monkeypatch):
    table = Table(str(tmp_path), {})
    staged = Path(table.begin("b0").staging.path)

    def if_there_is_room(step):
        def checked(*arguments):
            if staged.exists():
                raise OSError(errno.ENOSPC, "No space left on device")
            return step(*arguments)

        return checked

    monkeypatch.setattr(Destination, "write", if_there_is_room(Destination.write))
    monkeypatch.setattr(os, "mkdir", if_there_is_room(os.mkdir))
    assert table.write("c0")


def test_a_writer_that_wakes_is_never_told_that_a_write_which_was_made_was_not(new_table, monkeypatch):
    writer, told = Interruption(monkeypatch), set()

    def commit():
        try:
            write.commit()
        except (dl.Error, OSError) as error:
            return "rows are not in" in str(error) or "Nothing was written" in str(error)

    for step in itertools.count():
        write = (table := new_table()).begin("b0")
        write.close([f"day={day}/{day}.staged" for day in DAYS["b0"]], None)
        if not writer.start(commit, step):
            break
        was_made = table.read() == ["b0"] * 2
        assert table.write("c0")
        writer.wake()
        told.add((was_made, bool(writer.result)))
    assert (True, True) not in told and {(True, False), (False, True)} <= told


def test_a_writer_that_wakes_after_a_later_write_knows_that_its_own_was_made(tmp_path, monkeypatch):
    table, decide = Table(str(tmp_path), {}), staging.Staging._decide
    assert table.write("a0")
    write = table.begin("b0")
    write.close([f"day={day}/{day}.staged" for day in DAYS["b0"]], None)

    def others_go_on(*arguments):
        verdict = decide(*arguments)
        monkeypatch.undo()
        assert table.read() == ["b0"] * 2 and table.write("c0")
        return verdict

    monkeypatch.setattr(staging.Staging, "_decide", others_go_on)
    write.commit()


@pytest.mark.parametrize("below", ["", "/day=1", "/*/*.parquet"])
def test_a_reader_completes_a_tables_first_write(new_table, monkeypatch, below):
    killed_after(4, table := Table((other := new_table()).name + "-new", other.options), monkeypatch)
    assert set(table.read(below)) == {"b0"}


def test_a_reader_may_help_a_writer_whose_grant_hides_missing_keys(s3_store, monkeypatch):
    table, copy = Table("s3://bucket/t", s3_store.options()), S3Client.copy
    assert table.write("a0")
    monkeypatch.setattr(staging, "for_each", lambda step, *arguments: list(map(step, *arguments)))

    def forbidding(request):
        def send(*arguments):
            try:
                return request(*arguments)
            except NotFoundError:
                raise BadKeysError("AccessDenied") from None

        return send

    def copy_late(*arguments):
        if "/part-" not in arguments[-1]:
            return copy(*arguments)
        monkeypatch.setattr(S3Client, "copy", forbidding(copy))
        assert table.read() == ["b0"] * 2
        S3Client.copy(*arguments)

    monkeypatch.setattr(S3Client, "copy", copy_late)
    monkeypatch.setattr(S3Client, "read", forbidding(S3Client.read))
    assert table.write("b0")
    assert table.folder.destination.read(f"{table.folder.path}/missing") is None


def test_a_write_that_begins_spares_one_that_is_about_to_commit_other_partitions(new_table):
    first = begin_days(table := new_table(), "b0")
    first.close([f"day={day}/{day}.staged" for day in DAYS["b0"]], None)
    second = begin_days(table, "d0")
    first.commit()
    first.clean_up()
    assert table.end(second, "d0") and table.read() == ["a0", "b0", "b0", "d0"]


def test_a_store_may_answer_a_copy_of_a_file_that_has_gone_with_400(s3_store):
    s3_store.refuse = lambda request: (
        (400, "InvalidArgument")
        if request.action in ("PUT", "FILL") and ".upload-" not in request.key
        else None
    )
    files = Folder("s3://b/t", s3_store.options()).destination
    for target in "b/t/marker", f"b/t/{WriteId('a0', 0).part(0, 1, 1)}":
        files.move("b/t/staged/gone", target)
        s3_store.objects["t/staged/here"] = b"x"
        with pytest.raises(OSError, match="InvalidArgument"):
            files.move("b/t/staged/here", target)
    assert not s3_store.uploads
