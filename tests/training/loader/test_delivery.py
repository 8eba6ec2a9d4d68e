"""The real service and loaders, over a socket, between a block stream and a store that live in memory."""

import asyncio
import random
import socket
import threading
from collections import Counter
from contextlib import ExitStack
from itertools import islice
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from drumline.data.block_stream import Block
from drumline.errors import InputError, PlanError, ResumeError
from drumline.protocol.store_messages import UnreadableError
from drumline.rpc.auth import Gate
from drumline.rpc.connection import Routes, serve
from drumline.training.loader import batches as loader
from drumline.training.loader import chunks, locator, prefetch
from drumline.training.loader.blocks import encode
from drumline.training.loader.plan import Rules
from drumline.training.loader.reader import RowBatch, RowReader
from drumline.training.loader.service import RowService, open_rows
from drumline.training.loader.versions import header_of, read_header

KEY = b"k" * 32


class MemoryBlockStream:
    """Makes demanded partitions one at a time, and notices a loss only when a reader complains."""

    may_keep_all = True

    def __init__(self, frames, rules, loop):
        self.rules, self.encode = rules, encode
        self.frames, self.loop, self.failed = frames, loop, loop.create_future()
        self.blocks, self.objects, self.live, self.wanted = {}, {}, set(), []
        self.made, self.peak_bytes, self.stalled = Counter(), 0, False

    async def start(self):
        return len(self.frames)

    def close(self):
        self.wanted = []

    def known(self, partition):
        return self.blocks.get(partition)

    def ready(self, partition):
        return partition in self.live

    def on_change(self, callback):
        self.changed = callback

    def want(self, partitions):
        self.wanted = partitions
        self.loop.call_soon(self.make)

    def confine(self, limits, is_awaited):
        pass

    def keep_all(self):
        pass

    def even_out(self, evenly):
        pass

    def keep_second_copies(self):
        pass

    def copy_next_rows(self, window, behind, has_lost_node):
        pass

    async def consider_second_copies(self, has_lost_node, training_s):
        pass

    def lacks_made_rows(self):
        return True

    def release(self, partitions):
        self.live -= set(partitions)
        self.lose(partitions)

    def unreadable(self, source):
        lost = [p for p in self.live if any((b.source, b.name) not in self.objects for b in self.blocks[p])]
        self.live -= set(lost)
        self.changed(lost)
        self.loop.call_soon(self.make)

    def lose(self, partitions):
        for partition in partitions:
            for block in self.blocks.get(partition, []):
                self.objects.pop((block.source, block.name), None)

    def make(self):
        partition = next((p for p in self.wanted if p not in self.live), None)
        if partition is None or self.stalled:
            return
        self.made[partition] += 1
        blocks = []
        for index, frame in enumerate(self.frames[partition]):
            buffers, layout = self.encode(frame)
            source, name = f"store{self.made[partition]}", f"{partition}.{index}"
            size, chunking = sum(map(len, buffers)), None
            if self.rules.chunk_bytes and self.made[partition] != 2:  # It may come back in another form.
                buffers, chunking = chunks.compress(self.rules, buffers, layout)
            self.objects[source, name] = b"".join(buffers)
            blocks.append(Block(name, source, frame.height, size, 0, layout, chunking))
        self.blocks[partition] = blocks
        self.live.add(partition)
        self.peak_bytes = max(self.peak_bytes, sum(map(len, list(self.objects.values()))))
        self.changed([partition])
        self.loop.call_soon(self.make)


class InstantGathering:
    def __init__(self, objects, ranges, readable):
        self.fileno, self.ranges = readable.fileno, ranges
        self.stored = [objects.get((r.source, r.name)) for r in ranges]

    def done(self):
        return True

    def cancel(self):
        self.stored = None

    def result(self):
        if None in self.stored:
            raise UnreadableError(f"{self.ranges[self.stored.index(None)].source} lacks it")
        pairs = zip(self.ranges, self.stored, strict=True)
        return memoryview(b"".join(data[r.offset : r.offset + r.length] for r, data in pairs))


