# Where the night's time goes

**Question.** At 40 TB on 300 machines, how far is each phase from what the hardware allows, and is the loss work, tails or waiting? One host has neither 90,000 links nor machines that differ, and no smaller cluster has shown the shuffle's cost at this size.
The earlier run of `full` had only batches of 65,536 rows, so the night's own step has never been timed beside 6 TB of rows. The run stops after 8,000 such steps, and a machine with members is destroyed among them.
