# A gateway could omit processes from TypeScript's lists, or keep one from ending

The omission was listed from the manual by a model. An independent model tester found the endless list, which stopped `transferOwner` after the old key's revocation.

**Cause.** A list had no proof, so the client merged those of two gateways, and continued at the lower of their ends.

**Fix.** A storage node signs each page, with the time of its last block. The client requires that to be no earlier than a majority's reports from the start of the call, and derives the next page itself.
For a module's filter it asks each process's committee. That is the trust of the Rust client: a majority for the height, and one replica for the list.

| Rejected | Reason |
| --- | --- |
| Complete the list from the owner's feed, as `transferOwner` did | It replays every log of the owner, or without one of the network. |
| A signed page from each replica of a majority | It is up to 51 times the data, and a lying storage node is outside the trust model anyway. |

**Cost.** One request for the reports of each lane, and one signature for each shard. A module's filter takes one request for each process, which the gateway made before.

**Test.** "the only gateway cannot omit a process from a list".
