# A call that was made again after `ActorDiedError` trained twice

Only Drumline's own repeats of a task went back along a name's line. The notes of a call that fails with its worker now go to later calls with the same
function and arguments, and the first of them to use the name takes its place. Writes do not go by those notes.
