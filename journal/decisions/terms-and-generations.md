# Types for terms and generations

**Problem.** A Raft term, a generation and a recovery epoch were all `u64`, and a block's `term` holds a term or a generation. `get_term_epoch` accepted either, and means nothing for a generation.

| Option | Result |
| --- | --- |
| An enum in `BlockMetadata` | Not built. The bytes do not say which one a block has; its lane and the network's parameters do, so every decoder would need the registry. |
| A third type for a block's field | Not built. The log store and replication would convert at every comparison, although they treat both alike. |
| `Term` for whatever orders one log's leaders, and `GenerationNumber`, with `to_term` and `to_generation` | Chosen. About 25 conversions mark where the storage tier relies on the two being one number. |

The compiler found no existing mix-up. `get_term_epoch` still accepts the term of a generation's block; only its comment warns of that. No encoding changed, and the fixtures of all releases pass.

The same build carried the renames, the packets' own crate, entry version 6 and the archive. Three alternating runs of `bench market --duration 30` on 32 idle cores, all with a passing audit:

| | `aefc3b0d` | After |
| --- | --- | --- |
| Settlement p50, ms | 39.4, 39.4, 37.2 | 38.7, 40.6, 35.9 |
| Settlement p99, ms | 55.7, 54.1, 47.6 | 54.7, 58.7, 49.5 |
| CPU per message, µs | 356, 347, 355 | 344, 345, 355 |
| Stored bytes per message | 289, 299, 307 | 301, 304, 310 |
