"""The controller's decisions about the backup. The backup agent carries them out."""
