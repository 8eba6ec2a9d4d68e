# Two ways in which a change was applied twice

A retry watched its folders with `inotify`, which sees one host. A worker on another host now keeps its own watch, and reports before each call's result. Only a retry that wrote rows from memory to a local path pays for that.

A folder with new files and no receipts was taken for the program's own refill. That now needs the first attempt's input to have been new too.
