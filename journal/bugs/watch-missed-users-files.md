# The watch passed over files of the user's

It left out every `.py` file, all of `/usr` and `/etc`, and names with a character such as a wide space. So a retry missed an edit to a configuration
in Python, a child's script, or a container's `/usr/src/app`. Release 0.5.0 saw all but the last kind of name.

Only the script itself and the folders of installed software are left out now. Libraries read `/etc/hosts`, which differs by machine, so there only the user's own reads count.
