# A loop's counter was taken for the process id

A restarted program repeated an append, with exit code 0, in the round whose number equalled the first attempt's process id. That integer counts as fresh, so the round had no value in one attempt and its number in the next, and looked like a new round. In a container, ids are as small as the numbers of shards.

A loop's own integer is now never taken for the id. Inside a tuple, list or dict it still is, since a dict of settings may really hold the id.
