def read_ranges(paths: bytes, table: bytes, /) -> tuple[bytes, bytes]:
    """The ranges' bytes, back to back and with zeros past a file's end, and each file's status after them.

    Each path ends in a NUL. For each, `table` has a count and then so many starts and stops, as 64-bit
    integers. A status is six of those: errno, size, mtime, inode, ctime and links.
    """
