# When a node without a leader ends its work

**Problem.** A cut-off node's processes write the user's files after their successors. But having no leader must end nothing.
[The first rule](bugs/a-cut-off-program-wrote-after-its-successor.md) ended only programs, and only if every peer was silent or one had a leader.

**The rule now.** The leader names up to five peers in each answer to a heartbeat, spread evenly round the hosts. A node whose lease has run out ends its programs, and on several hosts its workers, if

- a peer has a leader that has given up on unreported nodes; or
- it reaches neither most controllers that [have no leader either](bugs/standbys-kept-a-cut-off-node-at-work.md), nor most of the peers and itself.

Another host's refusal counts as silence, since a firewall can send it. For the same reason, the leader holds successors back if a node on another host ended its connection by a reset.

| Option | Verdict |
|---|---|
| Each node lists the cluster every 10 s, as those with programs did | With workers that is every node, so the leader's work would grow with the square |
| The same five peers for all | A thousand nodes would ask each of them eight times a second |
| Most peers, without asking the controllers | When one zone of three goes with the leader, a node that happens to ask three of its nodes would lose its actors during the election |
| Count controllers and nodes together | Three stopped controllers would outnumber two nodes, so having no leader would end work |
| End work if any peer is silent | It closes every split of up to six hosts. But the loss of a lone controller's machine, if that has a node, would end all work everywhere |
| The leader starts nothing while most nodes are silent | A job would not survive the loss of most machines, which is promised |

**A leader on the smaller side.** The larger side then sees just what it would see had the smaller lost its power, and the leader likewise. So both go by time: on several hosts a node ends its work after 120 s without a leader, and the leader starts no program or gang for that long, unless it has evidence that the node could tell. The evidence is that most of that node's own peers were heard as its lease ran out, and had had a leader for long enough to say so. Counting half of all nodes would be wrong for a node whose five peers happen to be on its side, and would wait in vain for idle ones. The doubt is in the node's record, so the next leader waits too.

The price is 120 s when most machines fall silent together, and that a longer outage of the controllers ends programs. A loss of up to three of seven hosts costs no more than before. A machine whose clock is frozen with it is a condition of the promises.

**Cost.** A sound node ends its work when most controllers and half of its peers go together, and its actors are lost unless they may restart. A killed node whose socket had unread bytes closes by a reset, so its successors wait about 4 s. A new leader waits 1.1 s after it gives up on a node, where it could start at once.

At first one node stood for each host. An independent check (a model) killed that node while no controller led, and the other host ended its actors. Up to three nodes of each host are now asked, and any answer counts.
