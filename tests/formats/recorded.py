"""Datasets whose blocks some release has cut or ordered otherwise than the one before.

`dataset-record-7-NAME.bin` is what `record_of` gave under release 0.7.0, and running this under later ones
wrote those of 8 and 9.
Changing a dataset outdates its file.
"""

import asyncio
from pathlib import Path

import polars as pl

import drumline as dl
from drumline.data.block_stream import open_block_stream
from drumline.data.planner import record

c = pl.col


def record_of(plan, saved=None, scatter_seed=None):
    session = dl.connect()

    async def make_all():
        stream = await open_block_stream(
            session,
            plan,
            lambda frame: ([frame["id"].to_numpy()], b""),
            "rows",
            saved,
            scatter_seed=scatter_seed,
        )
        try:
            stream.want(partitions := range(await stream.start()))
            while not all(map(stream.ready, partitions)):
                if stream.failed.done():
                    raise stream.failed.result()
                await asyncio.sleep(0.01)
            return b"".join(await stream.record())
        finally:
            stream.close()

    return session.run(make_all())


def grown():
    def exploded(seeds):
        return seeds.select(id=pl.int_ranges(c("id"), c("id") + 1000)).explode("id")

    largest = dl.range(3_000_000).group_by(key=c("id") * 0).agg((c("id") * 7919 % 1_000_003).top_k(40))
    return dl.concat(
        [
            exploded(dl.range(5000, blocks=1)),
            exploded(dl.range(5000).repartition(1)).materialize(),
            exploded(dl.range(6000).map_batches(lambda frame: frame)).map_batches(
                lambda frame: frame, schema={"id": pl.Int64}
            ),
            largest.select("id").explode("id"),
        ]
    )


def by_key():
    """Rows are moved when these are cut, so that a function still gets whole keys."""
    seeds = dl.range(5000).with_columns(key=c("id") % 100).repartition(1, by="key")
    exploded = seeds.with_columns(n=pl.int_ranges(0, 1000 + c("id") * 0)).explode("n")
    return exploded.map_batches(
        lambda frame: frame.filter(c("n") < 1), schema=dict.fromkeys(["id", "key", "n"], pl.Int64)
    )


def uneven():
    is_wide = c("id") % 400 == 0
    text = c("id").cast(pl.String).str.pad_start(pl.when(is_wide).then(30_000).otherwise(1))
    ordered = dl.range(1_000_000, blocks=10).with_columns(is_wide=is_wide, text=text).sort("is_wide")
    return dl.concat([by_key().select("id"), ordered.select(id=c("id") + c("text").str.len_bytes())])


def joined():
    facts = dl.range(2_000_000).with_columns(key=c("id") % 50_000)
    totals = facts.group_by("key").agg(total=c("id").sum())
    rows = facts.join(totals, on="key").join(dl.range(900_000), on="id", how="full", coalesce=True)
    return rows.sort("total").with_row_index().repartition(by="key")


def totals():
    base = dl.range(600_000).with_columns(key=c("id") % 5000, narrow=c("id").cast(pl.Int32) % 7)
    parts = [
        base.group_by("key").agg(c("id").sum() + c("narrow").sum() + pl.len()),
        base.map_batches(lambda frame: frame).group_by("key").agg(c("id").sum()),
        base.with_columns(c("id").cum_sum() + c("narrow").rank("min") + pl.len().over("key")),
        base.random_split([0.8, 0.2], by="key")[0].random_split([0.5, 0.5], by="key")[1],
        base.sample(1000, seed=0).sample(100, seed=0),
    ]
    return dl.concat(part.select("id") for part in parts)


def keyed(count, blocks):
    key = (c("id") % 100_000).cast(pl.Int128) * pl.lit(2**64, pl.Int128) + c("id") % 500
    return dl.range(count, blocks).with_columns(key=key)


def wide_keys():
    base, few = keyed(200_000, 2), keyed(3000, 1)
    parts = [
        base.random_split([0.8, 0.2], by="key")[1],
        base.repartition(5, by="key"),
        base.repartition(3, by=pl.struct("key")),
        base.unique("key"),
        base.group_by("key").agg(c("id").sum()),
        base.join(few, on="key"),
        base.join(few, on="key", how="semi"),
        base.join(few, on="key", how="full").drop_nulls("id"),
    ]
    return dl.concat(part.select("id") for part in parts)


def fenced():
    base = dl.range(300_000).with_columns(key=c("id") % 5000, x=c("id") * 2, y=c("id") % 7)
    distinct, both = base.unique("id"), c("x", "y")
    keyed = base.repartition(by="key")
    parts = [
        distinct.unique("key").join(distinct.sample(10, seed=0), on="id", how="anti"),
        dl.range(1_500_000, blocks=1).map_batches(lambda frame: frame.head(1)),
        dl.range(5000).join(keyed, left_on="id", right_on="key").map_batches(lambda frame: frame.head(1)),
        base.group_by("key").agg((both * 2).sum(), (both + c("^id$")).max().name.suffix("2")).select(id="x"),
        base.with_columns(c("id").rolling_sum(3)).drop_nulls(),
    ]
    return dl.concat(part.select("id") for part in parts)


def sorted_for_a_function():
    keyed = dl.range(2000, 4).with_columns(user=pl.col("id") % 10).repartition(3, by="user")
    return keyed.sort("id", descending=True).map_batches(lambda frame: frame, schema=keyed.schema)


def over_time():
    """Sums of floats show where the sorted rows were cut."""
    rows = dl.range(1_500_000).with_columns(key=c("id") % 5 // 4, at=c("id") * 7919 % 10**6, x=c("id").sqrt())
    hourly = dl.range(1000).select(at=c("id") * 1000, wind=c("id") % 7)
    sums = c("x").cum_sum().over("key", order_by="at") + c("x").rolling_sum_by("at", "900000i").over("key")
    rows = rows.with_columns(sums=sums).join_asof(hourly, on="at")
    return rows.select(id=(c("sums") * 2**20).cast(pl.Int64) + c("wind"))


def scattered():
    return (
        dl.range(2_000_000)
        .map_batches(lambda frame: frame.with_columns(rows=frame.height))
        .select(c("id") + c("rows"))
    )


def widened():
    """Its lists of texts, Booleans and categories are cut otherwise from version 9."""
    text = (c("id") % 7).cast(pl.String)
    return dl.range(500_000, blocks=1).select(
        "id", words=pl.concat_list(text, text), is_even=c("id") % 2 == 0, kind=text.cast(pl.Categorical)
    )


DATASETS = {
    "grown": grown,
    "uneven": uneven,
    "joined": joined,
    "totals": totals,
    "wide-keys": wide_keys,
    "fenced": fenced,
    "sorted": sorted_for_a_function,
    "over-time": over_time,
}


def kept(name, version=7):
    return Path(__file__).with_name(f"dataset-record-{version}-{name}.bin")


if __name__ == "__main__":
    with dl.connect(nodes=1, slots=2):
        kept("widened", record.VERSION).write_bytes(record_of(widened().plan))
