"""What a model of release 0.4.0 or earlier was trained on, since a split of those rows may have changed."""

import dataclasses
from contextlib import suppress

import msgspec

from drumline.data.resuming import OldInputs, head_of
from drumline.errors import DataLostError, ResumeError
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.loader.plan import Rules
from drumline.training.loader.versions import read_header


async def old_inputs(reader: CheckpointReader) -> OldInputs | None:
    """Reads only the start of the dataset's record. The model can be loaded without that."""
    digests = reader.manifest.records.get("data", [])
    with suppress(DataLostError, ResumeError):
        for pieces in (digests[:2], digests) if digests else ():
            manifest = msgspec.structs.replace(reader.manifest, records={"data": pieces})
            start = (await dataclasses.replace(reader, manifest=manifest).records())["data"]
            if head := head_of(read_header(start, Rules(1, 0, False))[1]):
                return OldInputs.of(head)
    return None
