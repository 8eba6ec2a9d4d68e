# A repeated ending left a file rolled back, or changed twice

With a fresh id in `fn`, a restart runs the code below a finished loop again. Set-up's read put the file's earlier content back, and since only the loop
wrote it, last night's weights stayed. A large or new file was not put back, so the ending's part came twice. Any new stamp had counted as "written again".

An intact file that the ending reads and writes is now restored from a copy, unless the result differs only in its ids. A changed one that is merely rolled back counts as lost.
