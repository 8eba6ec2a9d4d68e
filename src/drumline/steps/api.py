"""The public names of steps."""

from drumline.steps.declaring import step, stop
from drumline.steps.later import later

__all__ = ["later", "step", "stop"]