class Rig:
    def __init__(self, frames, rules, capacity, stack, monkeypatch):
        self.rules, self.stack, self.loop = rules, stack, asyncio.new_event_loop()
        thread = threading.Thread(target=self.loop.run_forever)
        thread.start()
        stack.callback(lambda: (self.loop.call_soon_threadsafe(self.loop.stop), thread.join()))
        self.readable, writer = map(stack.enter_context, socket.socketpair())
        writer.send(b"x")
        self.stream = MemoryBlockStream(frames, rules, self.loop)
        node = SimpleNamespace(store_capacity=capacity, slots=1)

        async def start():
            routes = Routes()
            server = serve(Gate(KEY, "127.0.0.1"), routes)
            stack.callback(self.loop.call_soon_threadsafe, server.close)
            session = SimpleNamespace(
                address=server.address, routes=routes, nodes={"n": node}, on_nodes=lambda _: lambda: None
            )
            session.shunning = SimpleNamespace(on_shun=[])
            return RowService(session, self.stream, rules)

        self.service = self.run(start())
        stack.callback(lambda: self.run(self.service.close()))
        store = SimpleNamespace(
            gather=lambda runs, *_: InstantGathering(self.stream.objects, runs, self.readable)
        )
        worker = SimpleNamespace(key=KEY, store=store, node=node, lease=SimpleNamespace(slots=1))
        monkeypatch.setattr(loader, "current_worker", lambda: worker)

    def run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(60)

    def steps(self, epochs, size, epoch=0, step=0):
        """One generation. Yields each step's epoch, and every rank's batch."""
        self.run(self.service.near(epoch, step, size))
        loaders = [loader.Loader(self.service.ticket, rank) for rank in range(self.rules.workers)]
        for each in loaders:
            self.stack.callback(each.close)
        for index in range(epoch, epochs):
            passes = [each.batches(index, epochs, size, step if index == epoch else 0) for each in loaders]
            for batches in zip(*passes, strict=True):
                assert [each.rows for each in passes] == [len(batch["id"]) for batch in batches]
                yield index, batches


@pytest.fixture
def rig(monkeypatch):
    with ExitStack() as stack:
        yield lambda frames, rules, capacity=10**9: Rig(frames, rules, capacity, stack, monkeypatch)


def frames_of(counts, text=False):
    frames, first = [], 0
    for partition in counts:
        frames.append([])
        for rows in partition:
            ids = np.arange(first, first := first + rows)
            frame = pl.DataFrame({"id": ids, "x": np.stack([ids, -ids], axis=1).astype("f4")})
            frames[-1].append(frame.with_columns(text=pl.col("id").cast(pl.String)) if text else frame)
    return frames


def small_rules(workers, shuffle=True):
    return Rules(
        workers,
        1,
        shuffle,
        narrowest=2,
        wide=5,
        window_bytes=1,
        small_dataset_bytes=0,
        buffer_bytes=600,
        ranges_per_buffer=4,
    )


def ids_of(steps):
    return [(epoch, [batch["id"].tolist() for batch in batches]) for epoch, batches in steps]


def random_case(seed):
    rng = random.Random(seed)
    counts = [
        [rng.choice([1, 5, rng.randrange(1, 200)]) for _ in range(rng.choice([0, 1, 1, 2]))]
        for _ in range(rng.choice([0, 1, 2, 12, 30, 30]))
    ]
    rules = small_rules(rng.choice([1, 2, 3, 8]), rng.random() < 0.8)
    if seed % 2:  # Chunks, and blocks that are large enough to compress.
        counts = [[rows * 5 for rows in partition] for partition in counts[:12]]
        rules = replace(rules, chunk_bytes=512, fewest_chunks=rng.choice([1, 1, 1000]))
    return (
        frames_of(counts, text=rng.random() < 0.4),
        rules,
        rng.choice([1, 7, 32, 1000]),
        sum(map(sum, counts)),
    )


