# One key's backlog at a gateway delayed its other keys

**Found by** an independent model tester of the keys and clients. The developer of the fix found the last cause below by reading the code.

**How it showed.** Beside 32,768 slow messages of one key, another key's single messages through the same gateway to the same owner took 7 to 14 s.

**Cause.** A scheduler told connections and owners apart, but not keys.

| Mechanism | Fault | Fix |
| --- | --- | --- |
| The queue of a connection and owner | First in, first out | Its keys take turns. Keys are free, so they only divide that queue's turns. |
| Its 4 MiB, and the refusal after 1 s of overload | They refused every key. | A key below an equal share can take the queue to 8 MiB. Its own wait counts, or that of the next eight keys. |
| The window of open cascades | One key filled the connection's share. | The other keys divide a reserve of an eighth of that share. |
| The window's hard bounds | Quick messages raise the limit to 8,192, and slow ones then fill it and reduce it to 512. At more than three times the limit, no owner was admitted. | A cascade counts as its part of the limit under which it was opened. |

A flow for each key, without nesting, was rejected on paper: many keys on one connection would take the turns of other connections.

**Tests.** The five of `crates/scheduler/tests/scheduler/senders.rs`, which all failed before, and `cascades_from_before_a_reduction_of_the_limit_keep_out_no_other_owner_flow_or_key`.

**Cost.** Concurrent messages of different keys on one connection no longer keep their order, which was never promised.

**Measurements.** Development builds, on a heavily loaded machine. The other key's slowest message took 1.1 to 1.7 s instead of 19.7 s beside the slow messages, and 2.0 to 3.0 s instead of 12.1 s
beside 320 messages of 1 MB. Through another gateway it took 0.1 to 0.8 s, so some delay remains. By the code, large messages still share the connection's buffer.

The market ran for 10 s on ten reserved cores without fsyncs, alternately. The later builds also have unrelated changes.

| Messages/s | Build | Settlement p99, ms | CPU time per message, µs |
| --- | --- | --- | --- |
| 15,000 | Before | 107; 120; 177 | 533; 536; 530 |
| | With turns by key | 113; 123; 125 | 541; 534; 526 |
| 6,000 | Before | 67; 60; 67 | 1,240; 1,255; 1,239 |
| | Also with [the hold of surges](flood-delays-other-owners.md) | 60; 65; 75 | 1,202; 1,246; 1,167 |
