"""What a full node gives up, and how little of it a repair makes again. No I/O."""

import math
from collections.abc import Callable, Collection, Iterator

from drumline.data.scheduler.effects import Discard, GaveUp
from drumline.data.scheduler.holdings import Holdings
from drumline.data.scheduler.ready_queue import with_lineage
from drumline.data.scheduler.stage import Stage, TaskId, Trim

MOST_TRIMMED_SHARE = 1 / 2  # If a repair reads more of the maps, deleting them first would gain little.
ROOM_FOR_WHOLE = 4  # With room for them so many times, dropped maps are made whole again.


class Spares(Holdings):
    """The scheduler's layer that makes room, out of what is kept only in case of a loss."""

    def __init__(self) -> None:
        super().__init__()
        self.nodes: Collection[str] = ()  # Those with slots.
        self.leaving: Callable[[], Collection[str]] = tuple  # Nodes whose outputs' copies are promised.

    def give_up(self, nodes: Collection[str], size: float = math.inf, only_cheap: bool = False) -> None:
        """Deletes what is cheapest to lose, until each node has room for so much."""
        coming = list(with_lineage(self._to_be_made()))
        needs = [stage.needs[task] for stage, task in coming]
        blocks_read = {task for each in needs for task in each.tasks}
        read = {stage for each in needs for stage in each.whole}
        latest_first = sorted(self._stages, key=lambda stage: -stage.serial)

        def lacking() -> set[str]:
            return {node for node in nodes if size == math.inf or not self.room.holds(node, size)}

        self.drop_stashes([task for node in lacking() for task in self.stashes.on(node)])
        for stage in (each for each in latest_first if each.is_lazy and each not in read):
            for task in _held(stage, lacking()):
                self.release(stage, task)
        for node in lacking():
            for stage, task in self.seconds_lost(node, self.leaving()):
                if output := stage.outputs[task]:
                    self.room.note_stored(node, -stage.stored_bytes(task))
                    self._effects.append(Discard(node, stage, task, output))
        spares = [e for e in latest_first if (e.is_spare or e.is_passing) and not (e.is_lazy or only_cheap)]
        for stage in sorted(spares, key=read.__contains__):
            held = [task for task in _held(stage, lacking()) if (stage, task) not in blocks_read]
            if stage not in read:
                self._drop(stage, held)
            elif held and stage.object_bounds and self._trim_for(stage).share <= MOST_TRIMMED_SHARE:
                self._drop(stage, [task for task in held if not stage.is_trimmed(task)])

    def _drop(self, stage: Stage, tasks: list[int]) -> None:
        if tasks and stage.object_bounds and not stage.trim:
            self._effects.append(GaveUp(stage.holders[tasks[0]] or "", stage))
            self._set_trim(stage, Trim())
        for task in tasks:
            self.release(stage, task)

    def _widen(self, stage: Stage, reader: TaskId) -> None:
        unmade = (task for task in range(len(stage.needs)) if task in stage.missing or stage.is_trimmed(task))
        if ROOM_FOR_WHOLE * stage.whole_bytes(unmade) < self.room.free_on(self.nodes) < math.inf:
            return self._set_trim(stage, Trim(share=1))
        trim = self._trim_for(stage, reader)
        if stage.trim and not any(map(stage.is_trimmed, range(len(stage.needs)))):  # Its readers still wait.
            trim = Trim(trim.buckets | stage.trim.buckets, max(trim.share, stage.trim.share))
        self._set_trim(stage, trim)

    def _trim_for(self, maps: Stage, *readers: TaskId) -> Trim:
        """For all that the demanded stages lack, since a gang asks for its lost rows a few at a time."""
        lacked = [(each, task) for each, _ in self._demands.values() for task in each.missing]
        coming = (stage.needs[task] for stage, task in with_lineage([*readers, *self._attempts, *lacked]))
        wanted, share = set[int](), 0.0
        for needs in (each for each in coming if maps in each.whole):
            if not (read := needs.buckets_of(maps)):
                return Trim(share=1)
            wanted.update(range(read.start, read.stop))
            share += read.size / max(sum(span.stage.size for span in needs.spans), 1)
        return Trim(frozenset(wanted), share)

    def _set_trim(self, stage: Stage, trim: Trim) -> None:
        """Trimmed outputs have other names, so nothing of the last trim may stay, even in a stash."""
        for task in filter(stage.is_trimmed, range(len(stage.needs))):
            self.release(stage, task)
        self.drop_stashes([each for each in self.stashes.on() if stage in each[0].inputs])
        stage.trim, self._queue = trim if trim.share < 1 else None, None


def _held(stage: Stage, nodes: set[str]) -> Iterator[int]:
    is_any = any(stage.bytes_on[node] for node in nodes)
    return (task for task, holder in enumerate(stage.holders if is_any else ()) if holder in nodes)
