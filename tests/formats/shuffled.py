"""Prints what a checkpoint would record of each pipeline. `shuffled.json` is what release 0.7.0 printed.

The pipelines have small parcels, and hot keys, which are read in parts and split again.
"""

import asyncio
import json

import polars as pl
import xxhash

import drumline as dl
from drumline.data.block_stream import open_block_stream
from drumline.data.planner import record

c = pl.col


def wide(number, width=200):
    return number.cast(pl.String).str.pad_start(width, "x")


def hot(one_in, key):
    return pl.when(c("id") % one_in == 0).then(c("id")).otherwise(key)


def sometimes_null(frame):
    """The schema changes from one map to the next."""
    values = None if frame["id"][0] % 3 == 0 else pl.when(c("id") % 5 > 0).then(wide(c("id"), 20))
    return frame.with_columns(text=values, items=None if values is None else pl.concat_list("id", "id"))


def sized(frame):
    """This size decides where a large frame is cut."""
    return frame.with_columns(size=pl.lit(frame.estimated_size()))


def pipelines():
    skewed = dl.range(300_000, 150).with_columns(k=hot(2, 7), a=wide(c("id")))
    other = dl.range(250_000, 120).with_columns(k=c("id") * 2 + (c("id") % 1000 == 3), b=wide(c("id") * 3))
    mixed = dl.range(20_000, 200).map_batches(sometimes_null)
    return {
        "sparse": dl.range(4000, 400).repartition(3000, by="id"),
        "mixed schemas": mixed.repartition(300, by="id"),
        "sized": dl.range(1200, 120).map_batches(sometimes_null).repartition(400, by="id").map_batches(sized),
        "hot key": skewed.repartition(100, by="k"),
        "hot join": skewed.join(other, on="k"),
        "full join": skewed.join(other, on="k", how="full"),
        "aggregate": skewed.group_by("k").agg(c("a").last(), c("id").median()),
        "sort": skewed.sort("k", descending=True),
    }


def encode(frame):
    return [frame.write_ndjson().encode()], b""


async def saved(session, rows, name):
    stream = await open_block_stream(session, rows.plan, encode, name, None)
    stream.want(wanted := range(await stream.start()))
    while not all(map(stream.ready, wanted)):
        if stream.failed.done():
            raise stream.failed.result()
        await asyncio.sleep(0.05)
    blobs = b"".join(await stream.record())
    stream.close()
    return record.decode(blobs)


def summary(kept):
    """Only the last stage's digests are the same whatever the version of Polars' hash."""
    parts = [
        (key, task, part.rows, part.size, part.digest if key == "last" else "")
        for key, outputs in sorted(kept.outputs.items())
        for task, output in sorted(outputs.items())
        for part in output.parts
    ]
    return len(parts), xxhash.xxh3_64_hexdigest(
        json.dumps([parts, sorted(kept.bucket_sizes.items())]).encode()
    )


if __name__ == "__main__":
    session = dl.connect()
    found = {name: summary(session.run(saved(session, rows, name))) for name, rows in pipelines().items()}
    print(json.dumps(found, indent=1))
