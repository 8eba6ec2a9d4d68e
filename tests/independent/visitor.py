"""A program that is not submitted. It reads each register, writes one, and reads the old versions again."""

import secrets
import sys
import time
from pathlib import Path

import polars as pl
from program import connect, note
from registers import BASE_ROWS, REGISTERS, base, content, opened, write

import drumline as dl

record, folder, key, written = sys.argv[1], Path(sys.argv[2]), *sys.argv[3:]


def read_all():
    for register in REGISTERS:
        asked = time.time()
        tags = content(register, (rows := opened(register, folder)).collect())
        note(record, "read", register=register, asked=asked, tags=tags)
        yield register, rows, tags


connect()
try:
    earlier = list(read_all())
    rows = dl.kept(f"{folder.name}/base").collect()
    note(record, "base", is_right=rows.equals(base(pl.select(id=pl.int_range(BASE_ROWS)))))
    if written in REGISTERS:
        tag = f"{key}.{secrets.token_hex(3)}"
        note(record, "stored", key=key, register=written, tag=tag)
        write(written, folder, tag)()
        note(record, "written", key=key, register=written, tag=tag)
        list(read_all())
    for register, rows, tags in earlier:
        note(record, "read again", register=register, before=tags, tags=content(register, rows.collect()))
except dl.Error as error:
    note(record, "raised", key=key, error=type(error).__name__, output=str(error))
