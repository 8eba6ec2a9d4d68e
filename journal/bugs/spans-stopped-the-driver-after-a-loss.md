# A loss during a large shuffle's second pass stopped the driver for 16 s

**Found by** an independent check (a model), before 0.6.0 was released.

**How it showed.** The scheduler alone was given the sizes of 40 TB: 160,000 maps, 51,000 tasks of a second pass, and one of 300 nodes lost. Making its queue took 16 s of CPU, and 0.33 s
with 0.5.0. The queue is made again after each failed attempt, and meanwhile the driver answers nobody.

**Cause.** Each waiting task searched the lost outputs in Python for one within its own run of maps.

**Fix.** A stage keeps a byte for each task, which `bytearray.find` searches. The queue takes 0.5 s.

**Test.** `test_a_loss_costs_the_driver_no_more_for_tasks_that_read_part_of_a_shuffle`, in `tests/data/engine/test_absences.py`.
