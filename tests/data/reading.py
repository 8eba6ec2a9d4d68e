"""Reads a dataset's files in this process, as executors would, but with splits of any size."""

import pickle

import polars as pl

from drumline.data.sources.source import PLAIN_SCAN, Tally


def read(dataset, split_bytes=1 << 25, columns=None, predicate=None, tally=None, options=PLAIN_SCAN):
    source = dataset.plan.source
    remote = pickle.loads(pickle.dumps(source.for_executors()))
    splits = pickle.loads(pickle.dumps(source.splits(source.pin(), split_bytes)))
    tally = Tally() if tally is None else tally
    frames = [frame for split in splits for frame in remote.read([split], columns, predicate, tally, options)]
    assert all(
        frame.schema == {name: dataset.schema[name] for name in columns or dataset.schema} for frame in frames
    )
    return pl.concat(frames)


def write(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path
