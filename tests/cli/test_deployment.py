"""The units of docs/deployment.md, run as systemd would run them, on hosts in network namespaces."""

import configparser
import contextlib
import re
import shutil
import subprocess
import sys
from pathlib import Path
from string import Template

import pytest

from tests.support.network import Network
from tests.support.waiting import wait_for

GUIDE = (Path(__file__).parents[2] / "docs" / "deployment.md").read_text()
GUIDE = GUIDE.replace("/opt/drumline", sys.prefix).replace("10.0.0.", "192.0.2.")
UNITS = dict(zip(("controller", "node"), re.findall(r"```ini\n(.*?)```", GUIDE, re.DOTALL), strict=True))
SETTINGS = dict(re.findall(r"^([A-Z_]+)=(\S*)$", GUIDE, re.MULTILINE))
SYSTEMD_PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin"
PROGRAM = """
import drumline as dl
dl.connect()
print(dl.train(lambda gang: int(gang.all_reduce([1])[0]), workers=3).values)
"""


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
@pytest.mark.parametrize("name", UNITS)
def test_systemd_accepts_the_unit(tmp_path, name):
    (path := tmp_path / f"drumline-{name}.service").write_text(UNITS[name])
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    assert result.returncode == 0
    assert path.name not in result.stderr


def test_three_hosts_that_run_both_units_train_a_gang(make_cluster):
    cluster = make_cluster(up=False)
    folders = [cluster.work / f"host{host}" for host in range(3)]
    cluster.cli("token", "--dir", folders[0])
    for folder in folders[1:]:
        shutil.copytree(folders[0], folder)
    path = f"{SYSTEMD_PATH}:{Path(shutil.which('etcd')).parent}"
    with contextlib.closing(Network(3)) as network, contextlib.ExitStack() as services:
        for host, folder in enumerate(folders):
            settings = SETTINGS | {"HOST": network.addresses[host], "DRUMLINE_DIR": folder, "PATH": path}
            environment = ["env", "-i", *(f"{name}={value}" for name, value in settings.items())]
            for text in reversed(UNITS.values()):
                (unit := configparser.ConfigParser()).read_string(text)
                command = Template(unit["Service"]["ExecStart"]).substitute(settings).split()
                service = subprocess.Popen(
                    [*network.on(host), *environment, *command], cwd="/", start_new_session=True
                )
                services.enter_context(service)
                services.callback(service.terminate)

        def run(*command):
            words = [*network.on(2), *environment, *command]
            return subprocess.run(words, capture_output=True, text=True).stdout

        wait_for(
            lambda: run(sys.executable, "-m", "drumline", "status", "--json").count('"alive"') == 3,
            "three nodes",
        )
        assert run(sys.executable, "-c", PROGRAM) == "[3, 3, 3]\n"
