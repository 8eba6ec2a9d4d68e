def skip_lines(
    data: bytes, separator: bytes, quote: bytes, rules: bytes, tested: int, unwanted: bytes, /
) -> bytes:
    """Drops each line but the first whose fields obey their rules, and whose tested field is unwanted.

    A line with a quote stays. `data` and each value in `unwanted` end in a line feed.
    """
