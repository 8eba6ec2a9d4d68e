"""The backup and the table that a failed night of 0.8.0 left. Running this wrote them: never do so again."""

import contextlib
import shutil
import tarfile
import tempfile

from tests.formats.kept import HERE, TOKEN, up_with_kept_token
from tests.support.cluster import Cluster

FIXTURE = HERE / "night-0.8.0.tar.gz"
NIGHT = """
    import os
    import polars as pl
    import drumline as dl

    def fit(gang):
        gang.track(weight=[3])

    @dl.step
    def first():
        rows = dl.range(6).with_columns(day=pl.col("id") % 2)
        rows.write_parquet("trips", partition_by="day")
        rows.filter(day=1).with_columns(day=2 * pl.col("day")).write_parquet("trips", partitions={"day": [2]})
        dl.train(fit, workers=1, name="model", params={"rate": 0.5, "kind": "wide"})

    @dl.step
    def second():
        os._exit(1)
"""
READ = """
    import drumline as dl

    print(dl.runs().select("name", "params.rate", "params.kind").rows(), dl.load_checkpoint("model").state)
    print(sorted(dl.read_parquet("trips").collect().select("day", "id").rows()))
"""


def test_its_run_series_and_partitions_open(make_cluster):
    cluster = make_cluster(up=False).with_token(TOKEN)
    shutil.unpack_archive(FIXTURE, cluster.work, filter="data")
    up_with_kept_token(cluster, backup=cluster.work / "backup")
    assert cluster.run(READ).stdout.splitlines() == [
        "[('model', 0.5, 'wide')] {'weight': [3]}",
        "[(0, 0), (0, 2), (0, 4), (1, 1), (1, 3), (1, 5), (2, 1), (2, 3), (2, 5)]",
    ]

    later = cluster.cli("submit", "--series=trips", "--key=tuesday", cluster.write("print(1)"), check=False)
    assert later.returncode == 75 and "monday" in later.output

    shutil.rmtree(cluster.work / "trips/day=2")
    assert "day=2" in cluster.run(READ, check=False).stderr


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root, contextlib.closing(Cluster(root)) as cluster:
        up_with_kept_token(cluster.with_token(TOKEN), backup=cluster.work / "backup")
        cluster.cli("submit", "--series=trips", "--key=monday", cluster.write(NIGHT, "night.py"), check=False)
        cluster.down()
        with tarfile.open(FIXTURE, "w:gz") as archive:
            for name in "backup", "trips":
                archive.add(cluster.work / name, name)
