# One record of a node's health

The writer, the repairer, the pools and the gang queue each kept their own list of bad nodes. Most learnt only from errors, so a disk that hung taught them nothing, and a new leader forgot it all.

Now a node says what is wrong with it (`node/ailments.py`), when it registers and in each heartbeat. The leader keeps that, and what others have met on the node, in one record (`control/health.py`). Programs still shun nodes for causes that only they can see, such as their own links.

| Choice | Why |
|---|---|
| The probe writes 4 KiB to a nameless file in the vault, each 5 s | It leaves nothing, even after a crash |
| It does not fsync | Behind a large checkpoint that would take long on a sound disk, and 1,000 logical nodes would make 200 a second. So a disk that hangs only in fsync shows once the node's three disk threads are stuck |
| A disk is silent after 10 s in which neither the probe nor any other work on the vault has ended | A busy disk is not a sick one |
| A writer keeps its request to a silent disk open, and only stops waiting for that zone | If the disk was merely in one long fsync, failing the request would lose a checkpoint that was about to be saved |
| A full disk keeps no work away | Most work needs no disk, and queries have their own rule for full stores |
