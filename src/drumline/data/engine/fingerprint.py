"""A digest of what a plan computes, which is the same in every process that builds the same plan."""

from drumline.data.engine.old_fingerprint import old_fingerprint as fingerprint

__all__ = ["fingerprint"]
