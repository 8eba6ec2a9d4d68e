# A snapshot found no room when a disk filled under a member

**How it showed.** With 8 MB of state in a store of 32 MB, one run in six waited 20 s and restarted elsewhere. With 40 MB, every run did.

**Cause.** A snapshot could reach its holders only through the node's store, where rows rank above it. So it depended on the driver
moving enough rows away in time, and on a hole of the right size.

**Fix.** The member keeps what does not fit in its own memory, and a thread serves it to the holders as the driver serves its records.
Nothing waits, and a state that is larger than the store is saved too. We did not send such pieces through the driver, because a
message has at most 256 MB and the driver's memory would grow with the state.
