"""What a saved run holds of a table's snapshot."""

import json
from pathlib import Path

import msgspec

import drumline as dl
from drumline.data.logical.pinning import pin
from tests.data.reading import write

STORED = Path(__file__).with_name("table-snapshot-1.msgpack")


def pinned_table(folder):
    schema = {"type": "struct", "fields": [{"name": "n", "type": "long", "nullable": True, "metadata": {}}]}
    table = {"id": "one", "schemaString": json.dumps(schema), "partitionColumns": [], "configuration": {}}
    table["format"] = {"provider": "parquet", "options": {}}
    actions = {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, {"metaData": table}
    write(folder / f"_delta_log/{0:020}.json", "\n".join(map(json.dumps, actions)))
    pinned = pin(dl.read_delta(folder).plan)
    return [*pinned.pins.values(), pinned.fingerprint]


def test_a_snapshots_pin_and_fingerprint_stay(tmp_path):
    _, *pinned = msgspec.msgpack.decode(STORED.read_bytes(), type=tuple[object, bytes, str])
    assert pinned_table(tmp_path) == pinned
