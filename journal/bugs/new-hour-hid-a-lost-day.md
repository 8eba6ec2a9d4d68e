# A new hour hid the loss of its day

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** After a day's folder was deleted, the next hourly write made the day readable again, without its other hours.

**Cause.** The hours' slips went with the folder, and the day's slip was content with any file.

**Fix.** A write through the table leaves a slip for an unknown loss in that day. A write to a folder inside the lost day is
refused, since its plan may name nothing outside that folder.

**Test.** `test_a_new_hour_does_not_hide_the_loss_of_its_day` in `tests/data/test_partitions.py`.
