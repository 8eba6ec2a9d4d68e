"""A part of a job's log opens only where it was written, and only under a real token."""

import pytest
from cryptography.fernet import Fernet

from drumline.backup.job_logs import LogFiles
from drumline.backup.places import Folder
from drumline.launch.folder import ClusterFolder
from drumline.protocol.job_log_messages import TakeKey, WriteLog, log_secret
from drumline.system import encryption

MONDAY, TUESDAY, WORK = "a" * 24, "b" * 24, "c" * 24


def written(folder, key, token=b"token"):
    """Its four parts, of which the first and the third have changes."""
    logs, files = LogFiles(Folder(str(folder)), token), {}
    logs.carry_out(TakeKey("", "old", key, WORK))
    for step in b"begun", b"returned":
        files = logs.carry_out(WriteLog("", "old", key, WORK, 1, 0, "", files, {"step": step})).files
    return [folder / "jobs" / key / name for name in files]


def take(folder, key, token, old_secret=b""):
    return LogFiles(Folder(str(folder)), token).carry_out(TakeKey("", "new", key, WORK, old_secret))


@pytest.mark.parametrize("source", ["another key's", "an earlier part", "0.7.0's", "one bit"])
def test_a_part_from_elsewhere_is_refused(tmp_path, source):
    monday, tuesday = written(tmp_path, MONDAY), written(tmp_path, TUESDAY)
    sound = tuesday[2].read_bytes()
    parts = {
        "another key's": monday[2].read_bytes(),
        "an earlier part": tuesday[0].read_bytes(),
        "0.7.0's": Fernet(log_secret(b"token")).encrypt(b"\x80"),
        "one bit": sound[:-1] + bytes([sound[-1] ^ 1]),
    }
    tuesday[2].write_bytes(parts[source])
    found = take(tmp_path, TUESDAY, b"token")
    assert "is damaged" in found.problem and not found.records
    tuesday[2].write_bytes(sound)
    assert take(tmp_path, TUESDAY, b"token").records == {"step": b"returned"}


def test_any_of_several_old_tokens_opens_a_log(tmp_path):
    written(tmp_path, MONDAY)
    old_secret = b" ".join(map(log_secret, encryption.tokens_in("first\ntoken\n")))
    assert take(tmp_path, MONDAY, b"new", old_secret=old_secret).records == {"step": b"returned"}


def test_the_word_that_gives_a_token_up_opens_nothing(tmp_path, monkeypatch):
    monkeypatch.setenv("DRUMLINE_TOKEN", "token")
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", "lost")
    written(tmp_path, MONDAY, b"lost")
    old_secret = b" ".join(map(log_secret, encryption.old_tokens()))
    assert "is damaged" in take(tmp_path, MONDAY, b"token", old_secret).problem
    assert ClusterFolder(tmp_path).old_tokens() == []
