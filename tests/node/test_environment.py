"""What workers inherit from the process that started their node."""

import os
import subprocess
import sys

import pytest

SHOW = (
    "from drumline.node.environment import worker_environment;"
    "print(worker_environment(1)['_RJEM_MALLOC_CONF'])"
)


def allocator_options(imports, **variables):
    inherited = {name: value for name, value in os.environ.items() if name != "_RJEM_MALLOC_CONF"}
    shown = subprocess.check_output(
        [sys.executable, "-c", imports + SHOW], env=inherited | variables, text=True
    )
    return dict(option.split(":") for option in shown.strip().split(","))


@pytest.mark.parametrize("imports", ["", "import polars;"])
def test_only_the_users_own_options_change_polars_allocator(imports):
    options = allocator_options(imports, _RJEM_MALLOC_CONF="narenas:3")
    assert options == allocator_options("") | {"narenas": "3"}
