"""Which libraries have a version by which nodes can be compared."""

import pytest

from drumline.runtime.code.ownership import installed_version


@pytest.fixture
def install(tmp_path, monkeypatch):
    def install(release, file):
        for path in file, f"{release}.dist-info/RECORD":
            (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / path).write_text("" if path == file else f"{file},,\n")

    monkeypatch.syspath_prepend(tmp_path)
    return install


def test_an_installed_package_has_a_version(install):
    install("units-1.2", "units/__init__.py")
    assert installed_version("units") == "1.2"


def test_each_part_of_a_namespace_package_has_its_own_version(install, tmp_path):
    install("units_length-1.2", "units/metres.py")
    install("units_time-3.4", "units/seconds/__init__.py")
    found = [installed_version(f"units.{name}", [str(tmp_path / "units")]) for name in ("metres", "seconds")]
    assert (installed_version("units"), found) == (None, ["1.2", "3.4"])


@pytest.mark.parametrize("preloaded", ["units", "wrapper"])
def test_two_versions_of_a_preloaded_library_are_refused(make_cluster, preloaded):
    c = make_cluster(up=False)
    for version in 1, 2:
        c.write("units.py,,", f"site{version}/units-{version}.0.dist-info/RECORD")
        c.write("import units", f"site{version}/wrapper.py")
        site = c.write(f"FACTOR = {version}", f"site{version}/units.py").parent
        c.cli("up", f"--nodes={version}", "--slots=1", "--memory=64MB", env={"PYTHONPATH": str(site)})
    program = f"""
    import drumline as dl
    Reader = dl.remote(type("Reader", (), dict(read=lambda _: __import__("units").FACTOR)))
    readers = [Reader.options(slots=1, preload=["{preloaded}"]).remote() for _ in range(2)]
    dl.get([each.read.remote() for each in readers])
    """
    assert "the library units is version" in c.run(program, check=False).stderr


def test_a_program_with_another_version_than_its_workers_is_refused(make_cluster):
    c, sites = make_cluster(up=False), []
    for version in 1, 2:
        c.write("units.py,,", f"site{version}/units-{version}.0.dist-info/RECORD")
        sites.append({"PYTHONPATH": str(c.write(f"FACTOR = {version}", f"site{version}/units.py").parent)})
    c.cli("up", "--nodes=1", "--slots=1", "--memory=64MB", env=sites[0])
    in_worker = "dl.get(dl.remote(lambda: __import__('units').FACTOR).remote())"
    for program in f"import units; {in_worker}", f"{in_worker}; import units":
        error = c.run(f"import drumline as dl; {program}", check=False, env=sites[1]).stderr
        assert "the library units is version" in error and "2.0 in the program" in error
    script = c.write(f"import drumline as dl, units; print('both have', units.FACTOR, {in_worker})")
    assert "both have 2 2" in c.cli("submit", "--env", f"PYTHONPATH={sites[1]['PYTHONPATH']}", script).stdout
