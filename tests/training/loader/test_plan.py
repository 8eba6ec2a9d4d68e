"""Seeded properties of the epoch plan."""

import random
from collections import namedtuple

import numpy as np
import pytest
import xxhash

from drumline.training.loader.assignment import assign
from drumline.training.loader.labels import Label
from drumline.training.loader.plan import MB, EpochPlan, Rules

Block = namedtuple("Block", "rows size labels", defaults=[()])
KEPT_SIZES = {
    "narrowest": 8,
    "wide": 256,
    "widest": 4096,
    "first_epoch_windows": 20,
    "first_window": 64,
    "window_bytes": 16 * MB,
    "small_dataset_bytes": 256 * MB,
    "buffer_bytes": 2 * MB,
    "ranges_per_buffer": 32,
    "partitions_per_label": 0,
    "most_ranges_per_buffer": 0,
    "fewest_batch_rows": 0,
    "chunk_bytes": 0,
    "fewest_chunks": 0,
    "large_gang": 0,
    "traded_one_in": 0,
}
CHUNK_SIZES = {"chunk_bytes": MB // 8, "fewest_chunks": 16, "large_gang": 16, "traded_one_in": 16}

RowRange = namedtuple("RowRange", "partition block start stop")


def ranges_of(buffer):
    return list(map(RowRange, *buffer.ranges.tolist()))


def random_case(seed):
    rng = random.Random(seed)

    def block():
        rows = rng.choice([0, 1, rng.randrange(10), rng.randrange(400)])
        return Block(rows, rows * rng.choice([8, 8, 8, 76, 3000]))

    count = rng.choice([0, 1, 3, 20, 90])
    dataset = [[block() for _ in range(rng.choice([0, 1, 1, 3]))] for _ in range(count)]
    rules = Rules(
        workers=rng.choice([1, 2, 3, 7, 16, 50]),
        seed=rng.randrange(-5, 2**70),
        shuffle=rng.random() < 0.7,
        narrowest=rng.choice([1, 4]),
        wide=rng.choice([4, 16]),
        window_bytes=rng.choice([1, 5000, MB]),
        small_dataset_bytes=rng.choice([0, MB]),
        widest=rng.choice([5, 4096]),
        buffer_bytes=rng.choice([500, 4000, MB]),
        ranges_per_buffer=rng.choice([1, 5, 32]),
        chunk_bytes=rng.choice([0, 1, 100, 700]),
        fewest_chunks=rng.choice([1, 16]),
        traded_one_in=rng.choice([1, 4, 16]),
    )
    return rules, dataset, rng.randrange(3)


def whole_plan(rules, dataset, epoch):
    plan = EpochPlan(rules, epoch, len(dataset), dataset.__getitem__, lambda block: block.labels)
    plan.extend()
    assert plan.complete
    return plan


def streams(plan, dataset):
    """Each rank's rows in order, as their numbers in the dataset."""
    rules, first_ids, total = plan.rules, {}, 0
    for partition, blocks in enumerate(dataset):
        for index, block in enumerate(blocks):
            first_ids[partition, index], total = total, total + block.rows
    result = [[] for _ in range(rules.workers)]
    for index, window in enumerate(plan.windows):
        assignment = window.rows and assign(plan, index)
        for rank, stream in enumerate(result if assignment else []):
            for buffer in assignment.buffers(rank, len(stream)):
                assert buffer.first_row == len(stream)
                assert all(
                    0 <= r.start < r.stop <= dataset[r.partition][r.block].rows for r in ranges_of(buffer)
                )
                ids = [
                    first_ids[r.partition, r.block] + np.arange(r.start, r.stop) for r in ranges_of(buffer)
                ]
                stream += np.concatenate(ids)[rules.buffer_order(plan.epoch, rank, buffer.rows)].tolist()
    return result


@pytest.mark.parametrize("seed", range(150))
def test_every_row_is_dealt_once_and_ranks_stay_level(seed):
    rules, dataset, epoch = random_case(seed)
    total = sum(block.rows for blocks in dataset for block in blocks)
    assigned = streams(whole_plan(rules, dataset, epoch), dataset)
    assert sorted(row for stream in assigned for row in stream) == list(range(total))
    assert list(map(len, assigned)) == [
        len(range(rank, total, rules.workers)) for rank in range(rules.workers)
    ]
    if not rules.shuffle:
        assert all(stream == sorted(stream) for stream in assigned)


@pytest.mark.parametrize("seed", range(50))
def test_the_order_in_which_partitions_are_made_does_not_matter(seed):
    rules, dataset, epoch = random_case(seed)
    made = {}
    plan = EpochPlan(rules, epoch, len(dataset), made.get)
    for partition in random.Random(seed).sample(range(len(dataset)), len(dataset)):
        made[partition] = dataset[partition]
        plan.extend()
    assert streams(plan, dataset) == streams(whole_plan(rules, dataset, epoch), dataset)


@pytest.mark.parametrize("seed", range(50))
def test_any_row_is_found_in_its_buffer_and_buffers_are_bounded(seed):
    rules, dataset, epoch = random_case(seed)
    plan = whole_plan(rules, dataset, epoch)
    total = plan.forming.first_index
    for row_index in random.Random(seed).sample(range(total), min(total, 20)):
        row, rank = divmod(row_index, rules.workers)
        assignment = assign(plan, index := plan.window_at(row_index))
        buffers = list(assignment.buffers(rank, row))
        assert buffers[0].first_row <= row < buffers[0].first_row + buffers[0].rows
        first_row = rules.rows_below(plan.windows[index].first_index, rank)
        again = list(assignment.buffers(rank, first_row))[-len(buffers) :]
        assert [b._replace(ranges=ranges_of(b)) for b in buffers] == [
            b._replace(ranges=ranges_of(b)) for b in again
        ]
        usual = max(rules.buffer_bytes, rules.chunk_bytes * rules.ranges_per_buffer)
        assert all(buffer.size <= 2 * usual or buffer.rows == 1 for buffer in buffers)
    assert plan.window_at(total) == len(plan.windows)


@pytest.mark.parametrize(
    ("partitions", "size", "epoch", "widths"),
    [
        (160, 4 * MB, 0, [8] * 20),
        (1000, 4 * MB, 0, [50] * 20),
        (64, 100, 0, [24, 40]),
        (1024, 100, 0, [102, 103, 256, 563]),
        (16, 100, 0, [8, 8]),
        (64, 100, 1, [64]),
        (1024, 4 * MB, 1, [256] * 4),
    ],
)
def test_the_first_epoch_streams_and_later_ones_mix_widely(partitions, size, epoch, widths):
    plan = whole_plan(Rules(4, 0, True), [[Block(10, size)]] * partitions, epoch)
    assert [window.stop - window.start for window in plan.windows] == widths


def test_without_shuffling_every_epoch_is_the_same():
    dataset = [[Block(100, MB)]] * 50
    first, later = (streams(whole_plan(Rules(3, 0, False), dataset, epoch), dataset) for epoch in (0, 1))
    assert first == later


@pytest.mark.parametrize("epoch", [0, 1])
def test_each_batch_of_each_rank_spans_sorted_input(epoch):
    dataset = [[Block(4000, 4 * MB)]] * 200
    for stream in streams(whole_plan(Rules(4, 0, True), dataset, epoch), dataset):
        batches = np.reshape(stream[: len(stream) // 256 * 256], (-1, 256))
        assert min(len(set(quarters)) for quarters in (batches // 200_000).tolist()) == 4


def test_ranks_get_other_rows_in_each_epoch_and_for_each_seed():
    dataset = [[Block(1000, 8000)]] * 40
    first, later, reseeded = (
        set(streams(whole_plan(Rules(4, seed, True), dataset, epoch), dataset)[0])
        for seed, epoch in [(0, 0), (0, 1), (1, 0)]
    )
    assert len(first & later) < len(first) / 2
    assert len(first & reseeded) < len(first) / 2


@pytest.mark.parametrize(
    ("labels", "widths"),
    [(1, [8] * 20), (2, [16] * 10), (10, [64, 96]), (160, [160])],
)
def test_windows_are_as_wide_as_sorted_labels_need(labels, widths):
    dataset = [[Block(10, 4 * MB, [Label("y", partition * labels // 160, 1)])] for partition in range(160)]
    plan = whole_plan(Rules(4, 0, True), dataset, 0)
    assert [window.stop - window.start for window in plan.windows] == widths


@pytest.mark.parametrize(("per_block", "runs"), [(1, 32), (10, 200), (60, 512)])
def test_a_buffer_has_a_range_for_each_sorted_label_up_to_a_limit(per_block, runs):
    dataset = [[Block(12_000, 4 * MB, [Label("y", at, per_block)])] for at in range(20)]
    buffer = next(assign(whole_plan(Rules(2, 0, True), dataset, 0), 0).buffers(0, 0))
    assert runs <= len(ranges_of(buffer)) <= runs + len(dataset)  # A run is cut where a block ends.


@pytest.mark.parametrize("seed", range(20))
def test_the_last_window_has_every_label_in_proportion(seed):
    rng = np.random.default_rng(seed)
    labels = np.repeat(np.arange(count := rng.integers(2, 40)), rng.integers(8, 60, count))
    plan = whole_plan(Rules(4, seed, True), [[Block(10, 4 * MB, [Label("y", y, 1)])] for y in labels], 0)
    last = labels[plan.order[plan.windows[-1].start :]]
    shares = np.bincount(last, minlength=count) / len(last) / (np.bincount(labels) / len(labels))
    assert shares.min() > 0.6 and shares.max() < 1.4


@pytest.mark.parametrize(
    ("rules", "labels", "digest"),
    [
        (Rules(3, 5, True, **(KEPT_SIZES | {"partitions_per_label": 6})), 4, "18e21c412ab977bf"),
        (Rules(3, 5, True, **(KEPT_SIZES | CHUNK_SIZES)), 1, "d557f51634514903"),
    ],
)
def test_the_plan_changes_only_with_its_version_or_sizes(rules, labels, digest):
    dataset = [
        [Block(100 + 7 * at, (1 + at % 5) * MB, [Label("y", at * labels // 150, 1)])] for at in range(150)
    ]
    assigned = [streams(whole_plan(rules, dataset, epoch), dataset) for epoch in (0, 1)]
    assert xxhash.xxh3_64_hexdigest(repr(assigned).encode()) == digest


def large_case(workers):
    """Blocks of about fifty chunks, and ten buffers for each rank in a later window."""
    dataset = [[Block(rows := 700 + at % 9 * 30, 64 * rows)] for at in range(256)]
    return Rules(
        workers, 3, True, chunk_bytes=1024, large_gang=1, buffer_bytes=16_384, window_bytes=1
    ), dataset


@pytest.mark.parametrize("workers", [8, 40])
def test_ranks_keep_most_of_a_large_dataset_and_trade_the_rest(workers):
    rules, dataset = large_case(workers)
    first, second, third = (streams(whole_plan(rules, dataset, epoch), dataset) for epoch in range(3))
    for before, after in [(first, second), (second, third)]:
        staying = sum(len(set(one) & set(other)) for one, other in zip(before, after, strict=True))
        assert 0.75 < staying / sum(map(len, after)) < 0.95
        assert all(len(set(a[:256]) & set(b[:256])) < 64 for a, b in zip(before, after, strict=True))


def test_rows_at_home_are_the_ranks_own_in_every_epoch():
    rules, dataset = large_case(8)
    homes = {}
    for epoch in range(3):
        assignment, at_home = assign(whole_plan(rules, dataset, epoch), 0), []
        for rank in range(rules.workers):
            for buffer in assignment.buffers(rank, 0):
                for at, rows in enumerate(ranges_of(buffer)):
                    at_home.append(at in buffer.at_home)
                    assert not at_home[-1] or homes.setdefault((rows.partition, rows.start), rank) == rank
        assert np.mean(at_home) > 0.85


@pytest.mark.parametrize("epoch", [0, 1])
def test_each_batch_of_each_rank_spans_a_large_sorted_dataset(epoch):
    rules, dataset = large_case(8)
    assigned = streams(whole_plan(rules, dataset, epoch), dataset)
    for stream in assigned:
        batches = np.reshape(stream[: len(stream) // 128 * 128], (-1, 128))
        assert min(len(set(each)) for each in (batches * 4 // sum(map(len, assigned))).tolist()) == 4


@pytest.mark.parametrize("sizes", [{}, {"chunk_bytes": 0}, {"shuffle": False}])
def test_a_window_past_four_billion_rows_gives_each_row_to_one_rank(sizes):
    """The last of 79 billion rows. Few, huge buffers keep it quick."""
    block = Block(2**29 + 1, 8 * (2**29 + 1))
    large = {"buffer_bytes": 2**32, "chunk_bytes": 2**28, "narrowest": 16, "wide": 16, "window_bytes": 2**36}
    plan = whole_plan(Rules(**{"workers": 3, "seed": 1, "shuffle": True} | large | sizes), [[block]] * 148, 1)
    index = len(plan.windows) - 2
    window, ranges = plan.windows[index], []
    assert plan.windows[-1].end_index == 148 * block.rows > 79 * 10**9
    assert window.rows > 2**32
    for rank in range(3):
        row = plan.rules.rows_below(window.first_index, rank)
        for buffer in assign(plan, index).buffers(rank, row):
            assert buffer.first_row == row
            row, ranges = row + buffer.rows, ranges + ranges_of(buffer)
        assert row == plan.rules.rows_below(window.end_index, rank)
    reached = dict.fromkeys(plan.order[window.start : window.stop], 0)
    for rows in sorted(ranges):
        assert reached[rows.partition] == rows.start
        reached[rows.partition] = rows.stop
    assert set(reached.values()) == {block.rows}
