# A retry missed a mark in SQLite's write-ahead log

The program's database counted by its file's size and time. In WAL mode a commit goes to another file, so an edited retry took the next round for the last.
A connection to SQLite now counts like one to a server.
