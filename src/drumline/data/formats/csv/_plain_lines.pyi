def skip_lines(
    data: bytes, separator: bytes, quote: bytes, rules: bytes, tested: int, unwanted: bytes, /
) -> bytes:
    """Drops each line but the first whose fields obey their rules, and whose tested field is unwanted.

    A line with a quote stays. `data` and each value in `unwanted` end in a line feed.
    """

def parse(
    data: bytes, separator: bytes, quote: bytes, rules: bytes, is_wanted: bytes, /
) -> tuple[int, list[bytes], bytes] | None:
    """The number of rows, each wanted column's validity and values, and the long texts. None unless plain."""
