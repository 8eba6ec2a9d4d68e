"""Shuffles still cut the blocks that the last release's checkpoints recorded."""

import json
from pathlib import Path

PROGRAM = Path(__file__).with_name("shuffled.py")


def test_shuffles_give_the_blocks_of_the_last_release(make_cluster):
    cluster = make_cluster(nodes=3, slots=1, memory="32MB")
    found = json.loads(cluster.run(PROGRAM.read_text()).stdout)
    assert found == json.loads(PROGRAM.with_suffix(".json").read_text())
