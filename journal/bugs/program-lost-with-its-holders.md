# A job was doomed once its program's three holders were lost

Repair copied only from live holders. The node that ran the program had unpacked it, but was no holder, and `submit` stored it only once.
See [Zones](../zones.md#a-program-whose-holders-are-all-lost).
