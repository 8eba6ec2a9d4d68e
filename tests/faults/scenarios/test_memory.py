"""Memory collapse: rows ten times the stores, made four times as fast as they are read."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.faults.scenarios.watched_run import ROW_BYTES, ROWS, SIZE, STORES_BYTES, Run
from tests.faults.scenarios.wide_rows import BLOCK_ROWS


@pytest.mark.parametrize("workers", [3, 5], ids=["a free slot on each node", "one free slot"])
def test_for_one_epoch_producers_slow_down_and_next_to_nothing_spills(make_cluster, workers):
    assert ROWS * ROW_BYTES >= 10 * STORES_BYTES
    run = Run(make_cluster(**SIZE), 1, workers=workers).watch()
    run.check_exact()
    print(f"{run.most_ahead:,} bytes ahead, {run.spilled:,} spilled")
    assert run.most_ahead <= 2 * STORES_BYTES
    assert run.spilled <= ROWS * ROW_BYTES / 50
    assert run.gates.passes("block") < 1.5 * ROWS / BLOCK_ROWS  # Slow tasks are raced, but none is dropped.
    assert run.remade_blocks <= 0.05 * ROWS / BLOCK_ROWS


@pytest.mark.parametrize("workers", [3, 5], ids=["a free slot on each node", "one free slot"])
def test_for_one_scattered_epoch_one_copy_of_the_rows_spills(make_cluster, workers):
    run = Run(make_cluster(**SIZE), 1, "--scattered", workers=workers)
    with ThreadPoolExecutor() as pool:  # A status takes longer than a sample of the memory.
        ahead = pool.submit(run.most_mixed_ahead)
        run.watch().check_exact()
    print(f"{ahead.result():,} bytes ahead, {run.spilled:,} spilled, {run.spilled_before_steps:,} before")
    assert 0 < ahead.result() <= 2 * STORES_BYTES
    assert run.spilled - run.spilled_before_steps <= STORES_BYTES + ROWS * ROW_BYTES / 50
    assert run.spilled <= 1.1 * ROWS * ROW_BYTES
    assert run.gates.passes("block") < 1.5 * ROWS / BLOCK_ROWS
    assert run.remade_blocks <= 0.05 * ROWS / BLOCK_ROWS


@pytest.mark.parametrize(
    "options",
    [[], ["--shuffled"], ["--scattered"], ["--shuffled", "--scattered"]],
    ids=["mapped", "shuffled", "mapped and scattered", "shuffled and scattered"],
)
def test_for_several_epochs_rows_spill_and_a_worker_killed_for_memory_is_retried(make_cluster, options):
    run = Run(make_cluster(**SIZE), 3, f"--doomed-row={ROWS // 2}", *options).watch()
    run.check_exact()
    assert run.gates.passes("killed")
    assert run.spilled >= ROWS * ROW_BYTES - STORES_BYTES
    assert run.gates.passes("block") < 1.5 * ROWS / BLOCK_ROWS  # Slow tasks are raced, but none is dropped.
    assert run.remade_blocks <= 0.05 * ROWS / BLOCK_ROWS
