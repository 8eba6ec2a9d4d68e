"""A backup of 0.7.0 is sealed by a step that survives a kill, and its recovery key alone then opens it.

Both fixtures are of a cluster that ran PROGRAM under TOKEN, and was lost during the run "half".
Release 0.7.0 wrote the first, and the second is that one after `backup upgrade`.
"""

import contextlib
import itertools
import shutil
import tarfile
import threading
from functools import partial
from pathlib import Path

import pytest

from drumline.backup import upgrade as upgrading
from drumline.backup.job_logs import LogFiles
from drumline.backup.layout import CLAIM, Backup
from drumline.backup.places import Folder
from drumline.backup.seal import Seal, recovery_key
from drumline.errors import DataLostError, Error
from drumline.launch.folder import ClusterFolder
from drumline.protocol.job_log_messages import TakeKey, WriteLog, log_secret
from drumline.system.encryption import unseal
from tests.formats.kept import on_kept_processor

TOKEN = b"made-up-token-of-release-0.7.0"
upgrade = partial(upgrading.upgrade, is_plain=True)
PLAIN, SEALED = "backup-1-0.7.0.tar.gz", "backup-2.tar.gz"
PROGRAM = """
import os, sys, time
import numpy as np
import drumline as dl

def fit(gang):
    total, trail = np.zeros(1), ""
    gang.track(total=total, mark=np.full(64, 77, np.uint8))
    for epoch in gang.epochs(2):
        for batch in epoch.batches(5):
            total[:] = total / 2 + gang.all_reduce(np.array([float(batch["id"].sum())]))
            trail += str(int(total[0]) % 10)
            gang.report(total=total[0])
            time.sleep(1000 * (gang.step == 9 and "HANG" in os.environ))
    return total[0], trail

name, *resume = sys.argv[1:]
result = dl.train(fit, dl.range(100), workers=2, name=name, resume=bool(resume), checkpoint_every=8)
print(*result.values[0], result.steps, len(result.metrics))
"""
CLEAN = "870.5537872314453 42850746251321748670 20 20\n"  # As 0.7.0 printed it.


def unpacked(name, folder):
    with tarfile.open(Path(__file__).with_name(name)) as archive:
        archive.extractall(folder, filter="data")
    return folder / "backup"


def contents(folder, token=TOKEN):
    backup = Backup(Folder(str(folder)), [token])
    listing = backup.checked_listing()
    stored = {copy.folder: backup.description(copy.folder) for copy in listing.copies if copy.is_whole}
    data = {name: b"".join(backup.checked_chunks(name, each)) for name, each in stored.items()}
    return listing.id, listing.claims, stored, data


def files_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_half_finished_run_resumes_with_its_bits_and_the_recovery_key_alone(make_cluster, tmp_path):
    folder, old, new = unpacked(PLAIN, tmp_path), make_cluster(up=False), make_cluster(up=False)
    assert "the cluster's token is needed" in old.cli("backup", "upgrade", folder, check=False).stderr
    old.with_token(TOKEN)
    options = "--nodes=2", "--slots=2", f"--backup={folder}"
    assert "backup upgrade" in old.cli("up", *options, check=False).stderr
    old.cli("down", check=False)
    key = old.begin_backup(folder, "upgrade", "--from-0.7")

    assert "backup unlock" in new.cli("up", *options, check=False).stderr
    new.cli("down", check=False)
    wrong = new.cli(
        "backup", "unlock", folder, env={"DRUMLINE_RECOVERY_KEY": f"recovery-{0:064}"}, check=False
    )
    assert "no backup that this recovery key opens" in wrong.stderr
    new.cli("backup", "unlock", folder, env={"DRUMLINE_RECOVERY_KEY": key})
    on_kept_processor(new).cli("up", *options)
    resumed = new.run(new.write(PROGRAM, "program.py"), "half", "resume")
    assert resumed.stdout == CLEAN and "from step 8, which is from the backup" in resumed.stderr
    new.down()

    third = make_cluster(nodes=2, slots=2, backup=folder)  # The run is now under a token that nobody kept.
    assert new.token.encode() in (third.dir / "old-tokens").read_bytes().split()
    assert third.run(third.write(PROGRAM, "program.py"), "half", "resume").stdout == CLEAN


class KilledError(Exception):
    pass


