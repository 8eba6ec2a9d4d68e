"""A node's child that builds the lock in a folder, or with no folder describes its own environment."""

import json
import shutil
import subprocess
import sys
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from uv import find_uv_bin

from drumline.node.interpreters import CODE, LOCK_FILE, SIZE_FILE
from drumline.protocol.build import BUILD
from drumline.protocol.versions import installed_versions
from drumline.system.durable import replace_file, sync

SYNC_THREADS = 32


def build(folder: Path) -> None:
    """A virtual environment with the locked libraries, and behind them the node's own, such as Drumline."""

    def run(*words: str | Path) -> None:
        options = "--quiet", "--color=never", f"--cache-dir={downloads}"
        if code := subprocess.run([find_uv_bin(), *words, *options], cwd=folder).returncode:
            sys.exit(code)

    downloads = folder / "downloads"
    run("venv", "--allow-existing", "--no-project", "--python", sys.executable, folder)
    run("pip", "install", "--compile-bytecode", "--python", folder, "--requirements", LOCK_FILE)
    shutil.rmtree(downloads)
    behind = [each for each in sys.path if each.endswith(("site-packages", "dist-packages"))]
    lines = [f"import site; site.addsitedir({each!a})\n" for each in behind]
    Path(sysconfig.get_path("purelib", "venv", {"base": str(folder)}), "~node.pth").write_text("".join(lines))
    paths = [path for path in folder.rglob("*") if not path.is_symlink()]
    with ThreadPoolExecutor(SYNC_THREADS) as threads:  # Or a power loss could leave empty modules.
        list(threads.map(sync, paths))
    replace_file(folder / SIZE_FILE, b"%d" % sum(path.stat().st_size for path in paths))


if __name__ == "__main__":
    if sys.argv[1:]:
        build(Path(sys.argv[1]))
    else:
        print(json.dumps(installed_versions() | {CODE: BUILD}))
