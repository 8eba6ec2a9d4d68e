# Zones, lost programs and second copies of rows

An independent check (a model) lost racks and single machines under running jobs. Three machines could take every copy of a
checkpoint or a program, and steady losses outside the gang all but stopped training.

## Which zones count

A dead host still counts when the controller asks whether a cluster spans hosts. A dead zone does not. With two zones, the
other rule would stop all saving after just the loss that zones are meant to survive. A zone that returns gets a copy.

Writers and the controller share one measure, in `protocol/separation.py`. Treating a zone as merely a larger host is
wrong when one host has nodes in two zones: two zones could then be one disk.

## A program whose holders are all lost

The node that runs a program now holds a copy too, so the usual repair has a source for as long as the program runs.
That does not help if this node goes with the others. An attached `submit` then stores it again. The new holders report
it as they report any unknown copy, which takes 10 to 20 s, and needs no new message. Keeping programs in the controller's
records was not tried, since a program may be 64 MB.

## When rows get second copies

With one of 24 nodes lost every 4 s, all outside the gang, and about 36 MB of rows (one run each, on a loaded host):

| | Steps a second before | Under churn | Input read |
|---|---|---|---|
| One copy | 20.2 | 1.9 (10%) | 1.52 times |
| Second copies | 21.2 | 18.7 (88%) | 1.00 times |

Copying slows steps while it lasts, so a calm run waits until the copying would take 1% of its time so far. A loss starts it at once.
The rows above are small, so by that rule they were copied before the churn began. Large rows have no copies at the first loss.
If more losses come before those rows have been made again, each still sends the work back to the scan. Making the next rows
first, and reading ahead by seconds, have not been tried. Nor has the cost to a clean run been measured.