class Dying(Folder):
    """It is killed in its change number `last`, before that file has its name."""

    def __init__(self, folder, last):
        super().__init__(str(folder))
        self._left = itertools.count(last, -1)

    def write(self, path, data):
        if not next(self._left):
            (draft := Path(self.url, f"{path}.new")).parent.mkdir(exist_ok=True)
            draft.write_bytes(data[:5])
            raise KilledError
        super().write(path, data)

    def delete(self, path):
        if not next(self._left):
            raise KilledError
        super().delete(path)


@pytest.mark.parametrize("second", [TOKEN, recovery_key(TOKEN)], ids=["token", "recovery key"])
def test_an_upgrade_goes_on_after_a_kill_at_any_point(tmp_path, second):
    expected = contents(unpacked(SEALED, tmp_path / "sealed"))
    assert sorted(each.run.name for each in expected[2].values()) == ["half", "whole"]
    for last in itertools.count():
        folder, shown = unpacked(PLAIN, tmp_path / str(last)), []
        try:
            upgrade(Dying(folder, last), [TOKEN], shown.append)
            break
        except KilledError:
            assert shown == [recovery_key(TOKEN)]
        with pytest.raises(Error, match="backup upgrade"):
            contents(folder)
        upgrade(Folder(str(folder)), [second], shown.append)
        assert contents(folder, shown[0]) == expected and shown[0] == shown[1]
    assert last > 6 and contents(folder) == expected


def test_nothing_is_sealed_if_the_key_cannot_be_shown(tmp_path):
    def fail(key):
        raise BrokenPipeError

    before = files_in(folder := unpacked(PLAIN, tmp_path))
    with pytest.raises(BrokenPipeError):
        upgrade(Folder(str(folder)), [TOKEN], fail)
    with pytest.raises(BrokenPipeError):
        Backup(Folder(str(tmp_path / "new")), [TOKEN]).create(fail)
    assert files_in(tmp_path) == before | {folder / "upgrade.lock": b""}


def test_a_sealed_backup_shows_no_name_state_or_token(tmp_path):
    def shown(folder):
        data = b"".join(files_in(folder).values())
        return [each for each in (b'"half"', bytes([77]) * 64, TOKEN) if each in data]

    folder = unpacked(PLAIN, tmp_path)
    assert len(shown(folder)) == 2
    upgrade(Folder(str(folder)), [TOKEN], print)
    assert not shown(folder)


@pytest.mark.parametrize("name", ["pack-0", "run-*"])
@pytest.mark.parametrize("source", ["plain", "another run's"])
def test_a_file_from_elsewhere_is_refused_and_no_later_upgrade_seals_it(tmp_path, name, source):
    folder = unpacked(SEALED, tmp_path)
    target = next(folder.glob(f"runs/r1.*/{name}"))
    if source == "plain":
        shutil.copy(unpacked(PLAIN, tmp_path / "plain") / target.relative_to(folder), target)
    else:
        shutil.copy(next(folder.glob(f"runs/r2.*/{name}")), target)
    upgrade(Folder(str(folder)), [TOKEN], print)
    (backup := Backup(Folder(str(folder)), [TOKEN])).checked_listing()
    with pytest.raises(DataLostError, match="does not match its seal"):
        next(backup.checked_chunks(target.parent.name, backup.description(target.parent.name)))


def test_the_recovery_key_needs_no_other_file_and_the_owner_puts_the_token_back(tmp_path):
    expected = contents(folder := unpacked(SEALED, tmp_path))
    shutil.rmtree(folder / "seal")
    assert contents(folder, recovery_key(TOKEN)) == expected == contents(folder)
    (backup := Backup(Folder(str(folder)), [recovery_key(TOKEN)])).listing()
    assert backup.seal.kept_tokens() == [TOKEN]


def test_a_backup_that_has_lost_its_tokens_is_not_sealed_again_under_another(tmp_path):
    expected = contents(folder := unpacked(SEALED, tmp_path))
    shutil.rmtree(folder / "seal")
    with pytest.raises(Error, match="backup unlock"):
        contents(folder, b"another")
    with pytest.raises(Error, match="backup unlock"):
        upgrade(Folder(str(folder)), [b"another"], print)
    assert contents(folder, recovery_key(TOKEN)) == expected


