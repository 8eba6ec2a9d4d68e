# A flag hid an unfilled part of a variable

Behind a closure's flag, four tasks gave 0 where 0.5.0 gave 2: with a connection in an object, one in a dict, a listed dict with a first entry, and a listed `defaultdict`.
The flag travelled and skipped the set-up, and only reads of whole variables that were `None` or empty were refused. All four are now refused by name.

- A connection is watched under its own name in the dict or object. Watching the whole variable would refuse every task that reads a setting beside it. The watch ends when the program drops the connection.
- A listed container is compared by its length at import. Comparing values would refuse a task that only reads a counter, and cost a pickle at each use.
- Length alone would refuse a memo whose first entries answer the task, so a look-up that finds its entry, and a function that adds entries, do not count.

The first attempt broke resumes: the record of set-up named a watched entry by its position, since its key was no plain string. Checkpoints now see plain names.
