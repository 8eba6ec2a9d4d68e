"""What runs of releases 0.1.0 and 0.2.0 need, whose records are of versions 1 and 2.

That is their stage keys, fingerprints and joins, and a check for the Parquet files that they misread.
Their fingerprint hashes pickles and bytecode, so every byte that is described here must stay as it is.
`versions.py` says which other behaviour their runs keep.
"""

import io
import types
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import cloudpickle
import polars as pl
import xxhash

from drumline.data.io import parquet
from drumline.data.io.files import FileSource
from drumline.data.io.listing import Portion
from drumline.data.io.parquet_arrow import far_columns
from drumline.data.io.parquet_footer import Footer, arrow_types
from drumline.data.io.parquet_groups import row_groups
from drumline.data.io.source import Source
from drumline.data.io.storage import File, Storage
from drumline.data.logical.fingerprint import NODE_FORMS, settings_of
from drumline.data.logical.plan import Plan, Reshape, Scan, walk
from drumline.data.logical.trees import NOT_FINITE
from drumline.data.operators import codec, joins
from drumline.data.operators.joins import LEFT, RIGHT
from drumline.data.planner import sizes
from drumline.data.planner.flow import Flow
from drumline.data.planner.joins import JoinPlanner, keeps_all_rows
from drumline.data.planner.shuffle_joins import require_schema, shuffle_join
from drumline.runtime.code_names import READS_GLOBAL, names_used


def old_node_keys(optimised: Plan) -> dict[Plan, str]:
    return {node: str(position) for position, node in enumerate(walk(optimised))}


class OldJoinPlanner(JoinPlanner):
    """Plans a join as those releases did. Its choices must not change."""

    async def broadcast_early(self, right: Flow) -> None:
        pass

    async def build(self, left: Flow, right: Flow) -> Flow:
        planner, flows = self.planner, [left, right]
        for side in (RIGHT, LEFT):
            if not self._is_worth_measuring(flows, side):
                continue
            stored = await planner.store_input(side, flows[side])
            flows[side] = planner.reread(stored, f"input {side}")
            if stored.size <= sizes.BROADCAST_BYTES:
                require_schema(stored.schema)
                rows, needs = await planner.broadcast(stored.as_one())
                step = joins.BroadcastJoin(self.spec, side, rows)
                return flows[1 - side].then(self.node.operator, step, needs, may_grow=True)
        return await shuffle_join(planner, self.spec, flows)

    def _is_worth_measuring(self, flows: list[Flow], side: int) -> bool:
        how, limit = self.node.how, sizes.BROADCAST_BYTES
        left, right = (flow.estimated_bytes for flow in flows)
        is_left_small = not flows[LEFT].may_grow and left <= limit < right // 4
        if how == "inner" and (is_left_small if side == RIGHT else left > 4 * limit):
            return False
        may_fit = flows[side].estimated_bytes <= 2 * limit or not keeps_all_rows(self.node.inputs[side])
        return how in joins.STREAMS[1 - side] and may_fit


def misreading(storage: Storage, file: File, columns: Sequence[str]) -> str | None:
    """How those releases silently misread these columns of the file, if they did.

    It reads the footer, and a sample of INT96 times. A far time outside the sample fails the read itself.
    """
    if not file.size:
        return None
    with parquet.blamed(file), storage.open(file) as stream:
        footer = Footer(file, stream)
        present = [name for name in columns if name in footer.schema]
        is_streamed = file.size > parquet.SMALL_FILE_BYTES and any(
            not storage.is_local or group.decoded_bytes > parquet.GROUP_BYTES
            for group in row_groups(footer, Portion(file, 0, file.size), present)
        )
        if footer.rows != footer.metadata.num_rows and (storage.is_local or not is_streamed):
            return f"{file.path}: rows were lost, because the total in its footer is wrong"
        if far := far_columns(footer, stream, present):
            return (
                f"{file.path}: times outside the years 1677 to 2262 in the column {min(far)!r} were changed"
            )
        # Those releases passed on Arrow's types unchecked.
        streamed = arrow_types(footer.metadata) if is_streamed else footer.schema
    for name in present:
        if streamed[name] != footer.schema[name]:
            return f"{file.path}: the column {name!r} was read as {streamed[name]}, not {footer.schema[name]}"
    return None


def old_fingerprint(plan: Plan, pins: Sequence[bytes]) -> str:
    numbers: dict[Plan, int] = {}
    described: list[Any] = [pins]
    for node in walk(plan):
        numbers[node] = len(numbers)
        name = NODE_FORMS[type(node)][0]
        settings: Any = [node.schema, *settings_of(node).values()]
        if isinstance(node, Scan):
            settings = old_identity(node.source)
        elif isinstance(node, Reshape):
            name = node.method
        described.append((name, [numbers[child] for child in node.inputs], settings))
    _Describer(text := io.BytesIO()).dump(described)
    return xxhash.xxh3_128_hexdigest(text.getbuffer())


