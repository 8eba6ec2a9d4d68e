"""The launcher's error."""

from drumline.errors import Error


class LaunchError(Error):
    """A cluster cannot be started or stopped as asked."""
