# One entry version for all new rules

## Problem

Each fix of the VM's order had taken one bit of an entry's flag byte, and only two were left. Growth needs the shard count in the log, because it is in every state root and
bounds `send`. The repair of a false message needs a mark. Every rule must be replayed for ever, in Rust and TypeScript, and the old ones were interleaved with the new in one function.

## Format

| Option | Verdict |
| --- | --- |
| One more flag beside the four that only mark newer rules | Every entry would carry five bits that say the same, and admission would check each. |
| Reuse those four bits as marks under the new flag | One byte less, but a bit would have two meanings. |
| **The flag implies those four and excludes their bits; a byte of marks and the shard count follow** | Three more bytes in the canonical encoding. The log link still has two SHA-256 blocks. |

The compact encoding has a bit for "version 6 and nothing else", followed by the count as LEB128. That is as long as the previous flag byte up to 127 shards, and one byte longer up to 16,383.
An entry refers to nothing in its block, so the count cannot be stored once per block.

The state root has version 6 after every such entry, at 23 more bytes for a plain process. A query has no entry, so without that it could never get a rule of version 6.

## Legacy states

Version 6 shares the arrival queue and its fillers with version 5. Without fillers, messages that each start several slots of timers cost a rotation of the whole queue each, which is quadratic.
Only the old scan can order the copies of sender queues, so a slot whose state has one still runs the legacy order, until it drains. Only `18840e1` and earlier created such queues.
Messages that version 5 has kept still run after their spawn: their senders were told not to repeat them.

## Checks

The golden logs, generated logs and proof files of earlier versions are unchanged. `generated-v6.json.gz` mixes all versions and forged roots in 300 logs, and TypeScript gave Rust's results on the first run.
