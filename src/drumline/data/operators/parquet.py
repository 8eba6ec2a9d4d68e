"""Writes a task's rows as Parquet files in a staging folder."""

import io
import uuid
from dataclasses import dataclass

import polars as pl

from drumline.data.operators import codec
from drumline.data.operators.batching import rebatched
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.destination import Destination
from drumline.data.operators.partitions import by_folder
from drumline.data.operators.work import Part
from drumline.data.planner import sizes
from drumline.errors import Error


def write_file(destination: Destination, path: str, frame: pl.DataFrame) -> None:
    frame.write_parquet(data := io.BytesIO())
    destination.write(path, data.getbuffer())


@dataclass(frozen=True)
class WriteParquet:
    """Each attempt's files have names of their own. The driver publishes one attempt's, from `layout`.

    That holds the file's name, after the partition's folder that it is meant for.
    """

    destination: Destination
    staging: str
    keep_frames: bool
    partition_by: tuple[str, ...] = ()

    def __call__(self, context: Context, frames: Frames) -> None:
        frames = frames if self.keep_frames else rebatched(frames, 2 * sizes.FRAME_BYTES)
        for folder, frame in (each for whole in frames for each in by_folder(whole, self.partition_by)):
            name = f"{uuid.uuid4().hex}.staged"
            try:
                write_file(self.destination, f"{self.staging}/{name}", frame)
            except OSError as error:
                raise Error(
                    f"write_parquet: every node must be able to write {self.staging}: {error}"
                ) from None
            context.parts.append(
                Part(frame.height, 0, "", codec.codec_for(frame).id, layout=(folder + name).encode())
            )
