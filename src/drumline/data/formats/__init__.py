"""From a file's bytes to rows. The loose modules are what several formats share."""
