"""Random writes, compactions and changes by hand. Each read must equal a plain model of the table."""

import itertools
import os
import random
import re

import polars as pl
import pytest

import drumline as dl
from drumline.data.files.receipts import is_within
from drumline.data.write.output_folder import Folder

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")

SEEDS, STEPS = int(os.environ.get("TABLE_SEEDS", 3)), 30
PARTITIONS = [f"{above}/day={day}" for above in ("", "/inner") for day in range(3)]
FOLDERS = ["", "", "", "/inner", "/inner/deeper", *PARTITIONS[:4]]


class History:
    """`model` has the ids that lie in each folder, and a folder is named from the table."""

    def __init__(self, name, options, seed):
        self.name, self.options, self.random = name, {"storage_options": options}, random.Random(seed)
        self.files, self.path = (folder := Folder(name, options)).destination, folder.path
        self.model, self.backups, self.ids, self.put_back = {}, [], itertools.count(), set()
        self.restored = {}  # The folders whose files were put there by hand, and where those were written.

    def run(self, steps):
        changes = [self.write, self.compact, self.drop, self.back_up, self.restore, self.replace_some]
        for change in self.random.choices(changes, [4, 2, 1, 2, 2, 2], k=steps):
            change()
            for folder in "", self.random.choice(FOLDERS):
                self.check(folder)

    def within(self, folder):
        return {each: ids for each, ids in self.model.items() if is_within(each, folder)}

    def replace(self, folder, contents):
        kept = {each: ids for each, ids in self.model.items() if not is_within(each, folder)}
        self.model = kept | {folder + below: ids for below, ids in contents.items() if ids}
        self.restored = {each: home for each, home in self.restored.items() if each in kept}

    def rows(self, folder):
        only_ids = {"schema": {"id": pl.Int64}, "extra_columns": "ignore"}  # Some writes have no key.
        return dl.read_parquet(self.name + folder, hive_partitioning=False, **only_ids, **self.options)

    def check(self, folder, ending=None):
        ending = self.random.choice(["", "/**/*.parquet"]) if ending is None else ending
        wanted = sorted(itertools.chain(*self.within(folder).values()))
        try:
            assert sorted(self.rows(folder + ending).collect()["id"]) == wanted
        except dl.InputError as error:
            if doubtful := re.match(r"s3://(\S+) .* rename it", str(error)):
                assert doubtful[1] in self.put_back
                self.files.move(
                    doubtful[1], f"{os.path.dirname(doubtful[1])}/restored-{next(self.ids)}.parquet"
                )
                self.files.delete(doubtful[1])
                return self.check(folder)
            if short := re.match(rf"{re.escape(self.name)}(\S*) lacks some", str(error)):
                assert self.restored.get(short[1], short[1]) != short[1]  # It has a smaller sibling's files.
                self.restored[short[1]] = short[1]
                dl.drop_partitions(self.name + os.path.dirname(short[1]), "missing", **self.options)
                return self.check(folder, ending)
            if wanted or not re.search("no such file|no file matches", str(error)):
                raise

    def store(self, rows, folder, **options):
        """Files put back by hand look like another job's. A refusal writes nothing, and a read lifts it."""
        try:
            rows.write_parquet(self.name + folder, **options, **self.options)
        except dl.Error as error:
            changed = re.search(rf"{re.escape(self.name)}(\S*) has changed since this job read", str(error))
            if not (changed and changed[1] in self.restored and is_within(changed[1], folder)):
                raise
            self.check("", ending="")  # With no draw, so that each seed keeps its history.
            rows.write_parquet(self.name + folder, **options, **self.options)

    def write(self):
        ids, blocks = list(itertools.islice(self.ids, self.random.randint(1, 6))), self.random.randint(1, 3)
        rows = dl.range(len(ids), blocks).select(pl.col("id") + ids[0]).with_columns(day=pl.col("id") % 3)
        folder, overwrite = self.random.choice(FOLDERS), self.random.random() < 0.8
        rows = rows.drop("day") if folder in PARTITIONS else rows
        if overwrite or not self.within(folder):
            return self.commit(rows, ids, folder, overwrite)
        with pytest.raises(dl.PlanError, match="already has files"):
            rows.write_parquet(self.name + folder, **self.options)

    def compact(self):
        if ids := list(itertools.chain(*self.within(folder := self.random.choice(FOLDERS)).values())):
            self.check(folder)
            rows = self.rows(folder).select("id").repartition(1)
            rows = rows if folder in PARTITIONS else rows.with_columns(day=pl.col("id") % 3)
            self.commit(rows, ids, folder, overwrite=True)

    def replace_some(self):
        table, days = self.random.choice(["", "/inner"]), self.random.sample(range(3), 2)
        if self.within(table).keys() - {f"{table}/day={day}" for day in range(3)}:
            return
        print("replace", repr(table), days, ids := [next(self.ids)])
        rows = dl.from_polars(pl.DataFrame({"id": ids, "day": days[0]}))
        self.store(rows, table, partitions={"day": days})
        for day, contents in zip(days, [{"": ids}, {}], strict=True):
            self.replace(f"{table}/day={day}", contents)

    def commit(self, rows, ids, folder, overwrite):
        key = "day" if folder not in PARTITIONS and self.random.random() < 0.7 else None
        print("write", repr(folder), ids, key)
        rows = rows if key else rows.select("id")
        self.store(rows, folder, partition_by=key, overwrite=overwrite)
        by_day = {f"/day={day}": [id for id in ids if id % 3 == day] for day in range(3)}
        self.replace(folder, by_day if key else {"": ids})

    def drop(self):
        had_rows = self.within(folder := self.random.choice(PARTITIONS))
        table, _, day = folder.rpartition("/day=")
        if had_rows and self.random.random() < 0.5:
            print("drop", folder)
            dl.drop_partitions(self.name + table, {"day": [int(day)]}, **self.options)
            for each in [each for each in self.within(table) if each.endswith(f"/day={day}")]:
                self.replace(each, {})
        elif had_rows:
            self.delete(folder)
            if self.files.entries(self.path + table, recursive=True):
                dl.drop_partitions(self.name + table, "missing", **self.options)

    def delete(self, folder):
        print("delete", folder)
        self.files.delete_folder(self.path + folder)
        self.replace(folder, {})

    def back_up(self):
        for folder in (each for each in PARTITIONS if each in self.model):
            paths = [entry.path for entry in self.files.entries(self.path + folder, recursive=True)]
            files = {path.removeprefix(self.path + folder): self.files.read(path) for path in paths}
            self.backups.append((folder, files, self.model[folder]))

    def restore(self):
        """To its own place or as a copy in another's, with the hidden files or without."""
        if not self.backups:
            return
        home, files, ids = self.random.choice(self.backups)
        folder = self.random.choice([home, home, self.random.choice(PARTITIONS)])
        self.delete(folder)
        print("restore", home, ids, "ending:", ending := self.random.choice(["", ".parquet"]))
        self.files.make_folder(self.path + folder)
        for name in (name for name in files if name.endswith(ending)):
            self.files.write(self.path + folder + name, files[name])
            self.put_back.add(self.path + folder + name)
        self.replace(folder, {"": ids})
        self.restored[folder] = home


@pytest.mark.parametrize("seed", range(SEEDS))
def test_on_a_disk(tmp_path, seed):
    History(f"{tmp_path}/t", {}, seed).run(STEPS)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_in_s3(s3_store, seed):
    History("s3://b/t", s3_store.options(), seed).run(STEPS)
