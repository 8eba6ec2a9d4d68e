"""Paths in a pickle follow the program's folder."""

import argparse
import pickle
from pathlib import Path

import pytest

from drumline.runtime.code.relocating import relocated

OLD, NEW = "/disk/n0/scratch/j1/program.1", "/another/disk/scratch/j7/program.12"


def values_in(folder):
    file = Path(folder, "a.csv")
    return [
        Path(folder),
        {file: argparse.Namespace(again=file, text=f"--config={folder}/b.toml")},
        [Path(folder, str(at)) for at in range(9000)],  # Several frames, and long reads of the memo.
        folder,
    ]


@pytest.mark.parametrize("protocol", [4, 5])
def test_texts_and_paths_lead_to_the_new_folder(protocol):
    moved = pickle.loads(relocated(pickle.dumps(values_in(OLD), protocol), OLD, NEW))
    assert moved == values_in(NEW)


def test_a_pickle_within_a_pickle_does_too():
    inner = pickle.loads(relocated(pickle.dumps([pickle.dumps(values_in(OLD))]), OLD, NEW))[0]
    assert pickle.loads(inner) == values_in(NEW)


def test_other_values_stay():
    others = [f"{OLD}0/a", Path(f"{OLD}0"), Path(OLD).parent, OLD.encode(), b"\x80\x04\xff" + OLD.encode()]
    assert pickle.loads(relocated(pickle.dumps(others), OLD, NEW)) == others
