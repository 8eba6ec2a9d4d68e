# A live node was declared dead behind its own full link

**How it showed.** At 1 Mbit/s, a holder of rows was now and then declared dead before it could be shunned.

**Cause.** Its data filled the link's queue, which held a second. A heartbeat that the full queue refused was tried again only by TCP's timer, so its round trip took up to 2.6 s in place of 1.1 s.

**Fix.** While the leader's kernel has not acknowledged a heartbeat, the node has its own kernel try again every 10 ms, and sends a further sign of life every 0.2 s. So a drop elsewhere is repaired in one round trip. A slow leader gets nothing more.
Under a flood of three times the link's rate, the longest round trip fell to 1.45 s. A sign every 20 ms was worse, at up to 2.4 s, since refused signs merge into a packet that fits less often.
Pacing the store's answers would miss checkpoints and other programs' traffic. Having readers vouch for their sources would cost the leader work for each pair of nodes. A link that delays every packet by over 3.25 s from one moment to the next still counts as silence.

**It came back** once, on a host with a load of 120. The node's heartbeat was answered 20 ms after the verdict. Nodes in network namespaces share a kernel, so they had the 2 s of a lone host, though [that limit](short-stall-killed-a-node.md) assumes that nothing lies between a node and its leader. Behind this queue, gaps between signs of life reached 1.5 s at a low load, which left half a second for a late turn of the loop.
A node whose connection crosses a link now gets the 3.75 s of a node on another host. So a silent container is declared dead 1.75 s later. With a queue of 2.2 s, the node died in 3 runs of 3 before, and in none of 3 after.
The first suspects were detours and second copies of the next rows. The event log cleared them: it had a death, and no rows were made again before it.
An independent check (a model) found that a link was told by the address that a node advertises. So a paused node on a second address of the leader's own host was declared dead after 3.6 s. The connection's two ends now decide, and it takes 1.6 s.
No lease depends on the limit: a successor waits 4.75 s from the last sign of life either way.

**Test.** `tests/faults/scenarios/test_slow_links.py`. With seven packets of eight refused, the node died in 5 runs of 6 before, and in none after. `tests/node/test_pulse.py` has the limit behind a link.
