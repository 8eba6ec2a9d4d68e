# A replica started twice because of `rich`

**Found by** `test_replicas_habits.py`, which waited over 60 s for its replicas on an overloaded host.

A new replica is compared with its twin, down to the counters in the libraries that the function loaded. scikit-learn imports `rich` where that is installed, and `rich.style` starts a counter at a random number.
So the first replica always differed, and a second was started to see whether it differs every time. That took a second import of scikit-learn, and left the replica further behind.

Progress bars were already left out of the comparison, since they hold nothing that a copy needs. Their libraries now are too.

Comparing only what has changed since set-up would spare any such library its second start. It was not built, because it would miss a counter that set-up had set otherwise, and a second start only costs time.

**Test.** The case `libraries` of that file now asserts that no library causes a second start.
