"""Import it before any private part of PyTorch."""

import torch

from drumline.runtime.libraries.releases import require_release

SUPPORTED = ">=2.13,<2.14"  # As the `torch` extra has it.

require_release(torch, SUPPORTED)
