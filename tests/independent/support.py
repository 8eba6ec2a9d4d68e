"""What the tests of the loads need."""

import pickle
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.independent import check
from tests.independent.rig import UNSHARE


def run_locally(folder, *options):
    if not all(map(shutil.which, ["etcd", "ip", "unshare", "nsenter"])):
        pytest.skip("needs etcd, iproute2 and util-linux")
    if subprocess.run([*UNSHARE, "ip", "link", "add", "name", "switch", "type", "bridge"]).returncode:
        pytest.skip("needs the right to make network namespaces")
    words = [sys.executable, "-m", "tests.independent", "local", folder, *options]
    done = subprocess.run(words, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return check.read(folder / "record")


def is_rejected(record, promise, doctor):
    doctored = pickle.loads(pickle.dumps(record))  # Far quicker than deepcopy.
    doctor(doctored)
    return bool(list(promise(doctored)))


def first(record, kind, condition=lambda entry: True):
    return next(entry for entry in record[kind] if condition(entry))


def shift(container, key, amount=1):
    container[key] += amount
