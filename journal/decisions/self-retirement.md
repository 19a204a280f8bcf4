# A process retires itself

Only a controller could retire a process, with a signed message. A parent that spawned one child per job kept every child's state and checkpoints for ever.

`retire()` marks the transaction. If it succeeds, the process changes as in an owner's retirement, and the handler's messages and output stand.

| Decision | Why |
| --- | --- |
| The call returns. | A handler sends its reply and its output in any order. A later trap undoes the retirement with everything else. |
| It fails in queries, upgrades and legacy slots. | Legacy rules never change. An upgrade's success has its own state transition. |
| The retiring slot is a checkpoint slot, unless the process has no checkpoint. | Storage learns of a retirement only from a checkpoint's root. A process without one has nothing to free, and should not cost an upload. |
| Once that checkpoint counts, storage frees the earlier ones. | A verifier of an old slot replays from slot 1. So a false retirement, which needs a dishonest majority of a committee, costs only time. That was [wrong after a loss of blocks](deletion-models.md). |

The head stays, [on disk](admission-on-disk.md): later messages still take slots, and fail with a reply.
