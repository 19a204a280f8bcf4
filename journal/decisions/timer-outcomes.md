# Both outcomes of a slot that fires a timer

**Problem.** A due timer runs before the message that takes the next slot, but the result had one outcome: the
message's. Under concurrent traffic about half of the timers' outputs and panics were visible nowhere.

| Option | Verdict |
| --- | --- |
| Give the timer a slot of its own | Changes the logs and state roots of existing processes. |
| Append the timer to the result only if one fired, marked by a bit of the outbox length | No byte changes for other slots. But the short form must stay irrefutable for slots with a timer, because honest units have signed it, so colluders could hide a timer unpunished. |
| A new result format with its own hash tag | Chosen. Clients accept only the new form. The old form remains a statement of fraud proofs, compared in the fields that it has. |

The new format has a list of timers and a list of events, so that many timers per slot need no third format. It adds
8 bytes. A result with no output and up to one message hashes in the same number of SHA-256 blocks as before.

**Other instances of the kind** (one outcome reported for several transactions):

- A dry run fires a due timer, and mixed its messages into the outbox without its outcome.
- `veract test` passed a step in which a timer trapped before a delivery.
- `verify --message` and bundle verdicts had the same single outcome, and `bench` counted no such trap.
- A stale timer entry and a fired timer both reported `success`. The list of timers tells them apart.
- A trace ended with "settled" although a hop had failed. It now counts failures.
