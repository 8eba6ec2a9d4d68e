"""A share of the seeded random-fault runs, for 3 epochs. `random_runs` does any number of whole ones."""

import pytest

from tests.faults.random_runs import run_seed
from tests.faults.schedule import (
    ROOMY,
    Fault,
    Schedule,
    draw,
    draw_with_links,
    draw_with_move,
    draw_with_replicas,
    draw_with_resets,
    draw_with_sickness,
)
from tests.faults.trial import RESIZING, TABLES, prepare
from tests.support.network import namespaces_work
from tests.support.seccomp import skip_without_file_guard


# A power loss and a killed program; cut links under load; three controllers and lost disks under load.
@pytest.mark.parametrize("seed", [3, 4, 5])
def test_random_faults_break_no_promise(seed, short_job, tmp_path):
    if draw(seed, short_job.steps, short_job.epochs).namespaces and not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    outcome = run_seed(seed, short_job, tmp_path)
    assert outcome.problems == {}
    assert outcome.faults


# Flapping, two-way and partial cuts; resets and lost large packets.
@pytest.mark.parametrize("seed", [4, 8])
def test_a_job_goes_on_after_its_links_are_repaired(seed, short_job, tmp_path):
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    outcome = run_seed(seed, short_job, tmp_path, draw_with_links)
    assert outcome.problems == {}
    assert outcome.faults


@pytest.mark.parametrize("seed", [0, 1])
def test_sick_nodes_break_no_promise(seed, short_job, tmp_path):
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    outcome = run_seed(seed, short_job, tmp_path, draw_with_sickness)
    assert outcome.problems == {}
    assert outcome.faults


@pytest.mark.parametrize("seed", [0, 1])
def test_resets_of_any_connection_break_no_promise(seed, short_job, tmp_path):
    if not namespaces_work():
        pytest.skip("needs iproute2, nftables and the right to make network namespaces")
    outcome = run_seed(seed, short_job, tmp_path, draw_with_resets)
    assert outcome.problems == {}
    assert outcome.faults


def test_a_fault_beside_a_move_breaks_no_promise(job, tmp_path):
    skip_without_file_guard()
    outcome = run_seed(0, job, tmp_path, draw_with_move)
    assert outcome.problems == {}
    assert outcome.copies and outcome.faults


def test_faults_among_replicas_break_no_promise(job, tmp_path):
    skip_without_file_guard()
    outcome = run_seed(0, job, tmp_path, draw_with_replicas)
    assert outcome.problems == {}
    assert outcome.copies and outcome.faults


def test_tables_keep_their_bits_under_random_faults(small_logs, tmp_path):
    outcome = run_seed(3, prepare(small_logs, tmp_path, epochs=3, **TABLES), tmp_path)
    assert outcome.problems == {}
    assert outcome.faults


def test_faults_that_crowd_a_gang_break_no_promise(small_logs, tmp_path):
    """The faults are written out, because whether a drawn one makes ranks share slots depends on timing."""
    faults = (
        Fault("wipe", "node", point=50, delay_s=0, duration_s=6, for_good=False, pick=0),
        Fault("kill process", "worker", point=130, delay_s=0, duration_s=0, for_good=False, pick=0),
    )
    schedule = Schedule(
        1, ROOMY, namespaces=False, submitted=False, load=False, checkpoint_every=40, faults=faults
    )
    outcome = run_seed(0, prepare(small_logs, tmp_path, epochs=3, **RESIZING), tmp_path, lambda *_: schedule)
    assert outcome.problems == {}
    assert outcome.has_shared and outcome.has_had_own_slots