def test_init_begins_no_second_key_beside_what_a_killed_one_left(tmp_path):
    with pytest.raises(KilledError):
        Backup(Dying(tmp_path, 1), [TOKEN]).create(print)
    with pytest.raises(Error, match="another token"):
        Backup(Folder(str(tmp_path)), [b"another", TOKEN]).create(print)
    Backup(Folder(str(tmp_path)), [b"another", recovery_key(TOKEN)]).create((shown := []).append)
    assert shown == [recovery_key(TOKEN)]


def test_release_0_7_0_refuses_a_sealed_backup_that_no_cluster_has_claimed(tmp_path):
    """It goes by the endings in `clusters/`, and would otherwise write copies that nothing opens."""
    Backup(Folder(str(new := tmp_path / "new")), [TOKEN]).create(print)
    shutil.rmtree((old := unpacked(PLAIN, tmp_path)) / "clusters")
    upgrade(Folder(str(old)), [TOKEN], print)
    for folder in new, old:
        assert [CLAIM.fullmatch(path.name)[3] for path in folder.glob("clusters/*")] == ["2"]
        assert contents(folder)[1] == []


def test_an_upgrade_waits_for_another_in_the_same_folder(tmp_path):
    def start_second(key):
        second.start()
        second.join(0.5)
        assert second.is_alive()

    folder, shown = unpacked(PLAIN, tmp_path), []
    second = threading.Thread(target=upgrade, args=[Folder(str(folder)), [TOKEN], shown.append])
    upgrade(Folder(str(folder)), [TOKEN], start_second)
    second.join()
    assert shown == [recovery_key(TOKEN)]
    assert contents(folder) == contents(unpacked(SEALED, tmp_path / "sealed"))


class Overtaken:
    """A place without locks, where another upgrade runs just after this one has read a pack."""

    def __init__(self, folder, overtakes=True):
        self._folder, self._overtakes = Folder(str(folder)), overtakes

    def __getattr__(self, name):
        return getattr(self._folder, name)

    def read(self, path):
        data = self._folder.read(path)
        if "pack-" in path and self._overtakes:
            self._overtakes = False
            upgrade(Overtaken(self.url, overtakes=False), [TOKEN], print)
        return data


def test_two_upgrades_at_once_seal_nothing_twice(tmp_path):
    upgrade(Overtaken(folder := unpacked(PLAIN, tmp_path)), [TOKEN], print)
    assert contents(folder) == contents(unpacked(SEALED, tmp_path / "sealed"))


def test_a_leaked_old_token_does_not_get_the_new_one_from_a_new_backup(tmp_path):
    place, tokens = Folder(str(tmp_path)), [b"new", b"leaked"]
    Backup(place, tokens).create(print)
    shutil.rmtree(tmp_path / "seal")
    (planted := Seal(place, [b"leaked"])).key = recovery_key(b"leaked")
    planted.keep_tokens()
    with contextlib.suppress(Error):
        (backup := Backup(place, tokens)).checked_listing()
        backup.seal.keep_tokens()
    assert b"new" not in planted.kept_tokens()


def log_of(folder, key):
    (backup := Backup(place := Folder(str(folder)), [key])).listing()
    found = LogFiles(place, key).carry_out(TakeKey(backup.id(), "new", "a" * 24, "c" * 24))
    return found.problem or found.records


def with_a_log(folder, key):
    logs, order = LogFiles(Folder(str(folder)), key), (contents(folder)[0], "old", "a" * 24, "c" * 24)
    logs.carry_out(TakeKey(*order))
    logs.carry_out(WriteLog(*order, 1, 0, "", {}, {"step": b"begun"}))
    return folder


def test_a_new_token_gives_the_backup_a_new_key_though_the_upgrade_is_killed_at_any_point(tmp_path):
    expected, tokens, key = contents(unpacked(SEALED, tmp_path)), [b"new", TOKEN], recovery_key(b"new")
    for last in itertools.count():
        folder, shown = with_a_log(unpacked(SEALED, tmp_path / str(last)), recovery_key(TOKEN)), []
        with contextlib.suppress(KilledError):
            upgrade(Dying(folder, last), tokens, shown.append)
            break
        with pytest.raises(Error, match="backup upgrade"):
            Backup(Folder(str(folder)), tokens).checked_listing()
        upgrade(Folder(str(folder)), tokens, shown.append)
        assert (contents(folder, key), log_of(folder, key)) == (expected, {"step": b"begun"})
    assert last > 9 and shown == [key]
    (backup := Backup(Folder(str(folder)), [key])).listing()
    assert sorted(backup.seal.kept_tokens()) == sorted(tokens)
    for path, data in files_in(folder).items():
        old_keys = recovery_key(TOKEN), log_secret(recovery_key(TOKEN))
        assert unseal(data.ljust(32), old_keys, str(path.relative_to(folder))) is None


