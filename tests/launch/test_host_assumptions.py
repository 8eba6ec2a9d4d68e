"""Hosts as people have them: containers, batch systems, other builds of Python and other versions of etcd."""

import os
import socket
import subprocess
import sys

import pytest

from drumline.control.records.etcd.process import settings_for
from drumline.control.records.interface import RecordsError
from drumline.launch import hosts, sizes
from drumline.launch.failures import LaunchError
from drumline.system import cgroups, linux

GIB = 2**30


@pytest.mark.parametrize(
    ("memberships", "files"),
    [
        pytest.param(
            "0::/slurm/job/step",
            {
                "slurm/job/step/memory.max": "max",
                "slurm/job/step/cpu.max": "max 100000",
                "slurm/job/memory.max": 2 * GIB,
                "slurm/cpu.max": "250000 100000",
            },
            id="limits on the groups above",
        ),
        pytest.param("0::/", {"memory.high": 2 * GIB, "cpu.max": "30000 10000"}, id="a container"),
        pytest.param(
            "5:memory:/docker/abc\n4:cpu,cpuacct:/docker/abc\n1:name=systemd:/docker/abc\n0::/",
            {
                "memory/memory.limit_in_bytes": 2 * GIB,
                "cpu/cpu.cfs_quota_us": 300000,
                "cpu/cpu.cfs_period_us": 100000,
                "cpu/docker/cpu.cfs_quota_us": -1,
                "cpu/docker/cpu.cfs_period_us": 100000,
            },
            id="version 1",
        ),
    ],
)
def test_default_sizes_stay_within_the_control_groups(tmp_path, monkeypatch, memberships, files):
    for name, value in (files | {"memberships": memberships}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{value}\n")
    monkeypatch.setattr(cgroups, "MOUNT", tmp_path)
    monkeypatch.setattr(cgroups, "MEMBERSHIPS", tmp_path / "memberships")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(96)))
    assert (sizes.default_slots(1), sizes.default_nodes(), sizes.default_memory(1)) == (3, 2, 614 * 2**20)


def test_nodes_run_on_a_python_that_lacks_the_newer_system_calls(make_cluster):
    outside = make_cluster(up=False)
    source = "import os\nfor name in 'memfd_create', 'pidfd_open': vars(os).pop(name, None)\n"
    hook = outside.write(source, "site/sitecustomize.py")
    program = """
        import drumline as dl
        dl.connect(nodes=1, slots=2)
        print(dl.get(dl.remote(abs).remote(-7)))
        assert dl.train(lambda gang: int(gang.all_reduce([1])[0]), workers=2).values == [2, 2]
    """
    assert outside.run(program, env={"PYTHONPATH": str(hook.parent)}).stdout == "7\n"


def test_a_kernel_without_pidfd_is_named(monkeypatch):
    monkeypatch.setattr(linux, "_SYS_PIDFD_OPEN", 2**20)
    with pytest.raises(linux.Error, match=r"needs Linux 5\.3"):
        linux.check_kernel()


def test_a_program_may_open_as_many_files_as_its_hard_limit_allows(cluster):
    cluster.run("""
        import resource
        import drumline as dl

        _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        for action in dl.connect, dl.range(10).collect:
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard))
            action()
            assert resource.getrlimit(resource.RLIMIT_NOFILE) == (hard, hard)
    """)


def test_containers_on_one_kernel_are_one_machine():
    if subprocess.run(["unshare", "--uts", "true"]).returncode:
        pytest.skip("needs the right to make namespaces")
    code = "import socket, drumline.system.linux as l; socket.sethostname('pod'); print(l.machine_name())"
    inside = subprocess.check_output(["unshare", "--uts", sys.executable, "-c", code], text=True)
    assert inside.strip() == linux.machine_name()


def test_a_node_finds_its_address_by_any_controller_whose_name_resolves(monkeypatch):
    def route(address):
        if address.startswith("gone"):
            raise socket.gaierror("unknown name")
        return "192.0.2.9"

    monkeypatch.setattr(hosts, "own_host_towards", route)
    assert hosts._own_address_towards(["gone:1", "there:1"]) == "192.0.2.9"
    with pytest.raises(LaunchError, match="gone:1: unknown name; gone:2: unknown name"):
        hosts._own_address_towards(["gone:1", "gone:2"])


def test_each_version_of_etcd_gets_only_flags_that_it_knows(tmp_path):
    def flags(version):
        (binary := tmp_path / version).write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        binary.chmod(0o755)
        return set(settings_for(str(binary)))

    skip = "peer-skip-client-san-verification"
    assert flags("3.4.16") == flags("3.5.21")
    assert flags("3.5.21") - flags("3.7.1") == {f"experimental-{skip}"}
    assert flags("3.7.1") - flags("3.5.21") == {skip}
    assert flags("3.7.1") - flags("3.10.0") == {"max-snapshots"}
    with pytest.raises(RecordsError, match=r"3\.4 or later.*3\.3\.25"):
        flags("3.3.25")
    for unsafe in "3.5.0", "3.5.1", "3.5.2":
        with pytest.raises(RecordsError, match="can lose committed writes"):
            flags(unsafe)
    assert flags("3.5.3") == flags("3.5.21")
