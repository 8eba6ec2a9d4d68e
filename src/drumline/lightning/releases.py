"""Import it before any private part of Lightning."""

import lightning

from drumline.runtime.libraries.releases import require_release

SUPPORTED = ">=2.6.6,<2.7"  # As the `lightning` extra has it.

require_release(lightning, SUPPORTED)
