"""The collector, the pace and the stored format. No cluster."""

import msgspec
import pytest

from drumline.errors import GangFailedError, ResumeError
from drumline.protocol.node_messages import ArtifactPart
from drumline.runtime.nodes.health import NodeHealth
from drumline.training.checkpoints.assembler import CheckpointAssembler, StagedCheckpoint
from drumline.training.checkpoints.format import Packed, Position, RankState, decode_manifest
from drumline.training.checkpoints.pace import CheckpointPace
from drumline.training.checkpoints.sharing import uploads_of
from drumline.training.messages import Sender, SnapshotTaken


def taken(rank, serial=1, batch_size=8, cost_s=0.0, waited_s=0.0):
    nothing = Packed([], [])
    state = RankState({"w": Packed(["model"], [])}, nothing, nothing, None)
    parts = [] if rank else [ArtifactPart("model", 10**6, objects=[("store", "name")])]
    position = Position(0, serial, serial, batch_size)
    return SnapshotTaken(Sender("r1", 0, rank), serial, position, state, parts, cost_s, waited_s)


def test_a_snapshot_needs_every_rank_at_one_step():
    collector = CheckpointAssembler(2)
    assert [collector.add(each) for each in (taken(1), taken(1), taken(0, serial=2))] == [None] * 3
    assert collector.add(taken(0)) == StagedCheckpoint([taken(0), taken(1)])


def test_ranks_with_different_batch_sizes_are_named():
    collector = CheckpointAssembler(2)
    collector.add(taken(0))
    with pytest.raises(GangFailedError, match=r"rank 0 .* size 8, but rank 1 .* size 9"):
        collector.add(taken(1, batch_size=9))


def test_equal_models_are_stored_once():
    artifact, [root, model] = StagedCheckpoint([taken(0), taken(1)]).to_artifact({"data": [("p", b"pins")]})
    assert model.objects == [("store", "name")]
    manifest = decode_manifest(root.inline)
    assert (root.digest, manifest.parts) == (artifact.root, ["model"])
    assert [manifest.inline[digest] for digest in manifest.records["data"]] == [b"pins"]


@pytest.mark.parametrize("size", [1, 3, 16])
def test_each_piece_is_handed_over_once_by_a_rank_that_has_it_and_the_work_is_even(size):
    model = [f"model{blob}" for blob in range(48)]
    held = [[*model, f"own{rank}", f"pair{rank // 2}"] for rank in range(size)]
    uploads = [[upload.digest for upload in uploads_of(rank, held)] for rank in range(size)]
    assert sorted(digest for own in uploads for digest in own) == sorted(set().union(*held))
    for own, digests in zip(uploads, held, strict=True):
        assert set(own) <= set(digests)
        assert len(set(own) & set(model)) == len(model) // size


def test_an_unknown_format_is_refused():
    with pytest.raises(ResumeError, match="format 99"):
        decode_manifest(msgspec.msgpack.encode({"version": 99, "other": "fields"}))


@pytest.mark.parametrize(
    ("fixed_s", "costs_s", "least_s", "most_s"),
    [
        (None, [0.001] * 3, 0.5, 0.5),
        (None, [0.001, 0.001, 1], 0.5, 0.5),
        (None, [0.1] * 4, 10, 20),
        (None, [0.03], 1.6, 1.7),
        (None, [0.03, 0.03], 4.9, 5.1),
        (None, [2], 10, 10),
        (None, [2, 2], 100, 400),
        (2, [1] * 3, 2, 2),
    ],
)
def test_the_pace_stretches_only_for_a_lasting_cost(fixed_s, costs_s, least_s, most_s):
    pace = CheckpointPace(fixed_s)
    for cost_s in costs_s:
        pace.on_saved(StagedCheckpoint([taken(0), taken(1, cost_s=cost_s)]), saving_s=0.01)
    assert least_s <= pace.interval_s <= most_s


def test_the_pace_stretches_for_the_bytes_that_changed():
    pace, intervals_s = CheckpointPace(None), []
    for head in ("first", "second"):
        parts = [ArtifactPart("frozen", 800 * 10**6), ArtifactPart(head, 80 * 10**6)]
        pace.on_saved(StagedCheckpoint([msgspec.structs.replace(taken(0), parts=parts)]), saving_s=0.01)
        intervals_s.append(pace.interval_s)
    assert intervals_s == [110, 10]


class Lives:
    """A pace whose checkpoints would come every 100 s if nothing were lost."""

    def __init__(self):
        self.now = 0
        self.pace = CheckpointPace(None, lambda: self.now)
        self.save(), self.save()

    def save(self):
        self.pace.on_saved(StagedCheckpoint([taken(0, cost_s=0.6)]), saving_s=0.01)

    def lose_after(self, seconds):
        self.now += seconds
        self.pace.on_lost()
        self.pace.on_begun()


def test_the_pace_follows_the_rate_of_loss():
    lives = Lives()
    assert lives.pace.interval_s == pytest.approx(100)
    lives.lose_after(6)
    assert lives.pace.interval_s == 2
    lives.now += 120
    assert lives.pace.interval_s == pytest.approx(12)
    lives.now += 10_000
    assert lives.pace.interval_s == pytest.approx(100)


def test_other_machines_deaths_and_a_lost_programs_past_set_the_pace_too():
    lives = Lives()
    for _ in range(40):
        lives.now += 5
        lives.pace.on_machine_lost(gangs_share=1 / 6)
    assert lives.pace.interval_s == pytest.approx(6) and not lives.pace.is_starved
    lives.now += 100_000
    assert lives.pace.interval_s == pytest.approx(100)
    (lives := Lives()).pace.on_taken_over(life_s=30)
    assert lives.pace.interval_s == pytest.approx(6)


def test_a_gang_that_was_lost_twice_without_saving_saves_at_once():
    lives = Lives()
    lives.lose_after(60)
    assert not lives.pace.is_starved
    lives.lose_after(60)
    assert (lives.pace.is_starved, lives.pace.interval_s) == (True, 0.5)
    lives.save()
    assert not lives.pace.is_starved and lives.pace.interval_s > 5


def test_a_pair_that_could_not_talk_is_remembered_once():
    health = NodeHealth()
    for pair in [("n0", "n1"), ("n0", "n1")]:
        health.note_broken_link(pair)
    assert health.broken_links == [("n0", "n1")]


def test_the_pace_counts_the_wait_that_every_rank_had():
    def interval_s(*waits_s):
        pace = CheckpointPace(None)
        pace.on_saved(
            StagedCheckpoint([taken(rank, waited_s=wait) for rank, wait in enumerate(waits_s)]), 0.01
        )
        return pace.interval_s

    assert interval_s(0, 0.09) == interval_s(0, 0) < interval_s(0.03, 0.03) == interval_s(0.03, 0.09)
