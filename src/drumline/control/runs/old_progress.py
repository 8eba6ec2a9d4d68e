"""Release 0.3.0 stored each rank's seconds over its whole run. They open as that rank's mean step."""

from collections.abc import Mapping
from statistics import fmean

from msgspec import Struct
from msgspec.structs import astuple

from drumline.control.machine import schema
from drumline.control.machine.schema import ProgressRecord, Record
from drumline.protocol.status_messages import StepTimes


class _Totals(Struct):
    data_s: float = 0
    compute_s: float = 0
    all_reduce_s: float = 0


class _OldProgress(Struct):
    members: list[_Totals] = []


class _OldRecord(Record):
    folder = ProgressRecord.folder
    progress: _OldProgress


def load_progress(stored: Mapping[str, bytes]) -> list[ProgressRecord]:
    records = schema.load(stored, ProgressRecord)
    for record, old in zip(records, schema.load(stored, _OldRecord), strict=True):
        progress = record.progress
        means = [[s / max(progress.step, 1) for s in astuple(totals)] for totals in old.progress.members]
        if any(map(any, means)):
            for member, mean in zip(progress.members, means, strict=True):
                member.recent = StepTimes(*mean)
            progress.overall = StepTimes(*map(fmean, zip(*means, strict=True)))
    return records
