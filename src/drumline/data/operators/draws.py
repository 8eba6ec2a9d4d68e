"""The random number by which releases up to 0.5.0 put a row on a side of a `random_split` without keys."""

import numpy as np
import polars as pl
import xxhash
from numpy.typing import NDArray

from drumline.data.operators.context import Context, Frames
from drumline.data.operators.keys import Hashes, hash_column, hash_keys, scramble
from drumline.data.operators.work import Part
from drumline.data.versions import Version

COMPARED_ROWS = 2**14  # Of a partition, to see whether a function has one order.


def note_order(label: bytes, context: Context, frames: Frames) -> Frames:
    """Records a part without rows, whose digest changes with the order of the partition's rows."""
    state = xxhash.xxh3_64()
    for frame in frames:
        if frame.height:
            state.update(hash_keys(frame, _exact_columns(frame) or None, context.version).data)
        yield frame
    context.parts.append(Part(0, 0, state.hexdigest(), b"", layout=label + b"%d" % context.position))


def note_first_rows(context: Context, frames: Frames) -> Frames:
    """Passes nothing on. Notes which rows the first frames have, and in which order."""
    heights, seen = 0, dict[str, list[Hashes]](exact=[], whole=[], deciding=[])
    for frame in frames:
        if frame.height and (frame := frame.select(~pl.selectors.object())).width:
            seen["exact"].append(hash_keys(frame, _exact_columns(frame) or None, context.version))
            seen["whole"].append(hash_keys(frame, None, context.version))
            places, deciding = _order_of_values(frame, context.version)
            seen["deciding"].append(deciding[np.argsort(places)])
            if (heights := heights + frame.height) >= COMPARED_ROWS:
                break
    for hashes in map(np.concatenate, filter(None, seen.values())):
        which, order = (xxhash.xxh3_64_hexdigest(each.data) for each in (np.sort(hashes), hashes))
        context.parts.append(Part(heights, 0, order, b"", layout=which.encode()))
    return iter(())


def note_first_values(context: Context, frames: Frames) -> Frames:
    """Passes nothing on. Notes which rows the first frames have, in whatever order."""
    heights, total = 0, 0
    for frame in frames:
        if frame.height and (frame := frame.select(~pl.selectors.object())).width:
            total += int(hash_keys(frame, None, context.version).sum())
            if (heights := heights + frame.height) >= COMPARED_ROWS:
                break
    context.parts.append(Part(heights, 0, f"{total % 2**64:x}", b""))
    return iter(())


def _exact_columns(frame: pl.DataFrame) -> list[str]:
    """Floats may differ by rounding or added noise, which moves no row."""
    return [name for name, dtype in frame.schema.items() if not (dtype.is_float() or dtype.is_nested())]


def add_draw(name: str, seed: int, branch: int, context: Context, frames: Frames) -> Frames:
    """A number in [0, 1) for each row, from the seed and the row's place alone."""
    start = 0
    for frame in frames:
        places = np.arange(start, start := start + frame.height, dtype=np.uint64)
        yield frame.hstack([pl.Series(name, _draws(places, seed, branch, context.position))])


def add_draw_by_values(
    name: str, seed: int, branch: int, label: bytes, sorted_by: list[str], context: Context, frames: Frames
) -> Frames:
    """As `add_draw`, but by each row's place in an order of its frame that the values alone decide.

    It records a part without rows, whose digest changes with any value that decided that order.
    """
    state, start = xxhash.xxh3_64(), 0
    for frame in frames:
        places = np.empty(frame.height, np.uint64)
        if frame.height:
            order, deciding = _order_of_values(frame, context.version)
            if sorted_by:  # Only ties are then in doubt, and the other rows keep their places.
                runs = frame.select(pl.struct(pl.selectors.by_name(sorted_by)).rle_id()).to_series()
                order = order[np.argsort(runs.to_numpy()[order], kind="stable")]
            places[order] = np.arange(start, start := start + frame.height, dtype=np.uint64)
            state.update(deciding.data)
        yield frame.hstack([pl.Series(name, _draws(places, seed, branch, context.position))])
    context.parts.append(Part(0, 0, state.hexdigest(), b"", layout=label + b"%d" % context.position))


def _order_of_values(frame: pl.DataFrame, version: Version) -> tuple[NDArray[np.intp], Hashes]:
    """The rows in order, and in that order a hash of what decided each one's place.

    A column only breaks the ties that earlier ones leave, so a timestamp or an id that is added moves no row.
    Floats and nested values come last, since they may differ by rounding, noise or inner order.
    """
    columns = (each for each in frame if each.dtype != pl.Object)
    order, tied = np.arange(frame.height), np.arange(frame.height)
    hashes, groups = np.zeros(frame.height, np.uint64), np.zeros(frame.height, np.int64)
    for column in sorted(columns, key=lambda each: (each.dtype.is_nested(), each.dtype.is_float())):
        if not len(tied):
            break
        own = hash_column(values := column.gather(order[tied]), version)
        if (own == own[0]).all():
            continue
        keys = pl.DataFrame({"group": groups, "value": values if values.dtype.is_float() else own})
        within = keys.select(pl.arg_sort_by(keys.columns, maintain_order=True)).to_series().to_numpy()
        order[tied], own = order[tied][within], own[within]
        hashes[tied] = scramble(hashes[tied] + own)
        starts = np.append(True, (groups[1:] != groups[:-1]) | (own[1:] != own[:-1]))
        is_tied = ~(starts & np.append(starts[1:], True))
        tied, groups = tied[is_tied], np.cumsum(starts)[is_tied]
    return order, hashes


def _draws(places: Hashes, *salts: int) -> NDArray[np.float64]:
    stream = np.zeros(1, np.uint64)
    for salt in salts:
        stream = scramble(stream, salt)
    return (scramble(scramble(places) ^ stream) >> np.uint64(11)) * 2.0**-53
