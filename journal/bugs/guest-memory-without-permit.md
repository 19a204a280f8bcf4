# Guests took memory without a permit

**Found by** an independent model tester of the clients and limits.

**How it showed.** Ten processes that reserved 400 MiB in one message and filled it in the next, or eight anonymous dry runs, took a unit to
8 GiB.

**Cause.** Only `memory.grow` in a slow message needed a permit. Writes to reserved or initial memory, further copies of a large state,
queries, dry runs and feed pages needed none.

**Fix.** A running call cannot count its written pages, so a guest with over 16 MiB of unwritten memory gets only the fuel that can touch
that much. Loading a larger state into another instance counts too, and the transactions of a slot share the limit. Every path of a unit
that runs a guest passes that limit, and repeats the call under a permit.

**Tests.** The three `only_two_` tests of messages with reserved memory, dry runs and queries in `growth.rs`.

**Cost.** Slow messages of guests with that much unwritten memory run two at a time in each lane, and so do such reads. No result changes.

**Limit.** These permits [counted calls and not bytes](permits-count-calls.md).
