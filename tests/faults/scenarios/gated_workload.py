"""The recorded nightly job, with a gate at each of its stages."""

import sys
from functools import partial

import features as f

import drumline as dl
from tests.faults import workload
from tests.faults.scenarios.gates import Gates


def feature_rows(gates, data):
    def gate(point):
        def pass_through(frame):
            gates.pass_through(point)
            return frame

        return pass_through

    logs = dl.read_csv(f"{data}/logs/*.csv", schema=f.LOG_SCHEMA)
    arrivals = logs.filter(f.IS_ARRIVAL).select(f.ARRIVAL_COLUMNS).map_batches(gate("scan"))
    segments = arrivals.repartition(by="trip_id").map_batches(f.segments).map_batches(gate("first shuffle"))
    history = segments.group_by(f.HISTORY_KEYS).agg(f.HISTORY).map_batches(gate("second shuffle"))
    joined = segments.join(history, on=f.HISTORY_KEYS).join(dl.read_csv(f"{data}/routes.csv"), on="route_id")
    return joined.select(f.ROW).map_batches(gate("join"))


class GatedGang:
    """Only the last rank waits at these gates, so the others go on as far as they can without it."""

    def __init__(self, gang, gates):
        self._gang, self._gates = gang, gates

    def __getattr__(self, name):
        return getattr(self._gang, name)

    def track(self, **objects):
        self._gate("gang start")
        self._gang.track(**objects)

    def epochs(self, count):
        for epoch in self._gang.epochs(count):
            yield epoch
            self._gate("between epochs")

    def report(self, **numbers):
        if (self.step + 1) % 100 == 0:
            self._gate(f"before snapshot {self.step + 1}")
        self._gang.report(**numbers)

    def _gate(self, point):
        if self.rank == self.size - 1:
            self._gates.pass_through(point)


def fit(gang, folder, **options):
    return workload.fit(GatedGang(gang, Gates(folder)), folder=folder, **options)


def main():
    workload.main(partial(feature_rows, Gates(sys.argv[2])), fit)
