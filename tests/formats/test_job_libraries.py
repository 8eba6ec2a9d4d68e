"""A job's record keeps the lock of its libraries."""

import zlib
from pathlib import Path

import msgspec

from drumline.control.machine import schema
from drumline.launch.locking import versions_in


def test_a_stored_job_has_its_lock():
    stored = msgspec.msgpack.decode(
        Path(__file__).with_name("controller-records-2-libraries.bin").read_bytes()
    )
    (job,) = schema.load(stored, schema.JobRecord)
    assert versions_in(job.program.libraries) == {"fern": "1.0"}
    assert b"sha256" in zlib.decompress(job.program.libraries.lock)
