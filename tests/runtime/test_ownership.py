import importlib
import sys
import types

import pytest

from drumline.runtime.code.modules import ModuleLibrary
from drumline.runtime.code.ownership import is_users


@pytest.fixture
def imported(tmp_path, monkeypatch):
    """Imports `thing.part` from a folder on the path that also holds the given files."""

    def imported(files):
        for name, text in {"thing/__init__.py": "", "thing/part.py": "", **files}.items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text(text)
        monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path)])
        return importlib.import_module("thing.part").__name__

    yield imported
    del sys.modules["thing"], sys.modules["thing.part"]


@pytest.mark.parametrize(
    ("files", "is_own"),
    [
        ({}, True),
        ({"thing-1.0.dist-info/RECORD": "thing/__init__.py,,\nthing/part.py,,\n"}, False),
        ({"other_name-1.0.dist-info/RECORD": "../bin/x,,\r\nthing/part.py,,\r\n"}, False),
        ({"other_name-1.0-py3.11.egg-info/top_level.txt": "thing\n"}, False),
        ({"Thing-1.0.egg-info": "One file, as distutils wrote it."}, False),
        ({"vendored-1.0.dist-info/RECORD": "vendored/thing.py,,\nthings.py,,\n"}, True),
        (
            {"thing-1.0.dist-info/RECORD": "_thing.pth,,\nthing-1.0.dist-info/RECORD,,\n"},
            True,
        ),
        ({"thing.egg-info/top_level.txt": "thing\n"}, True),  # Left by `setup.py develop`, or by any build.
    ],
)
def test_only_what_no_distribution_installed_is_the_users_and_travels(imported, files, is_own):
    name = imported(files)
    assert is_users(name) == is_own
    assert (ModuleLibrary(lambda: None).find(name) is not None) == is_own


def test_a_module_without_a_file_goes_with_its_package(monkeypatch):
    for name in "pytest.made", "made", f"{__name__}.made":
        monkeypatch.setitem(sys.modules, name, types.ModuleType(name))
    assert all(map(is_users, ["__main__", None, "made", f"{__name__}.made", "never_imported"]))
    assert not any(map(is_users, ["pytest.made", "builtins", "sys", "json.decoder", "drumline.errors"]))
