"""Refuses a Lightning whose private loops the adapter does not know. Import it before any of those."""

import lightning
from packaging.specifiers import SpecifierSet

SUPPORTED = ">=2.6.6,<2.7"  # As the `lightning` extra has it.

if not SpecifierSet(SUPPORTED).contains(lightning.__version__, prereleases=True):
    raise ImportError(
        f"drumline.lightning needs lightning{SUPPORTED}, but {lightning.__version__} is installed. "
        "Install Drumline's `lightning` extra"
    )
