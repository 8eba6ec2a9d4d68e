"""The tests' clusters, for benchmarks that inject faults or need network namespaces."""

import contextlib
import io
from collections.abc import Iterator

from benchmarks.harness import scratch_folder
from tests.support.cluster import Cluster


@contextlib.contextmanager
def breakable_cluster(kind: type[Cluster], **options: object) -> Iterator[Cluster]:
    """A `Cluster` or `Hosts` that is not yet up."""
    with scratch_folder() as folder:
        cluster = kind(folder, **options)
        try:
            yield cluster
        finally:
            with contextlib.redirect_stdout(io.StringIO()):  # It prints its logs.
                cluster.close()
