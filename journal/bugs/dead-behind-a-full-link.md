# A live node was declared dead behind its own full link

**How it showed.** At 1 Mbit/s, a holder of rows was now and then declared dead before it could be shunned.

**Cause.** Its data filled the link's queue, which held a second. A heartbeat that the full queue refused was tried again only by TCP's timer, so its round trip took up to 2.6 s in place of 1.1 s.

**Fix.** While the leader's kernel has not acknowledged a heartbeat, the node has its own kernel try again every 10 ms, and sends a further sign of life every 0.2 s. So a drop elsewhere is repaired in one round trip. A slow leader gets nothing more.
Under a flood of three times the link's rate, the longest round trip fell to 1.45 s. A sign every 20 ms was worse, at up to 2.4 s, since refused signs merge into a packet that fits less often.
Pacing the store's answers would miss checkpoints and other programs' traffic. Having readers vouch for their sources would cost the leader work for each pair of nodes. A link that delays every packet by over 1.5 s from one moment to the next still counts as silence.

**Test.** `tests/faults/scenarios/test_slow_links.py`. With seven packets of eight refused, the node died in 5 runs of 6 before, and in none after.
