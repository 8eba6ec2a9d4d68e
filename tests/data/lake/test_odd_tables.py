"""Tables with unusual names, keys and hints."""

import shutil

import deltalake
import polars as pl
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

import drumline as dl

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")


@pytest.mark.parametrize("key, values", [("ga:date", ["a", "b"]), ("key", [b"ab", b"\x00\xff"])])
def test_a_delta_tables_keys_come_back(tmp_path, key, values):
    deltalake.write_deltalake(tmp_path, rows := pl.DataFrame({key: values, "n": [1, 2]}), partition_by=key)
    assert dl.read_delta(tmp_path).collect().sort("n").equals(rows)
    assert dl.read_delta(tmp_path).filter(pl.col(key) == values[1]).collect()["n"].to_list() == [2]


def test_a_delta_table_is_found_by_its_own_url(tmp_path):
    deltalake.write_deltalake(tmp_path / "my trips", pl.select(n=1))
    assert dl.read_delta(deltalake.DeltaTable(tmp_path / "my trips").table_uri).count() == 1


def users(folder):
    catalog = SqlCatalog("test", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace("db")
    rows = pa.table({"id": [1, 2, 3]})
    (table := catalog.create_table("db.users", rows.schema)).append(rows)
    return table


@pytest.mark.parametrize("hint", ["1", "2\n", "3"])
def test_an_iceberg_folder_is_read_at_its_newest_version_whatever_the_hint(tmp_path, hint):
    table = users(tmp_path)
    metadata = f"{table.location().removeprefix('file://')}/metadata"
    for version in 1, 2, 3:
        shutil.copy(table.metadata_location.removeprefix("file://"), f"{metadata}/v{version}.metadata.json")
        table.delete(f"id = {version}")
    with open(f"{metadata}/version-hint.text", "w") as file:
        file.write(hint)
    assert dl.read_iceberg(table.location()).collect()["id"].to_list() == [3]
