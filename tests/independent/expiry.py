"""A submitted program that keeps rows for seconds, renews them, outlasts their name and reads them again."""

import os
import sys
import time
from pathlib import Path

from program import connect, note
from registers import content, fresh

import drumline as dl

DAY_S, PATIENCE_S = 86_400, 90


def main(record, folder, key, seconds):
    name = f"{Path(folder).name}/{key}"

    def step(fn, name):
        @dl.step(repeatable=True, name=name)
        def noted(done):
            note(record, "step began", job=os.environ["DRUMLINE_JOB"])
            return fn(done)

    def keep(tag, for_s, exists):
        def ask(done):
            note(record, "keep asked", key=key, tag=tag, for_s=for_s)
            return dl.later(fresh(tag).keep, name, days=for_s / DAY_S, exists=exists)

        step(ask, tag)

    def outlast(done):
        began = time.time()
        while (asked := time.time()) < began + 2 * seconds + PATIENCE_S:
            try:
                dl.kept(name)
            except dl.InputError:
                return note(record, "name sought", key=key, asked=asked, found=False)
            note(record, "name sought", key=key, asked=asked, found=True)
            time.sleep(0.3)

    def report(done):
        tags = {tag: content("keep", done[tag].collect()) for tag in ("old", "renewed", "new")}
        note(record, "outlasted", key=key, **tags)

    keep("old", seconds, "error")
    keep("renewed", 1.5 * seconds, "reuse")
    step(outlast, "outlast")
    keep("new", 0.5, "error")
    step(report, "report")


if __name__ == "__main__":
    connect()
    record, folder, _, key, seconds = sys.argv[1:]
    main(record, folder, key, float(seconds))
