"""Each job has its own libraries. The wheels are made here, and no registry is asked."""

import hashlib
import os
import site
import subprocess
import sys
import textwrap
import zipfile
from pathlib import Path

import pytest
from uv import find_uv_bin

from drumline.errors import InputError
from drumline.launch.locking import lock
from drumline.node import interpreters
from tests.support.stored_calls import WITH_ITS_CALLS

PROGRAM = """
    import os, sys, time
    import drumline as dl
    import fern

    def seen(*_):
        import fern
        return fern.VERSION

    def fit(gang):
        for epoch in gang.epochs(1):
            return {str(each) for batch in epoch.batches(5) for each in batch["seen"]} | {seen()}

    def label(frame):
        import polars as pl
        return frame.with_columns(seen=pl.lit(seen()))

    found = {fern.VERSION, dl.get(dl.remote(seen).remote())}
    if "train" in sys.argv:
        found = found.union(*dl.train(fit, dl.range(20).map_batches(label), workers=2).values)
    print("attempt", os.environ["DRUMLINE_ATTEMPT"], "has", *found)
    sys.exit(3 * ("fail" in sys.argv))
"""


def wheel(folder, version, name="fern", needs=(), says=None):
    path, info = folder / f"{name}-{version}-py3-none-any.whl", f"{name}-{version}.dist-info"
    lines = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {version}"]
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr(f"{name}.py", source := f"VERSION = {says or version!r}".encode())
        archive.writestr(f"{info}/METADATA", "\n".join(lines + [f"Requires-Dist: {each}" for each in needs]))
        archive.writestr(f"{info}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        own = "".join(f"{info}/{each},,\n" for each in ("METADATA", "WHEEL", "RECORD"))
        archive.writestr(f"{info}/RECORD", f"{name}.py,sha256={hashlib.sha256(source).hexdigest()},\n{own}")
    return path


def listing(folder, *lines, name="requirements.txt"):
    (folder / name).write_text("\n".join(["--no-index", f"--find-links {folder}", *map(str, lines)]))
    return folder / name


def environment(env, library):
    steps = (
        ["venv", "--allow-existing", "-p", sys.executable, env],
        ["pip", "install", "--reinstall", "-p", env, library],
    )
    for words in steps:
        subprocess.run([find_uv_bin(), *words, "--offline", "--no-cache", "--quiet"], check=True)
    behind = f"import site; site.addsitedir({site.getsitepackages()[0]!r})"
    (next(env.glob("lib/*/site-packages")) / "drumline.pth").write_text(behind)
    return env / "bin/python"


def test_two_jobs_have_other_versions_side_by_side(shared_cluster, tmp_path):
    c, program = shared_cluster, shared_cluster.write(PROGRAM)
    wheel(tmp_path, "1.0")
    by_path = "./" + os.path.relpath(wheel(tmp_path, "2.0"), c.work)
    lists = listing(tmp_path, "fern<2", name="old.txt"), listing(tmp_path, by_path, name="new.txt")
    jobs = [c.start_cli("submit", "--requirements", each, program, "train") for each in lists]
    assert [job.wait().stdout.splitlines()[-1] for job in jobs] == ["attempt 0 has 1.0", "attempt 0 has 2.0"]
    assert "No module named 'fern'" in c.cli("submit", program, check=False).stdout


def test_a_jobs_own_path_follows_its_interpreters_folder(shared_cluster):
    program = shared_cluster.write("""
        import subprocess
        import drumline as dl

        def path():
            return subprocess.getoutput("echo $PATH")

        print(path(), dl.get(dl.remote(path).remote()))
    """)
    done = shared_cluster.cli("submit", "--python", sys.executable, "--env=PATH=/tools:/bin", program)
    assert done.stdout.split() == [f"{os.path.dirname(sys.executable)}:/tools:/bin"] * 2


STEP = """
    import os, time
    import drumline as dl

    def seen():
        import fern
        return fern.VERSION

    @dl.step(repeatable=True)
    def look():
        print("has", *{seen(), dl.get(dl.remote(seen).remote())}, flush=True)
        while not os.path.exists("go"):
            time.sleep(0.1)
        raise RuntimeError("planned")
"""


def test_a_restart_and_a_retry_keep_their_versions_until_the_list_forbids_them(cluster, tmp_path):
    wheel(tmp_path, "1.0")
    words = "submit", "--key=k", "--requirements", listing(tmp_path, "fern"), cluster.write(STEP)
    job = cluster.start_cli(*words).wait_for_output("has 1.0\n")
    wheel(tmp_path, "2.0")
    cluster.wipe(cluster.status()["jobs"][0]["node"])
    (cluster.work / "go").touch()
    assert job.wait(check=False).returncode == 1 and job.stdout.count("has 1.0\n") == 2
    (marker := next(cluster.disk(cluster.status()["jobs"][0]["node"]).glob("libraries/*")) / "seen").touch()
    assert "has 1.0\n" in cluster.cli(*words, check=False).stdout
    listing(tmp_path, "fern>1")
    changed = cluster.cli(*words, "--redo=program", check=False)
    assert "has 2.0\n" in changed.stdout and "fern was 1.0" in changed.stderr
    assert marker.exists(), "it was built only once"


HALF_TRAINED = (
    textwrap.indent(WITH_ITS_CALLS, "    ")
    + """
    import os, threading, time
    import drumline as dl

    def fit(gang):
        versions = set()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(2):
                versions.add(__import__("fern").VERSION)
                while gang.step == 7 and not os.path.exists("go"):
                    time.sleep(0.02)
        return versions

    def fail_once_saved():
        while True:
            try:
                dl.load_checkpoint("half", running=True), os._exit(3)
            except dl.ResumeError:
                time.sleep(0.02)

    @dl.step(repeatable=True)
    def half():
        with_its_calls(lambda: threading.Thread(target=fail_once_saved, daemon=True).start())
        options = {"workers": 1, "name": "half", "checkpoint_every": 4, "deterministic": False}
        return dl.later(dl.train, fit, dl.range(20), **options)

    @dl.step(repeatable=True)
    def report(half):
        print("trained with", sorted(*half.values))
"""
)


def test_a_retry_does_not_go_on_with_a_run_under_another_version_of_its_library(cluster, tmp_path):
    def submit(version):
        wanted = listing(tmp_path, wheel(tmp_path, version))
        return cluster.cli("submit", "--key=k", "--requirements", wanted, program, check=False)

    program = cluster.write(HALF_TRAINED)
    assert (first := submit("1.0")).returncode, first.output
    (cluster.work / "go").touch()
    refused = submit("2.0")
    assert refused.returncode and "trained with" not in refused.output, refused.output
    assert "trained with ['1.0']" in submit("1.0").output


def test_a_list_that_cannot_be_built_fails_only_its_job(shared_cluster, tmp_path):
    c = shared_cluster
    with zipfile.ZipFile(wheel(tmp_path, "1.0"), "a") as archive:
        archive.writestr("fern-1.0.data/nowhere/file", "")
    program = c.write("import drumline as dl; print(dl.get(dl.remote(lambda: 42).remote()))")
    failed = c.cli("submit", "--requirements", listing(tmp_path, "fern"), program, check=False)
    assert failed.returncode == 1 and "could not build" in failed.stderr and "nowhere" in failed.stderr
    direct = c.run(
        f"import drumline as dl; dl.connect(requirements='{tmp_path}/requirements.txt')", check=False
    )
    assert "InputError" in direct.stderr and "nowhere" in direct.stderr
    missing = c.cli("submit", "--python", tmp_path / "absent", program, check=False)
    assert missing.returncode == 1 and f"could not use {tmp_path}/absent" in missing.stderr
    assert not any(node["trouble"] for node in c.status()["nodes"])
    assert c.cli("submit", program).stdout == "42\n"


def test_a_job_runs_in_an_environment_that_the_nodes_have(shared_cluster, tmp_path):
    python = environment(tmp_path / "env", wheel(tmp_path, "3.0"))
    run = shared_cluster.cli("submit", "--python", python, shared_cluster.write(PROGRAM))
    assert "attempt 0 has 3.0\n" in run.stdout


def test_a_program_that_connects_is_compared_with_its_own_list_and_not_with_the_nodes(
    shared_cluster, tmp_path
):
    with zipfile.ZipFile(wheel(tmp_path, "0.1", "pandas")) as archive:
        archive.extractall(tmp_path / "own")
    wheel(tmp_path, "0.2", "pandas")
    program = shared_cluster.write("""
        import sys, pandas, drumline as dl
        dl.connect(requirements=sys.argv[1:] or None)
        print(dl.get(dl.remote(lambda: __import__("pandas").VERSION).remote()))
    """)

    def run(*wanted):
        lines = listing(tmp_path, *wanted).read_text().splitlines() if wanted else []
        return shared_cluster.run(program, *lines, env={"PYTHONPATH": str(tmp_path / "own")}, check=False)

    assert "versions differ from node" in run().stderr
    assert run("pandas").stdout == "0.1\n"
    assert "pandas is 0.1 for the program, and 0.2 in" in run("pandas==0.2").stderr


def test_a_list_that_cannot_be_locked_is_refused_with_the_cause(tmp_path):
    wheel(tmp_path, "1.0", needs=["polars<1"])
    wheel(tmp_path, "0.5", "polars")
    (tmp_path / "pyproject.toml").write_text("[project]\nname = 'mine'\nversion = '1'")
    for line, cause in (
        ("absent", "absent"),
        ("fern", "polars>=2"),
        ("=", "Unexpected"),
        (tmp_path, "is a folder"),
    ):
        with pytest.raises(InputError, match=cause):
            lock(listing(tmp_path, line))
    with pytest.raises(InputError, match="no requirements file 'fern==1'"):
        lock("fern==1")


def test_the_cache_keeps_what_is_in_use_and_the_newest_others(tmp_path):
    paths = [tmp_path / str(number) for number in range(interpreters.UNUSED_KEPT + 3)]
    for number, path in enumerate(paths):
        path.mkdir()
        (path / "size").write_text("10")
        os.utime(path / "size", (number, number))
    (unfinished := tmp_path / "unfinished").mkdir()
    assert set(interpreters.surplus(tmp_path, [paths[0]])) == {unfinished, *paths[1:3]}
    Path(paths[-1], "size").write_text(str(interpreters.UNUSED_BYTES_KEPT - 10))
    assert set(interpreters.surplus(tmp_path, [unfinished])) == set(paths[:-2])
