# A kept snapshot hid the job's own commit

A restarted program got its first snapshot, found a day missing that it had appended, and appended it again.

Giving it the newest snapshot is no cure: a program that overwrites a table with a function of its rows would apply that twice. Neither format's log says which job made a commit.
So the program keeps the snapshot, and the commits that cannot safely be repeated are refused while it does. A program that only reads is never refused. One that appends is refused even if the newer commits are all another job's.
Commits by a child process or another engine are not seen.

Readers in workers were not noted at all. A job has a snapshot for each call and not one for each table, so there is none to give them, and they must now be told one.
