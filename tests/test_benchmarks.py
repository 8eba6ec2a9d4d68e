"""The benchmarks are too slow to run here, so this checks only that they are listed and can be imported."""

import re
import subprocess
import sys
from pathlib import Path

FOLDER = Path(__file__).parents[1] / "benchmarks"
# The peers need packages of their own, and a chart is drawn on import.
SCRIPTS = [
    path.relative_to(FOLDER) for path in FOLDER.glob("*/*.py") if path.parent.name not in ("peers", "charts")
]


def test_the_readme_lists_every_script_once():
    rows = re.findall(r"^\| `(\w+/\w+\.py)`", (FOLDER / "README.md").read_text(), re.MULTILINE)
    assert sorted(rows) == sorted(map(str, SCRIPTS))


def test_every_script_can_be_imported():
    modules = ", ".join(f"benchmarks.{path.parent}.{path.stem}" for path in SCRIPTS)
    subprocess.run([sys.executable, "-c", f"import {modules}"], cwd=FOLDER.parent, check=True)
