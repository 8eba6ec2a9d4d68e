"""Compiles each C file of the package into a module beside it."""

import os
import shlex
import subprocess
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class CompileModules(BuildHookInterface):
    def initialize(self, version, build_data):
        compiler = shlex.split(os.environ.get("CC", "cc"))
        # No flag may let the compiler reorder or fuse arithmetic: every host must get the same bits.
        flags = ["-O3", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}"]
        for source in Path(self.root, "src").rglob("*.c"):
            module = source.with_suffix(".abi3.so")
            try:
                subprocess.run([*compiler, *flags, source, "-o", module], check=True)
            except (OSError, subprocess.CalledProcessError) as error:
                raise RuntimeError(
                    "Building Drumline needs a C compiler and Python's headers (Debian: gcc python3-dev)"
                ) from error
            build_data["artifacts"].append(f"/{module.relative_to(self.root)}")
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"cp311-abi3-{platform}")
