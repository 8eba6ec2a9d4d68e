"""`nightly.py` as steps, which also outlast the loss of the program's machine.

drumline submit --repeatable --series nightly --key nightly-DAY unattended.py -- DATA_DIR [--workers 16]
"""

from functools import partial

from nightly import arguments, feature_rows, fit, report

import drumline as dl

args = arguments()


@dl.step(repeatable=True)
def train():
    fn = partial(fit, epochs=args.epochs)
    return dl.later(
        dl.train, fn, feature_rows(args.data), workers=args.workers, name="nightly", shuffle="blocks"
    )


@dl.step(repeatable=True)
def tell(train):
    report(train)
