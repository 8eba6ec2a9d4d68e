# A drawn rate passed for a timing

A random search drew a decay that its loop applied once an epoch. After a lost machine, the program drew another. Any float below the attempt's length
in seconds could be a timing, and the first three steps agreed, so the run went on with the first decay while the program reported the second. 0.5.0 had refused this, along with all timings.

The difference of two readings of a clock has lost its low bits: every float from 16 up is a multiple of 2⁻⁴⁸, and so are their differences and the sums of those.
A float must now be such a multiple in both attempts. Two draws between 0.5 and 1 are so once in 1,024 times, and smaller ones more rarely still. 0.9 and 0.01 never pass, but most float32 values do.

This narrows a guess and does not remove it. The price is that a rounded or averaged timing is refused, as in 0.5.0. Refusing every float would be exact, but would again
stop any program that keeps timings in a module.

An independent check (a model) found that a choice between 0 and 0.25 passed too. Two floats of at most three decimals are now settings.
It also computed 20,000 timings for each of several uptimes. None was refused from 16 s after boot, but half were at 10 s. So `time.process_time` gives no sure timing, since it starts at zero.

A drawn float32, long id or date is still open, since a value does not show where it came from. Floats that fit a float32 cannot be refused: `time.time`
has a grain of 2⁻²², so every difference of its readings under 4 s fits one. Refusing all such values would stop programs that only log a timing, an id or the date.
