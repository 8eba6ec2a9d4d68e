"""Which libraries have a version by which nodes can be compared."""

import pytest

from drumline.runtime.ownership import installed_version

UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a namespace package has no origin")


@pytest.mark.parametrize("file", ["__init__.py", pytest.param("metres.py", marks=UNKNOWN)])
def test_an_installed_package_has_a_version(tmp_path, monkeypatch, file):
    for folder in "units", "units-1.2.dist-info":
        (tmp_path / folder).mkdir()
    (tmp_path / "units" / file).touch()
    (tmp_path / "units-1.2.dist-info/RECORD").write_text(f"units/{file},,\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert installed_version("units") == "1.2"
