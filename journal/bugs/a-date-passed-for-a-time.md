# A date passed for a time of day

A test of fresh values failed once, in a run that lasted through 20:27. The pattern for a time took any separators, so `2027-01-08` began with 20:27:01.
In an attempt that lasted through that minute, `2027-01` and `2027-02` were both readings of the clock, and calls that differed only in their month compared as equal.

Digits that begin like a year and a month are now no time, unless a date comes before them. A bare stamp such as `202701` therefore counts as a real difference, which costs a run or a refusal.
A date with a year of two digits, such as `08.01.27`, has the very text of a time, and is still taken for one in an attempt that lasts through 08:01:27.
