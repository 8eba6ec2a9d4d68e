"""A digest of what a plan computes, which is the same in every process that builds the same plan."""

from collections.abc import Callable, Sequence
from typing import Any

import polars as pl

from drumline.data.files.files import FileSource
from drumline.data.logical import plan as nodes
from drumline.data.logical.digests import Digester
from drumline.data.logical.expressions import has_function
from drumline.data.logical.fills import FillNumbers
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.recode import Recode
from drumline.data.logical.subsets import KeySplit, Limit, Sample, Split, Validated
from drumline.data.logical.time_windows import WindowEnds, WindowsInOrder
from drumline.data.logical.window_nodes import GroupWindow, JoinAsof, OrderedWindow, Totals
from drumline.data.sources.memory import FrameSource
from drumline.data.sources.source import Source

# Saved runs hold fingerprints, so a change to any form below or in `digests` needs a new version.
VERSION = 2

_WINDOW_SETTINGS = "keys", "order_by", "descending", "nulls_last", "expressions", "outputs"
_ASOF_KEYS = "left_on", "right_on", "left_by", "right_by"

# Each node's stored name, and the attributes that are its settings, in their stored order.
NODE_FORMS: dict[type[Plan], tuple[str, tuple[str, ...]]] = {
    nodes.Aggregate: ("group_by", ("keys", "aggregates")),
    nodes.Concat: ("concat", ()),
    nodes.Filter: ("filter", ("predicate",)),
    nodes.Join: ("join", ("left_on", "right_on", "how", "suffix", "nulls_equal", "coalesce")),
    nodes.MapBatches: ("map_batches", ("fn", "declared")),
    nodes.Repartition: ("repartition", ("partitions", "by")),
    nodes.Reshape: ("reshape", ("method", "arguments", "options")),
    nodes.Scan: ("scan", ("source",)),
    nodes.Select: ("select", ("expressions",)),
    nodes.Sort: ("sort", ("by", "descending", "nulls_last")),
    nodes.Unique: ("unique", ("subset", "keep")),
    nodes.WithColumns: ("with_columns", ("expressions",)),
    nodes.WithRowIndex: ("with_row_index", ("name", "offset")),
    FillNumbers: ("with_columns", ("former",)),
    WindowEnds: ("with_columns", ("former",)),
    WindowsInOrder: ("group_by", ("keys", "aggregates")),
    GroupWindow: ("group_window", _WINDOW_SETTINGS),
    JoinAsof: (
        "join_asof",
        (*_ASOF_KEYS, "strategy", "tolerance", "suffix", "coalesce", "allow_exact_matches"),
    ),
    OrderedWindow: ("ordered_window", _WINDOW_SETTINGS),
    Totals: ("totals", ("expressions",)),
    KeySplit: ("key_split", ("by", "low", "high", "seed")),
    Limit: ("limit", ("rows",)),
    Recode: ("recode", ("column", "table")),
    Sample: ("sample", ("rows", "fraction", "seed", "rank")),
    Split: ("split", ("by", "low", "high", "name")),
    Validated: ("validated", ("side", "validate")),
    Materialized: ("materialized", ("columns", "version")),
}


def fingerprint(plan: Plan, pins: Sequence[bytes]) -> str:
    return Digester().digest([pins, plan_form(plan, _with_identity)])


def calls_functions(plan: Plan) -> bool:
    """Whether Python code makes its rows. That may read what no fingerprint covers, such as a saved model."""
    return any(map(calls_function, walk(plan)))


def calls_function(node: Plan) -> bool:
    """Whether this one node runs the user's Python code, as `map_batches` or within an expression."""
    return isinstance(node, nodes.MapBatches) or _holds_function(vars(node))


def _holds_function(setting: object) -> bool:
    if isinstance(setting, pl.Expr):
        return has_function(setting)
    if isinstance(setting, dict):
        setting = list(setting.values())
    return isinstance(setting, list | tuple) and any(map(_holds_function, setting))


def plan_form(plan: Plan, settings: Callable[[Plan], Any]) -> list[tuple[str, list[int], Any]]:
    """Each node's stored name, the positions of its inputs, and its settings."""
    positions = {node: position for position, node in enumerate(walk(plan))}
    return [
        (NODE_FORMS[type(node)][0], [positions[child] for child in node.inputs], settings(node))
        for node in positions
    ]


def settings_of(node: Plan) -> dict[str, Any]:
    return {name: getattr(node, name) for name in NODE_FORMS[type(node)][1]}


def source_form(source: Source) -> Any:
    if isinstance(source, FileSource):
        return source.identity, sorted(source.stated_options.items())
    return "frame" if isinstance(source, FrameSource) else source.identity  # Its pin has the rows' digest.


def _with_identity(node: Plan) -> Any:
    if isinstance(node, nodes.Scan):
        source = node.source
        return source_form(source), source.sampled_schema if isinstance(source, FileSource) else source.schema
    return list(settings_of(node).values())
