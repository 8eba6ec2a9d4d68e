"""What a consumer of blocks needs to resume a saved run: to recognise its data, and get the same blocks."""

from functools import cache

from drumline.data.actions import materialize_pinned
from drumline.data.io.files import FileSource
from drumline.data.io.listing import decode_pins
from drumline.data.logical import fingerprint
from drumline.data.logical.digests import Digester
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.optimizer import rebuild
from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.old_records import misreading, old_fingerprint
from drumline.data.planner import record
from drumline.data.planner.query import Query
from drumline.data.versions import Version
from drumline.protocol.control_messages import DATA_TERM, FILES_TERM, FINGERPRINT_TERM

_NO_DATA = {DATA_TERM: "none"}

# To try on a run that has saved no record. They stand for the releases whose records hold no plan.
RECORDS_OF_OLD_RELEASES = [record.encode_piece(each, []) for each in reversed(Version) if each.is_old]


def terms(plan: Plan | None, with_files: str) -> dict[str, str]:
    """What a resumed run must share. `with_files` is the fingerprint of the plan's block stream."""
    data = {DATA_TERM: fingerprint.fingerprint(plan, ()), FILES_TERM: with_files} if plan else _NO_DATA
    return {FINGERPRINT_TERM: str(fingerprint.VERSION), **data}


def code_digest(function: object) -> str | None:
    """Covers the values that the function refers to, since an edited constant rightly changes the steps."""
    try:
        return Digester().digest(function)
    except Exception:  # Any object's own code may raise, and the run can do without the digest.
        return None


def old_terms(plan: Plan | None) -> dict[str, str]:
    """The same, as releases 0.1.0 and 0.2.0 wrote them."""
    if plan is None:
        return dict(_NO_DATA)
    pins = list(pin(plan).pins.values())
    return {DATA_TERM: old_fingerprint(plan, ()), FILES_TERM: old_fingerprint(plan, pins)}


def reads_files(plan: Plan) -> bool:
    return bool(_file_sources(plan))


def misread_file(plan: Plan) -> str | None:
    """Which Parquet file releases 0.1.0 and 0.2.0 misread, and how."""
    for source in _file_sources(plan):
        for file in decode_pins(source.pin()) if source.operator == "read_parquet" else ():
            if how := misreading(source.storage, file, source.schema.names()):
                return how
    return None


def has_materialized(plan: Plan | None) -> bool:
    return plan is not None and any(isinstance(node, Materialized) for node in walk(plan))


def rematerialized(plan: Plan, saved: bytes) -> Plan:
    """The plan, with its materialized inputs made again as they were for the run whose record is `saved`."""
    run = record.decode(saved)

    @cache  # Results that build on each other have many paths back to the first.
    def again(query: Query) -> Plan:
        rebuilt, pins = rebuild(query.pinned.plan, change), query.pinned.pins
        pinned = Pinned(rebuilt, pins, fingerprint.fingerprint(rebuilt, list(pins.values())))
        version, choices = run.materialized.get(pinned.fingerprint, (run.version, {}))
        return materialize_pinned(query.engine.session, pinned, record.QueryRecord(version, dict(choices)))

    def change(old: Plan, node: Plan) -> Plan:
        return again(node.result.query) if isinstance(node, Materialized) else node

    try:
        return rebuild(plan, change)
    finally:
        again.cache_clear()  # Or the rows would stay until the next garbage collection.


def _file_sources(plan: Plan) -> list[FileSource]:
    sources = (node.source for node in walk(plan) if isinstance(node, Scan))
    return [source for source in sources if isinstance(source, FileSource)]
