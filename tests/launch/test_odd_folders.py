"""A cluster's folder that is a copy, or that cannot be written."""

import os
import shutil
from unittest import mock

import pytest

from drumline.launch import hosts
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import Sizing


def test_commands_on_a_copy_of_a_running_clusters_folder_leave_that_cluster_alone(make_cluster):
    cluster = make_cluster(nodes=1)
    copy = shutil.copytree(cluster.dir, cluster.work / "copy")
    assert "is down" in cluster.cli("jobs", "--dir", copy, check=False).stderr
    assert "was not running" in cluster.cli("down", "--dir", copy).stdout
    assert cluster.status()["nodes"][0]["state"] == "alive"


def test_a_node_that_starts_again_writes_no_file_first(tmp_path, monkeypatch):
    def start():
        with pytest.raises(SystemExit):
            hosts.become_node(ClusterFolder(tmp_path), "127.0.0.1:1", Sizing(), "n0", "127.0.0.1", None)
        return {
            path: path.stat().st_mtime_ns
            for path in tmp_path.rglob("*")
            if path.name != "lock" and path.is_file()
        }

    monkeypatch.setenv("DRUMLINE_TOKEN", "made up for a test")
    monkeypatch.setattr(os, "setpgid", mock.Mock())
    monkeypatch.setattr(os, "execve", mock.Mock(side_effect=SystemExit))
    for path in start():
        os.utime(path, ns=(0, 0))
    assert set(start().values()) == {0}
