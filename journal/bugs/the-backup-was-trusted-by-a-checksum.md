# The backup was trusted by a checksum

A copy's description and parts were checked by XXH3, which anyone can compute, and were then unpickled. So a writer of the backup could run code on the cluster, and a reader saw all tracked state. Each file is now [sealed for its path](../encryption-on-disk.md), and is opened before anything in it is decoded.
