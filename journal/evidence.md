# What it takes to save, delete or condemn

The commit held under faults, but the code around it acted on what was merely missing. These rules replace that. Each costs some availability.

| Rule | What it costs | What was rejected |
|---|---|---|
| A commit needs two living holders, on two hosts if the records have two | With one host of two away, no gang starts and nothing is saved until its nodes return or are removed | Counting only live hosts, which saved on one |
| A copy goes only on a record's word, or once two sound ones exist | Doubted copies, and those that nobody claims, keep their room | Deleting at the second or third failed read, which a longer fault defeats |
| Records carry one digest over all keys | Each etcd member reads all records at its start and every five minutes. A damaged lone controller ends | A checksum in each record, which misses a record that has vanished. etcd's own checks, which raise an alarm that stops every member |
| Only a commit condemns records | Other signs of a lost history stop jobs and commits until `confirm-records` | Moving past a higher term unasked: a node that is away may hold a commit of that history |
| A member joins only records of its own cluster | A controller with a wrong folder stays out until it is emptied | Keeping more dropped logs, which still leaves the cluster without its records |
| The records keep the backup's place and claim | An emptied backup is refilled only on an operator's word | An option for a first claim, which every new user would need |
| A backup is claimed at the first change, not at the start | A reader lists the backup for each look-up, and its first run waits for one more reading | Claiming once a node has joined, with which a reader still locks the owner out |

Three cases are left, since nothing that can be read tells them from a sound cluster:

- A disk is rolled back while the nodes of the lost history and the backup are away. Every process that answers then has the state that it had at the snapshot.
- A copy vanishes with its receipt. The backup then has the bytes of an earlier one, and a further list of copies could vanish the same way.
- Both holders of a commit are lost after its record and before their notes. A later leader cannot tell that from their loss just after the acknowledgement, so going back to the checkpoint before could go back on a saved step. The run fails by name. [A trial](bugs/both-holders-lost-before-the-confirmation.md) of going back did harm.

0.4.0 knows none of the numbers that a leader skips after a lost history. Going back to it after such a confirmation can make it condemn the records.
