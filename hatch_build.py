"""Compiles each C file of the package into a module."""

import os
import shlex
import subprocess
import sysconfig
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class CompileModules(BuildHookInterface):
    def initialize(self, version, build_data):
        compiler = shlex.split(os.environ.get("CC", "cc"))
        # No flag may let the compiler reorder or fuse arithmetic: every host must get the same bits.
        flags = ["-O3", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}"]
        package_root = Path(self.root, "src")
        self._scratch = tempfile.TemporaryDirectory()
        for source in package_root.rglob("*.c"):
            module = source.with_suffix(".abi3.so")
            if version != "editable":
                # A wheel's modules stay out of the checkout, where another build may be writing its own.
                name = module.relative_to(package_root)
                module = Path(self._scratch.name, name)
                module.parent.mkdir(parents=True, exist_ok=True)
                build_data["force_include"][str(module)] = str(name)
            try:
                subprocess.run([*compiler, *flags, source, "-o", module], check=True)
            except (OSError, subprocess.CalledProcessError) as error:
                raise RuntimeError(
                    "Building Drumline needs a C compiler and Python's headers (Debian: gcc python3-dev)"
                ) from error
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"cp311-abi3-{platform}")

    def finalize(self, version, build_data, artifact_path):
        self._scratch.cleanup()
