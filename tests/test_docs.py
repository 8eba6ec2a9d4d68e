"""The manual is true: its samples run, its links lead somewhere, and its lists are complete.

A page's `python` blocks run as one program. In the tutorial, a `python file=NAME` block is saved, and the
`sh` blocks run.
"""

import re
import shlex
import sys
from itertools import takewhile
from pathlib import Path

import pytest
from typer.main import get_command

import drumline as dl
from drumline.cli import app
from drumline.dashboard import metrics
from drumline.protocol.status_messages import Status
from tests.support.processes import Program

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *sorted(ROOT.glob("docs/**/*.md"))]
FENCED = re.compile(r"^```(.*?)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def blocks(page, kind):
    return [code for info, code in FENCED.findall(page.read_text()) if info == kind]


def prose(page):
    return FENCED.sub("", page.read_text())


def each(pages):
    return pytest.mark.parametrize("page", pages, ids=lambda page: str(page.relative_to(ROOT)))


@pytest.fixture
def newcomer(make_cluster):
    """An empty folder, and no cluster until a sample starts one."""
    cluster = make_cluster(up=False)
    cluster.dir = cluster.work / ".drumline"
    del cluster.env["DRUMLINE_DIR"]
    cluster.env |= {"HOME": str(cluster.work), "PATH": f"{Path(sys.executable).parent}:{cluster.env['PATH']}"}
    yield cluster
    cluster.env["DRUMLINE_DIR"] = str(cluster.dir)


@each([page for page in PAGES if blocks(page, "python")])
def test_the_samples_run(page, newcomer):
    newcomer.run("\n".join(blocks(page, "python")))


def test_the_tutorial_runs_from_top_to_bottom(newcomer):
    page = ROOT / "docs/tutorial.md"
    for info, code in FENCED.findall(page.read_text()):
        if info.startswith("python file="):
            newcomer.write(code, info.partition("=")[2])
    command = ["bash", "-euo", "pipefail", "-c", "".join(blocks(page, "sh"))]
    Program(command, newcomer.env, newcomer.work).wait(300, True)
    assert "mean error 0.4" in (newcomer.work / "clean.txt").read_text()


@each(PAGES)
def test_no_python_block_is_marked_so_that_it_does_not_run(page):
    marked = re.findall(r"^```py(?!thon$).*", page.read_text(), re.MULTILINE)
    assert not [info for info in marked if page.name != "tutorial.md" or " file=" not in info]


@each(PAGES)
def test_commands_have_the_options_shown(page):
    for line in re.findall(r"^drumline (.*)", "".join(blocks(page, "sh")), re.MULTILINE):
        command, words = get_command(app), shlex.split(line.rstrip("\\"), comments=True)
        while hasattr(command, "commands"):
            command = command.commands[words.pop(0)]
        known = {option for parameter in command.params for option in parameter.opts}
        own = takewhile(lambda word: word not in ("--", "|"), words)
        assert {word.partition("=")[0] for word in own if word.startswith("--")} <= known


@each([*PAGES, *sorted(ROOT.glob("journal/*.md")), *sorted(ROOT.glob("tests/*/README.md"))])
def test_links_lead_somewhere(page):
    text = re.sub(r"`[^`\n]*`", "", prose(page))
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", text):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", prose(target), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", each).lower().replace(" ", "-") for each in headings]


def test_the_api_index_has_every_public_name():
    index = (ROOT / "docs/api.md").read_text()
    assert set(re.findall(r"`dl\.(\w+)`", index)) == set(dl.__all__)
    for cls in (dl.Dataset, dl.GroupBy, dl.Gang, dl.Epoch):
        assert not [name for name in vars(cls) if not name.startswith("_") and f"`{name}`" not in index]


def test_the_architecture_matches_the_folders():
    source = ROOT / "src/drumline"
    named = set(re.findall(r"`([\w/]+(?:\.py)?)`", (ROOT / "docs/internals/architecture.md").read_text()))
    assert {str(path.parent.relative_to(source)) for path in source.glob("*/**/__init__.py")} <= named
    assert not [name for name in named if name.endswith(".py") and not (source / name).exists()]


def test_every_metric_is_listed():
    served = re.findall(r"# HELP (\w+)", metrics.render(Status([], [], [], [])).decode())
    listed = re.findall(r"`(drumline_\w+)`", (ROOT / "docs/internals/status.md").read_text())
    assert set(listed) == set(served)
