"""Writes a task's rows as Parquet files in a staging folder."""

import io
import uuid
from dataclasses import dataclass

import polars as pl
import pyarrow.fs

from drumline.data.engine import codec, sizes
from drumline.data.engine.operators.batching import rebatched
from drumline.data.engine.operators.context import Context, Frames
from drumline.data.engine.work import Part
from drumline.durable import sync as sync_local
from drumline.errors import Error


def write_file(filesystem: pyarrow.fs.FileSystem, path: str, frame: pl.DataFrame) -> None:
    frame.write_parquet(data := io.BytesIO())
    with filesystem.open_output_stream(path, compression=None) as file:
        file.write(data.getbuffer())
    sync(filesystem, path)


def sync(filesystem: pyarrow.fs.FileSystem, path: str) -> None:
    if isinstance(filesystem, pyarrow.fs.LocalFileSystem):
        sync_local(path)


@dataclass(frozen=True)
class WriteParquet:
    """Each attempt's files have names of their own. The driver publishes one attempt's, from `layout`."""

    filesystem: pyarrow.fs.FileSystem
    staging: str
    keep_frames: bool

    def __call__(self, context: Context, frames: Frames) -> None:
        for frame in frames if self.keep_frames else rebatched(frames, 2 * sizes.FRAME_BYTES):
            name = f"{uuid.uuid4().hex}.staged"
            try:
                write_file(self.filesystem, f"{self.staging}/{name}", frame)
            except OSError as error:
                raise Error(
                    f"write_parquet: every node must be able to write {self.staging}: {error}"
                ) from None
            context.parts.append(Part(frame.height, 0, "", codec.codec_for(frame).id, layout=name.encode()))