@pytest.mark.parametrize("seed", range(30))
def test_each_epoch_delivers_every_row_once_in_the_fewest_steps(rig, seed):
    frames, rules, size, total = random_case(seed)
    steps = list(rig(frames, rules).steps(2, size))
    for epoch in range(2):
        mine = [batches for index, batches in steps if index == epoch]
        assert len(mine) == -(-total // (rules.workers * size))
        assert sorted(row for batches in mine for batch in batches for row in batch["id"]) == list(
            range(total)
        )
    for _, batches in steps:
        for batch in batches:
            assert len(batch["id"]) <= size
            assert (batch["id"].dtype, batch["x"].dtype, batch["x"].shape[1:]) == (np.int64, np.float32, (2,))
            assert (batch["x"][:, 1] == -batch["id"]).all()
            assert "text" not in batch or batch["text"].tolist() == list(map(str, batch["id"]))
            assert all(values.flags.writeable and values.flags.c_contiguous for values in batch.values())


@pytest.mark.parametrize("seed", range(30))
def test_losses_restarts_and_small_stores_leave_the_batches_unchanged(rig, seed):
    frames, rules, size, _ = random_case(seed)
    expected, rng = ids_of(rig(frames, rules).steps(2, size)), random.Random(seed)
    rough, got = rig(frames, rules, capacity=rng.choice([1, 5000])), []
    while len(got) < len(expected):
        epoch = got[-1][0] if got else 0
        step = sum(index == epoch for index, _ in got)
        for done in islice(rough.steps(2, size, epoch, step), len(expected) // 3 + 2):
            got += ids_of([done])
            if rng.random() < 6 / len(expected):
                rough.stream.lose([partition for partition in range(len(frames)) if rng.random() < 0.3])
        if len(got) < len(expected):
            got.pop()  # The checkpoint was one step behind.
    assert got == expected


@pytest.mark.parametrize("seed", range(12))
def test_short_turns_of_planning_and_short_answers_leave_the_batches_unchanged(rig, seed, monkeypatch):
    frames, rules, size, _ = random_case(seed)
    expected = ids_of((first := rig(frames, rules)).steps(2, size))
    monkeypatch.setattr(prefetch, "BLOCKS_PER_TURN", 1)
    monkeypatch.setattr(locator, "RANGES_PER_ANSWER", 1)
    assert ids_of(rig(frames, rules).steps(2, size)) == expected
    resumed, step = rig(frames, rules), len(expected) // 4
    resumed.stream.blocks.update(first.stream.blocks)
    assert ids_of(resumed.steps(2, size, step=step)) == expected[step:]


def test_a_turn_plans_few_blocks_and_orders_nothing_before_it_has_found_the_ranks_window():
    seen, block = [], Block("name", "store", 10, 80, "", b"")
    policy = prefetch.PrefetchPolicy(small_rules(2), lambda at: seen.append(at) or [block], lambda _: ())
    policy.partitions, orders = 20_000, (None, [])
    policy.restart(prefetch.EpochRow(1, 190_000))
    while orders[0] is None:
        seen.clear()
        policy.begin_turn()
        orders = policy.orders(10**9)
        assert 0 < len(seen) <= prefetch.BLOCKS_PER_TURN
    plan = policy.plan(1)
    assert orders[0][0] == plan.order[plan.windows[plan.window_at(190_000)].start]


@pytest.mark.parametrize(("windows_in_budget", "demanded"), [(1.2, 24), (1.5, 40), (2.5, 50)])
def test_the_budget_stretches_to_complete_the_next_window(windows_in_budget, demanded):
    block = Block("name", "store", 1000, 8000, "", b"")
    policy = prefetch.PrefetchPolicy(replace(small_rules(2), wide=20), lambda _: [block], lambda _: ())
    policy.partitions = 400
    assert len(policy.orders(int(windows_in_budget * 20 * 8000))[0]) == demanded


@pytest.mark.parametrize("first_epoch", [0, 1])
def test_the_last_epoch_releases_rows_only_if_no_earlier_one_kept_them(first_epoch):
    block = Block("name", "store", 1000, 8000, "", b"")
    policy = prefetch.PrefetchPolicy(replace(small_rules(1), wide=20), lambda _: [block], lambda _: ())
    policy.partitions = 100
    for position in [(first_epoch, 0), (1, 50_000)]:
        policy.reached(0, prefetch.EpochRow(*position), 2)
        _, released = policy.orders(8000)
    assert bool(released) == bool(first_epoch)


def test_counting_rows_demands_all_that_it_may_at_once(rig, monkeypatch):
    monkeypatch.setattr(prefetch, "MOST_DEMANDED", 40)
    monkeypatch.setattr(prefetch, "MOST_BEFORE_START", 40)
    counted, unmade = rig(frames_of([[3]] * 400), small_rules(1)), []
    stream, want = counted.stream, counted.stream.want
    stream.want = lambda wanted: (unmade.append(len(set(wanted) - stream.live)), want(wanted))
    reader = loader.Loader(counted.service.ticket, 0)
    assert [reader.count_batches(epoch, 100, ()) for epoch in (0, 1)] == [12, 12]
    reader.close()
    assert 30 <= np.median(unmade) <= max(unmade) <= 80


def test_a_single_epoch_holds_producers_back_and_makes_each_partition_once(rig):
    tight = rig(frames_of([[100]] * 200), small_rules(2), capacity=32_000)
    # A nap after each step, or one rank's plea could overtake the other's word that it has moved on.
    assert sum(tight.run(asyncio.sleep(0.001, 1)) for _ in tight.steps(1, 50)) == 200
    assert tight.stream.peak_bytes <= 16_000
    assert set(tight.stream.made.values()) == {1}


def test_a_single_epoch_stays_within_the_store_when_pleas_overtake_other_news(rig):
    tight = rig(frames_of([[100]] * 200), small_rules(2), capacity=32_000)
    assert sum(1 for _ in tight.steps(1, 50)) == 200
    assert tight.stream.peak_bytes <= 24_000  # What a store keeps for objects.
    assert set(tight.stream.made.values()) == {1}


@pytest.mark.parametrize("shuffle", [False, True])
def test_rows_that_may_not_stay_are_made_again_in_each_epoch(rig, monkeypatch, shuffle):
    frames, rules = frames_of([[100]] * 100), small_rules(2, shuffle)
    expected = ids_of(rig(frames, rules).steps(3, 50))
    monkeypatch.setattr(MemoryBlockStream, "may_keep_all", False)
    tight = rig(frames, rules, capacity=32_000)
    assert ids_of(tight.steps(3, 50)) == expected
    assert tight.stream.peak_bytes <= 80_000  # Half of them.


def test_rows_stay_for_later_epochs_whatever_the_stores_hold(rig):
    tight = rig(frames_of([[100]] * 50), small_rules(2), capacity=1000)
    assert sum(1 for _ in tight.steps(3, 50)) == 150
    assert set(tight.stream.made.values()) == {1}


def test_resuming_does_not_remake_the_skipped_part(rig):
    first = rig(frames_of([[100]] * 100), small_rules(2))
    expected = ids_of(first.steps(1, 50))
    second = rig(first.stream.frames, first.rules)
    second.stream.blocks.update(first.stream.blocks)
    assert ids_of(second.steps(1, 50, step=91)) == expected[91:]
    assert len(second.stream.made) == 10


def test_a_column_whose_type_changes_between_blocks_is_refused(rig):
    frames = [[pl.DataFrame({"id": [2**60 + 1]})], [pl.DataFrame({"id": [0.5]})]]
    with pytest.raises(PlanError, match="'id' is int64 in one block of rows and float64"):
        list(rig(frames, Rules(2, 0, True)).steps(1, 1))


@pytest.mark.parametrize("size", [3, 4, 16])
@pytest.mark.parametrize("beyond", range(8))
def test_the_tail_leaves_no_batch_under_two_rows_and_resumes_from_any_step(rig, size, beyond):
    total = 3 * size * 4 + beyond
    made = rig(frames_of([[size]] * 12 + [[1]] * beyond), small_rules(3))
    expected = ids_of(made.steps(1, size))
    batches = [batch for _, step in expected for batch in step]
    assert sorted(row for batch in batches for row in batch) == list(range(total))
    assert len(expected) == 4 + (beyond > 0)
    assert all(2 <= len(batch) <= size for batch in batches)
    for step in range(1, len(expected) + 1):
        assert ids_of(made.steps(1, size, step=step)) == expected[step:]


@pytest.mark.parametrize(
    ("rules", "total", "last_lengths"),
    [
        (Rules(2, 0, True), 43, [[6, 6], [6, 5]]),
        (Rules(2, 0, True), 44, [[10, 10], [2, 2]]),
    ],
)
def test_only_a_short_tail_is_spread(rig, rules, total, last_lengths):
    steps = ids_of(rig(frames_of([[total]]), rules).steps(1, 10))
    assert [list(map(len, batches)) for _, batches in steps] == [[10, 10], *last_lengths]


def test_a_record_keeps_its_sizes_whatever_the_defaults_become():
    rules, today = small_rules(2), Rules(2, 1, True, buffer_bytes=1, partitions_per_label=1)
    assert read_header(header_of(rules) + b"the\nrest", today) == (rules, b"the\nrest")


def test_a_repeated_pass_is_the_same_and_keeps_its_rows(rig):
    tight = rig(frames_of([[100]] * 20), small_rules(1, shuffle=False), capacity=1000)
    reader = loader.Loader(tight.service.ticket, 0)
    for size in (30, 70):
        assert np.concatenate([b["id"] for b in reader.batches(0, None, size, 0)]).tolist() == list(
            range(2000)
        )
    reader.close()
    assert set(tight.stream.made.values()) == {1}


def test_the_gang_is_starved_only_while_a_rank_waits_for_unmade_rows(rig):
    slow, changes = rig(frames_of([[10]] * 4), small_rules(1)), []

    def lend(starved):
        changes.append(starved)
        slow.stream.stalled = False
        slow.stream.make()

    slow.stream.stalled, slow.service.on_starved = True, lend
    reader = loader.Loader(slow.service.ticket, 0)
    assert len(list(reader.batches(0, 1, 10, 0))) == 4
    reader.close()
    assert changes[:2] == [True, False] and not changes[-1]


def test_a_waiting_member_gets_the_error_of_the_pipeline(rig):
    broken, error = rig(frames_of([[10]]), small_rules(1)), InputError("logs.csv is truncated")
    broken.stream.stalled = True
    broken.service.on_starved = lambda starved: starved and broken.stream.failed.set_result(error)
    reader = loader.Loader(broken.service.ticket, 0)
    with pytest.raises(InputError, match="truncated"):
        list(reader.batches(0, 1, 10, 0))
    reader.close()
    assert broken.service.failed.result() is error


@pytest.mark.parametrize("text", [False, True])
@pytest.mark.parametrize("size", [1, 37, 400])
def test_preparing_changes_no_batch_whenever_it_is_called_and_whatever_is_lost(rig, size, text):
    def read(disturb):
        made = rig(frames_of([[100, 31]] * 12, text), small_rules(1))
        reader, ids = loader.Loader(made.service.ticket, 0), []
        for epoch in range(3):
            for batch in (batches := reader.batches(epoch, 3, size, 0)):
                disturb(made, reader)
                assert batches.rows == len(batch["id"])
                ids.append(batch["id"].tolist())
                if epoch == 1 and len(ids) % 3 == 0:
                    break
            disturb(made, reader)
        reader.close()
        return ids

    def prepare_and_lose(made, reader):
        if rng.random() < size / 500:
            made.stream.lose([rng.randrange(12)])
        for _ in range(rng.randrange(3)):
            reader.prepare()

    rng = random.Random(size)
    assert read(prepare_and_lose) == read(lambda *_: None)


def test_preparing_neither_waits_nor_raises(rig, monkeypatch):
    slow = rig(frames_of([[10]] * 4), small_rules(1))
    slow.stream.stalled = True
    reader = loader.Loader(slow.service.ticket, 0)
    batches = iter(reader.batches(0, 1, 1, 0))
    reader.prepare()
    slow.stream.stalled = False
    next(batches)
    monkeypatch.setattr(RowReader, "take", lambda *_: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        for _ in batches:
            try:
                reader.prepare()
            except ZeroDivisionError:
                pytest.fail("an error came out in the middle of a collective")
    reader.close()


def test_small_batches_are_made_in_runs_that_end_at_the_same_steps_whatever_was_ready():
    def reader_that_lacks(rows_at):
        def take(may_wait):
            if not may_wait and len(made_in) in rows_at:
                return None
            made_in.append(len(given))
            return RowBatch(4, {"id": np.arange(4)})

        made_in, given, ahead = [], [], SimpleNamespace(batch_bytes=0)
        reader = SimpleNamespace(take=take, ahead=ahead, row=0, epochs=1, known_rows=10**6)
        for batch in islice(loader.Batches(reader, Rules(1, 0, True), 0, 4, 0, 0), 64):
            given.append(batch)
        return set(made_in)

    assert reader_that_lacks([]) == {0, 16, 32, 48}
    assert reader_that_lacks([5, 37]) == {0, 5, 16, 32, 37, 48}


def test_a_record_of_another_plan_version_is_refused():
    opening = open_rows(None, None, name="r", workers=1, seed=0, shuffle=True, saved=b"epoch plan 0\n")
    with pytest.raises(ResumeError, match="version"):
        asyncio.run(opening)


@pytest.mark.parametrize("second", ["", "another store"])
def test_after_a_loss_a_reader_asks_again_unless_it_knows_of_second_copies(rig, second):
    made = rig(frames_of([[5000]]), small_rules(1))
    known = made.stream.known
    made.stream.known = lambda at: known(at) and [replace(block, second=second) for block in known(at)]
    made.stream.lacks_made_rows = lambda: False
    begun = [next(steps := made.steps(1, 10))]

    async def lose_a_node():
        made.service._on_nodes([], ["lost"])
        return bool(made.service._readers)

    assert made.run(lose_a_node()) == bool(second)
    assert sorted(id for _, [ids] in ids_of([*begun, *steps]) for id in ids) == list(range(5000))
