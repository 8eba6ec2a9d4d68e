"""What passes between a relay and the file guards of its members."""

LIFT, LET_APPEND = b".", b"+"
APPENDING = "append to"  # That harm begins so.