def test_an_upgrade_that_was_killed_goes_on_under_a_new_token(tmp_path):
    with pytest.raises(KilledError):
        upgrade(Dying(folder := unpacked(PLAIN, tmp_path), 5), [TOKEN], print)
    upgrade(Folder(str(folder)), [b"new", TOKEN], print)
    assert contents(folder, b"new") == contents(unpacked(SEALED, tmp_path / "sealed"))


def test_a_change_of_token_puts_an_unlocked_key_out_of_use_until_the_upgrade(tmp_path):
    expected, home = contents(folder := unpacked(SEALED, tmp_path)), ClusterFolder(tmp_path)
    home.ensure_token(), home.keep_old_tokens([recovery_key(TOKEN)]), home.replace_token("")
    tokens = [home.read_token().encode(), *home.old_tokens()]
    with pytest.raises(Error, match="backup upgrade"):
        Backup(Folder(str(folder)), tokens).checked_listing()
    upgrade(Folder(str(folder)), tokens, print)
    assert contents(folder, tokens[0]) == expected


def test_a_log_under_an_old_token_is_not_believed_and_no_later_upgrade_seals_it(tmp_path):
    upgrade(Folder(str(folder := unpacked(SEALED, tmp_path))), [b"new", TOKEN], print)
    for leaked in TOKEN, recovery_key(TOKEN):
        shutil.rmtree(folder / "jobs", ignore_errors=True)
        shutil.copytree(
            with_a_log(unpacked(SEALED, tmp_path / leaked.hex()), leaked) / "jobs", folder / "jobs"
        )
        upgrade(Folder(str(folder)), [b"new", TOKEN], print)
        assert "is damaged" in log_of(folder, recovery_key(b"new"))


def test_plain_files_are_sealed_only_on_the_operators_word(tmp_path):
    before = files_in(folder := unpacked(PLAIN, tmp_path))
    with pytest.raises(Error, match=r"--from-0\.7"):
        upgrading.upgrade(Folder(str(folder)), [TOKEN], print)
    assert files_in(tmp_path) == before | {folder / "upgrade.lock": b""}


def test_an_upgrade_leaves_no_unlocked_key_in_use(tmp_path):
    expected, leaked = contents(folder := unpacked(SEALED, tmp_path)), recovery_key(TOKEN)
    assert upgrade(Folder(str(folder)), [b"set by hand", leaked], print)
    assert contents(folder, b"set by hand") == expected and not Seal(Folder(str(folder)), [leaked]).find_key()
    assert not upgrade(Folder(str(folder)), [b"set by hand", leaked], print)


def test_a_token_in_the_environment_is_changed_with_its_keys(make_cluster, tmp_path):
    folder, cluster, leaked = unpacked(SEALED, tmp_path), make_cluster(up=False), recovery_key(TOKEN)
    old = {"DRUMLINE_TOKEN": "made-up-old-token", "DRUMLINE_OLD_TOKEN": leaked.decode()}
    assert leaked.decode() in cluster.cli("backup", "key", folder, env=old).stdout
    new = cluster.cli("token", "--new", env=old).stdout.strip()
    with pytest.raises(Error, match="backup upgrade"):
        tokens = [new.encode(), *ClusterFolder(cluster.dir).old_tokens(), leaked]
        Backup(Folder(str(folder)), tokens).checked_listing()
    again = cluster.cli(
        "backup", "unlock", folder, env={"DRUMLINE_RECOVERY_KEY": leaked.decode()}, check=False
    )
    assert "has retired that key" in again.stderr
    assert "has an old token" in cluster.cli("backup", "upgrade", folder, env=old, check=False).stderr
    shown = cluster.cli("backup", "upgrade", folder, env=old | {"DRUMLINE_TOKEN": new}).stdout
    assert recovery_key(new.encode()).decode() in shown and not Seal(Folder(str(folder)), [leaked]).find_key()
