"""What a name shows: a partition, or what a writer keeps beside its data."""

import re
from collections.abc import Collection
from posixpath import basename

from drumline.errors import InputError

SLIPS_FOLDER = ".drumline"  # Release 0.7.0 had one in each partition on S3.
_LEFTOVER = re.compile(
    r"""
      ^\. | ^_[^=]*$                                   # As Spark, which keeps partitions such as `_id=3`.
    | (\._COPYING_ | \.tmp | \.inprogress)$            # Hadoop, Flume and HBase, still writing.
    | (\.\w+\.part | \.partial | \.filepart | \.crdownload)$  # Downloads and rclone, still writing.
    | _\$folder\$$                                     # EMR's marker of a folder.
    | ^~\$ | ~$ | ^(Thumbs\.db | desktop\.ini)$        # Office's locks, editors' backups, and Windows.
    """,
    re.VERBOSE | re.IGNORECASE,
)
# The names with an underscore that writers are known to use. Any other may be a user's own.
_WRITERS_OWN = re.compile(
    r"""_(
      SUCCESS.* | temporary | (temp|tmp|staging|scratch|started|committed)([-_.].*|[0-9.].*)? | task_tmp.*
    | (common_|spark_)?metadata(\..*)? | manifest.* | symlink_format_manifest | delta_log | change_data | logs
    | impala_insert_staging | copy_temp | _MACOSX | _pycache__ | _magic.*
    )""",
    re.VERBOSE | re.IGNORECASE,
)
_NUMBER_OR_DATE = re.compile("[0-9-]+|__HIVE_DEFAULT_PARTITION__")


def is_leftover(name: str) -> bool:
    """What writers keep beside their data, such as `_SUCCESS`, and what they have not finished."""
    return _LEFTOVER.search(name) is not None


def is_doubtful_name(name: str, is_folder: bool) -> bool:
    """Whether a leftover's name may as well be one that a user chose, as `_2027.csv` or `sales.tmp/` may."""
    if name.startswith((".", "~$")) or _WRITERS_OWN.fullmatch(name):
        return False
    return not is_partition(name) if is_folder else not is_leftover(name.lstrip("_"))


def is_left_out(folder: str, siblings: Collection[str]) -> bool:
    """A partition's value may end in anything, as `state=upload.partial` does."""
    if not is_leftover(name := basename(folder)):
        return False
    if not is_partition(name):
        return True
    stem = folder[: -len(name)] + _LEFTOVER.sub("", name)
    key, _, value = basename(stem).partition("=")
    if is_number := _NUMBER_OR_DATE.fullmatch(value):
        names = (each for each in map(basename, siblings) if each.startswith(f"{key}="))
        finished = [each.partition("=")[2] for each in names if not is_leftover(each)]
        if finished and all(map(_NUMBER_OR_DATE.fullmatch, finished)):
            return True  # The key has numbers or dates, and this is none.
    if is_number or stem in siblings:
        raise InputError(
            f"{folder} may be a partition, or what a writer has not finished of {basename(stem)}. Pass a "
            "list of the folders to read, with hive_partitioning=True."
        )
    return False


def is_partition(name: str) -> bool:
    return "=" in name[1:] and not name.startswith(".")
