"""A short reply or listing is not taken for the end of a file or a folder."""

import contextlib
import os

import pytest

import drumline as dl
from drumline.data.files.local import LocalStorage
from drumline.s3.client import S3Client
from tests.support import fake_s3

pytestmark = pytest.mark.usefixtures("only_loopback")


@pytest.mark.parametrize("said", ["bytes 2-7/10", "bytes 2-4/10", "bytes 0-5/10"])
def test_a_reply_with_other_bytes_than_were_asked_for_is_asked_for_again(s3_store, monkeypatch, said):
    s3_store.objects["a"], reply, cuts = b"0123456789", fake_s3._Handler.reply, [1, 2]

    def cut(self, status, body="", headers=None):
        if cuts and cuts.pop():
            body, headers = b"012345" if "0-5" in said else body[:3], headers | {"Content-Range": said}
        reply(self, status, body, headers)

    monkeypatch.setattr(fake_s3._Handler, "reply", cut)
    assert S3Client(s3_store.options()).read("b/a", range(2, 8))[0] == b"234567"
    assert S3Client(s3_store.options()).read("b/a", range(8, 20))[0] == b"89"


@pytest.mark.parametrize("renames", [1, 100])
def test_a_folder_is_listed_again_if_a_name_vanishes(tmp_path, monkeypatch, renames):
    (tmp_path / "0").touch()

    def overtaken(folder, scandir=os.scandir):
        [entry] = scandir(folder)
        if int(entry.name) < renames:
            os.rename(entry.path, tmp_path / str(int(entry.name) + 1))
        return contextlib.nullcontext([entry])

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", overtaken)
        with pytest.raises(dl.InputError, match="keeps") if renames > 1 else contextlib.nullcontext():
            [found] = LocalStorage().list(str(tmp_path), False).values()
            assert [file.path for file in found.files] == [f"{tmp_path}/1"]
