"""More tasks than the cluster has slots, some of them long, until the record has a file named `done`."""

import itertools
import sys
import time
from pathlib import Path

import drumline as dl
from tests.faults.record import Computed, Recorder

PENDING = 200


@dl.remote
def square(number):
    time.sleep(3 if number % 2 else 0.05)
    return number * number


def main():
    record = Path(sys.argv[1])
    recorder, numbers, pending = Recorder(record, "flood"), itertools.count(), {}
    dl.connect()
    while pending or not (record / "done").exists():
        while len(pending) < PENDING and not (record / "done").exists():
            number = next(numbers)
            pending[square.remote(number)] = number
        for ref in dl.wait(list(pending), num_returns=min(20, len(pending)))[0]:
            recorder.add(Computed("task", dl.get(ref), pending.pop(ref) ** 2))
