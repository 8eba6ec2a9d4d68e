"""The cases of `operators.py` whose two systems make different calls, or whose result is not lazy."""

import shutil
from pathlib import Path


def method_cases(pl, dl, folder: Path) -> dict:
    """For each method, a function that takes either system's file reader and does the work.

    It returns a function that gives a frame to compare, which is not timed.
    """
    value, group = pl.col("value"), pl.col("group")

    def case(work, answer=lambda result: result):
        def run(read):
            data = read("parquet", folder / "parquet")
            result = work(data, isinstance(data, dl.Dataset))
            return lambda: answer(result)

        return run

    def sample(data, is_ours):
        size = {"fraction": 0.01, "seed": 0}
        return data.sample(**size).collect() if is_ours else data.collect().sample(**size)

    def split(data, is_ours):
        if is_ours:
            return data.split([0.99, 0.01], by="key", name="held out")[1].collect()
        return data.filter(pl.col("key").hash() % 100 == 0).collect()

    def write(key):
        def work(data, is_ours):
            target = folder / f"written {is_ours}"
            data = data.with_columns(part=key)
            (data if is_ours else data.collect()).write_parquet(target, partition_by="part")
            return target

        def answer(target):
            sums = pl.scan_parquet(target).group_by("part").agg(pl.len(), value.sum()).sort("part").collect()
            shutil.rmtree(target)
            return sums

        return case(work, answer)

    def scale(data, is_ours):
        if is_ours:
            scaled = dl.Scaler.fit(data, ["key", "value"]).transform(data)
        else:
            both = pl.col("key", "value")
            scaled = data.with_columns((both - both.mean()) / both.std())
        return scaled.filter(value < -1.7).collect()

    def encode(data, is_ours):
        if is_ours:
            return dl.Vocabulary.fit(data, "text").transform(data).filter(pl.col("text") < 1000).collect()
        counts = data.group_by("text").len().sort("len", "text", descending=[True, False])
        known = counts.with_row_index("code", 1).collect()
        codes = pl.col("text").replace_strict(known["text"], known["code"], default=0, return_dtype=pl.Int64)
        return data.with_columns(codes).filter(pl.col("text") < 1000).collect()

    hot = pl.when(group < 333).then(0).otherwise(group)
    return {
        "method describe": case(lambda data, _: data.describe()),
        "method describe hot": case(lambda data, _: data.select(hot=hot, value=value).describe()),
        "method sample": case(sample, lambda rows: pl.select(rows["id"].n_unique())),
        "method split": case(split, lambda rows: rows.select(pl.len() > 0)),
        "method write 3 partitions": write(group % 3),
        "method write hot partitions": write(hot),
        "method scaler": case(scale),
        "method vocabulary": case(encode),
    }