def old_identity(source: Source) -> str:
    if not isinstance(source, FileSource):
        return source.identity
    text = f"{_format_text(source)} {source.schema} {source.hive}"
    return xxhash.xxh3_128_hexdigest(text.encode())


def _format_text(source: FileSource) -> str:
    """The repr of the dataclass that held the reader's options, with the defaults of those releases."""
    option = source.stated_options.get
    missing, extra = option("missing_columns", "raise"), option("extra_columns", "raise")
    rules = f"ColumnRules(missing={missing!r}, extra={extra!r})"
    if source.operator == "read_parquet":
        return f"ParquetFormat(rules={rules})"
    eol, ignore_errors = option("eol_char", "\n").encode(), option("ignore_errors", False)
    decoder = f"Decoder(encoding={option('encoding', 'utf8')!r}, eol={eol!r})"
    sampled_rows = option("infer_schema_length", 100) if option("infer_schema", True) else 0
    if source.operator == "read_ndjson":
        return (
            f"NdjsonFormat(decoder={decoder}, ignore_errors={ignore_errors!r}, "
            f"sampled_rows={sampled_rows!r}, is_guessed={option('schema') is None})"
        )
    quote, comment = option("quote_char", '"'), option("comment_prefix")
    syntax = (
        f"CsvSyntax(eol={eol!r}, separator={(option('separator') or ',').encode()!r}, "
        f"quote={quote.encode() if quote else None!r}, comment={comment.encode() if comment else None!r})"
    )
    stated = [name for name in ("has_header", "separator", "decimal_comma") if option(name) is not None]
    if isinstance(overrides := option("schema_overrides"), Mapping):
        stated += [f"type of {name}" for name in overrides]
    nulls = option("null_values")
    nulls = [nulls] if isinstance(nulls, str) else nulls
    fields = {
        "has_header": option("has_header") is not False,
        "skip_lines": option("skip_lines", 0),
        "skip_rows": option("skip_rows", 0),
        "skip_rows_after_header": option("skip_rows_after_header", 0),
        "renames": getattr(source.format, "renames", ()),
        "null_values": dict(nulls) if isinstance(nulls, Mapping) else tuple(nulls or ()),
        "empty_string_is_null": option("empty_string_is_null", True),
        "decimal_comma": bool(option("decimal_comma")),
        "try_parse_dates": option("try_parse_dates", False),
        "ragged": option("truncate_ragged_lines", False),
        "ignore_errors": ignore_errors,
        "sampled_rows": sampled_rows,
        "stated": tuple(stated),
    }
    rest = ", ".join(f"{name}={value!r}" for name, value in fields.items())
    return f"CsvFormat(syntax={syntax}, decoder={decoder}, rules={rules}, {rest})"


class _Describer(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles, leaving out what differs between processes: paths, class ids, the order of sets."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self._seen: dict[int, tuple[int, object]] = {}

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, str):  # Or the bytes would tell which equal strings are one object.
            return int.from_bytes(xxhash.xxh3_128_digest(value.encode(errors="surrogatepass")), "little")
        if isinstance(value, set | frozenset):
            return sorted(value, key=repr)
        if isinstance(value, pl.Expr):
            text = value.meta.serialize(format="json")
            if '"AnonymousFunction"' in text:
                return [str(value)]
            return [text, str(value)] if NOT_FINITE.search(text) else [text]
        if isinstance(value, pl.Series):
            return [value.to_frame()]
        if isinstance(value, pl.DataFrame):
            return [str(value.schema), codec.digest([codec.codec_for(value).portable(value)])]
        if isinstance(value, types.CodeType):
            return [value.co_code, value.co_consts, value.co_names]
        if isinstance(value, types.ModuleType):
            return [value.__name__]
        if isinstance(value, types.FunctionType | type):
            if id(value) in self._seen:
                return self._seen[id(value)][0]
            self._seen[id(value)] = len(self._seen), value
            return [value.__qualname__, *_definition(value)]
        return None


def _definition(value: types.FunctionType | type) -> Iterator[Any]:
    """Of code that is imported by name, the globals stay behind when it is sent, so they are left out."""
    is_sent = value.__module__ == "__main__" or "<" in value.__qualname__
    if isinstance(value, type):
        if is_sent:
            yield {name: item for name, item in vars(value).items() if isinstance(item, _CLASS_CONTENT)}
        return
    yield value.__code__
    if is_sent:
        yield value.__defaults__, value.__kwdefaults__
        yield [cell.cell_contents for cell in value.__closure__ or () if cell != types.CellType()]
        names = names_used(value.__code__, READS_GLOBAL)
        yield [value.__globals__[name] for name in names if name in value.__globals__]


_CLASS_CONTENT = (types.FunctionType, int, float, str, bytes, tuple, list, pl.Expr, pl.DataFrame)
