"""What a listing of the backup means, beside the runs' records: what is copied, and what may go."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import cached_property

from drumline.control.backup.claim import Adoptions
from drumline.control.machine.schema import BackupRecord, RunRecord, number_of
from drumline.control.machine.state import ClusterState
from drumline.control.runs.generations import GangRun
from drumline.control.runs.resuming import oldest_first
from drumline.protocol.backup_messages import RunCopy, RunVersion

FINISHED_RUNS_KEPT = 2  # The older one is there in case the newer is damaged, or is deleted as a bad model.


class Contents:
    """A copy goes only if its run is deleted, or is superseded and on nodes, or a whole one replaces it.

    Runs' numbers are given again by each cluster, so a copy is a run's only if this cluster wrote it or
    adopted the run from it. Any other is a stray, and is left alone.
    """

    def __init__(
        self,
        state: ClusterState,
        record: BackupRecord,
        adopted: Adoptions,
        copies: list[RunCopy],
        claims: Collection[int],
    ) -> None:
        self._state, self._runs, self._record, self._adopted = state, state.runs, record, adopted
        self.copies = sorted(copies, key=_rank)
        self.own = [copy for copy in self.copies if copy.claim in claims]
        self.known: dict[str, list[RunCopy]] = defaultdict(list)  # By run, the best last.
        self.strays: list[RunCopy] = []
        for copy in (each for each in self.copies if each.run not in adopted):
            if (gang := self._runs.all.get(f"r{copy.run}")) and _is_original(copy, gang.record):
                adopted.add(copy.run, copy.claim, copy.version)  # 0.4.0 adopted it, or it has moved.
        for copy in self.copies:
            claim, version = adopted.get(copy.run, (None, copy.version))
            is_ours = copy.claim in claims or (copy.claim == claim and copy.version <= version)
            if is_ours and ((id := f"r{copy.run}") in self._runs.all or self._runs.is_deleted(id)):
                self.known[id].append(copy)
            elif not copy.is_abandoned:
                self.strays.append(copy)
        self.whole = {id: copy for id in self.known for copy in self.known[id] if copy.is_whole}
        self._abandoned = [copy for copy in self.copies if copy.is_abandoned]
        self._named: dict[str | None, list[str]] = defaultdict(list)  # The deleted runs have None.
        for id in self.known:
            self._named[None if self._runs.is_deleted(id) else self._runs.all[id].record.name].append(id)

    def _known_among(self, names: Iterable[str]) -> list[str]:
        return [id for name in (None, *names) for id in self._named.get(name, ())]

    @cached_property
    def to_adopt(self) -> dict[str, RunCopy]:
        """Even a copy that has lost files, or its name would silently mean an older checkpoint."""
        newest = {copy.run: copy for copy in self.copies if copy.was_completed}
        return {copy.folder: copy for _, copy in sorted(newest.items()) if self._is_news(copy)}

    def run_ahead(self) -> str | None:
        """A run of which this cluster has copied more than its records know."""
        for copy in self.own:
            gang = self._runs.all.get(id := f"r{copy.run}")
            saved = RunVersion(copy.version.generation, copy.version.step, has_ended=False)
            # While it could not be listed, old records may have given the copy's id to another run.
            if gang and self._record.runs_listed is not None and copy.run > self._record.runs_listed:
                return id
            if gang and copy.version.generation in gang.record.withdrawn and not copy.is_whole:
                continue
            if self._runs.is_unissued(id) or (gang and not gang.record.deleted and saved > version_of(gang)):
                return id
        return None

    def is_copied(self, record: RunRecord) -> bool:
        if not (copy := self.whole.get(record.id)):
            return False
        return _is_original(copy, record) or copy.version >= version_of(self._runs.all[record.id])

    def was_replaced_by_owner(self, record: RunRecord) -> bool:
        """Whether this cluster only reads, and the owner has dropped an unfinished run for a newer."""
        if self._record.is_closed or record.state == "finished" or record.id in self.known:
            return False
        held = (gang.record for gang in self._runs.all.named(record.name) if gang.record.id in self.whole)
        return any(each.saved and each.ranked_at > record.ranked_at for each in held)

    def unranked(self, record: RunRecord) -> str | None:
        """The folder of its copy, if that lacks the rank that a retry has given the run."""
        copy = self.whole.get(record.id)
        return copy.folder if copy and copy.ranked_at < record.returned_rank else None

    def folder_to_restore(self, record: RunRecord) -> str | None:
        """A run may have been adopted from a copy that lacks only its receipt. A whole one is then older."""
        whole, adopted = self.whole.get(record.id), self._adopted.get(number_of(record.id))
        if record.restored and not (whole and (not adopted or whole.version >= adopted[1])):
            return record.restored.folder
        return whole.folder if whole else None

    def can_stand_in(self, record: RunRecord) -> bool:
        if record.state == "open" and (copy := self.whole.get(record.id)):
            return copy.version.step >= 0 or not record.saved
        return self.is_copied(record)

    def surplus(self, wanted: dict[str, list[RunRecord]]) -> list[str]:
        surplus = list(self._abandoned)
        for id in self._known_among(wanted):
            copies = self.known[id]
            if self._runs.is_deleted(id):
                surplus += copies
            elif gang := self._runs.all.get(id):
                record = gang.record
                is_elsewhere = not record.saved or self._state.copies.holders(record.saved)
                may_go = is_elsewhere and self._is_superseded(record, wanted)
                surplus += copies if may_go else self._replaced(record, copies)
        return list(dict.fromkeys(copy.folder for copy in surplus))

    def to_move_out(self, wanted: dict[str, list[RunRecord]]) -> list[RunRecord]:
        """Superseded runs that no live node holds. Their copies go once they have been restored."""
        records = (gang.record for id in self._known_among(wanted) if (gang := self._runs.all.get(id)))
        unheld = (each for each in records if each.saved and not self._state.copies.holders(each.saved))
        return [each for each in unheld if self.is_copied(each) and self._is_superseded(each, wanted)]

    def _is_superseded(self, record: RunRecord, wanted: dict[str, list[RunRecord]]) -> bool:
        others = wanted.get(record.name or "", [])
        return bool(others) and record not in others and all(map(self.can_stand_in, others))

    def _replaced(self, record: RunRecord, copies: list[RunCopy]) -> list[RunCopy]:
        whole = self.whole.get(record.id)
        kept = [each for each in copies if not each.is_whole and (not whole or each.version > whole.version)]
        if record.saved and self._state.copies.holders(record.saved):
            # It is about to be copied again. One damaged copy stays, so that a later cluster notices a loss.
            kept = [each for each in kept if each.was_completed][-1:]
        elif whole:  # Either may be the other's repair, and nothing else could replace it.
            kept += [each for each in copies if each.is_whole and each.version == whole.version]
        return [each for each in copies if each != whole and each not in kept]

    def _is_news(self, copy: RunCopy) -> bool:
        if not (gang := self._runs.all.get(id := f"r{copy.run}")):
            return not self._runs.is_deleted(id)
        known = self._adopted.get(copy.run, (copy.claim, copy.version))
        return not _is_original(copy, gang.record) and (copy.claim, copy.version) >= known

    def marks(self, names: Iterable[str]) -> list[tuple[int, int]]:
        """For `deleted/`. A reader may still have a run whose copies have all gone."""
        unmarked = (run for run in self._record.unmarked if self._runs.is_deleted(f"r{run}"))
        copies = (
            copy for id in filter(self._runs.is_deleted, self._known_among(names)) for copy in self.known[id]
        )
        return sorted({(run, self._record.claim) for run in [*unmarked, *(copy.run for copy in copies)]})

    def is_listed(self, run: str) -> bool:
        return run in self.known or any(copy.run == number_of(run) for copy in self.strays + self._abandoned)


def wanted_of(named: list[GangRun], open_key: Callable[[RunRecord], str]) -> list[RunRecord]:
    """The runs that a name can mean, now or once its running ones have ended.

    A run without a checkpoint is among them if it is the newest, since it makes `resume=True` refuse.
    """
    runs = {gang.record.id: gang for gang in oldest_first(named)}
    trained = [gang for gang in runs.values() if gang.record.generations and not gang.record.deleted]
    saved = [gang for gang in trained if gang.owns_checkpoint]
    finished = [gang for gang in saved if gang.record.state == "finished"]
    running = [gang for gang in trained if gang.record.state == "open"]
    if trained and (key := open_key(trained[-1].record)):
        # Its retry comes by each of its stages, and by the run that the name meant before them.
        running += [gang for gang in finished if open_key(gang.record) != key][-1:]
        running += [gang for gang in saved if open_key(gang.record) == key]
    if all(gang.record.restored for gang in finished):  # Those that the last cluster's loss cut short.
        running += [gang for gang in saved if gang.record.restored and gang.record.restored.was_running]
    chosen = oldest_first([*(finished[-FINISHED_RUNS_KEPT:] or saved[-1:]), *running, *trained[-1:]])
    return [runs[id].record for id in dict.fromkeys(gang.checkpoint_owner for gang in chosen) if id in runs]


def version_of(gang: GangRun) -> RunVersion:
    saved, has_ended = gang.record.saved, gang.record.state != "open"
    return RunVersion(saved.generation, saved.step, has_ended) if saved else RunVersion(-1, -1, has_ended)


def _is_original(copy: RunCopy, record: RunRecord) -> bool:
    return record.restored is not None and copy.folder == record.restored.folder


def _rank(copy: RunCopy) -> tuple[int, RunVersion, bool, str]:
    return copy.claim, copy.version, copy.is_whole, copy.folder
