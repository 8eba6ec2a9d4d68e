"""Sound keyed jobs that their log in the backup stops."""

import errno

import pytest

from drumline.backup.job_logs import LogFiles
from drumline.backup.places import Folder
from drumline.protocol.job_log_messages import TakeKey, WriteLog, log_secret

KEY = "", "cluster", "a" * 24, "b" * 24


@pytest.mark.xfail(raises=OSError, reason="each keyed job first writes a claim")
def test_a_key_is_taken_on_a_backup_that_may_only_be_read(tmp_path):
    class ReadOnly(Folder):
        def write(self, path, data):
            raise OSError(errno.EROFS, "Read-only file system")

    assert not LogFiles(ReadOnly(str(tmp_path)), b"token").carry_out(TakeKey(*KEY)).problem


@pytest.mark.xfail(raises=AssertionError, reason="a sealed log does not show that it has no calls")
def test_a_key_that_did_nothing_is_retried_without_the_old_token(tmp_path):
    old, new = (LogFiles(Folder(str(tmp_path)), token) for token in (b"old", b"new"))
    old.carry_out(TakeKey(*KEY))
    old.carry_out(WriteLog(*KEY, term=1, runs=0, follows="", files={}, changes={}))
    assert not new.carry_out(TakeKey(*KEY, log_secret(b"lost"))).problem
