import shutil
from pathlib import Path

import drumline


def copy_package(target):
    """Without the temporary files that come and go in its caches as other tests import it."""
    return shutil.copytree(Path(drumline.__file__).parent, target, ignore=shutil.ignore_patterns("*.pyc.*"))
