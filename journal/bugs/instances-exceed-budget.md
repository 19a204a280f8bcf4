# Idle instances held memory that no budget counted

An independent model tester found two cases, each with a budget of 1,024 MiB.

| Case | A unit held | Cause |
| --- | --- | --- |
| Eight queries of each of 1,100 JavaScript processes whose module has a constant of 5 MiB | 4,841 MiB | Each got an instance of its own, with a copy of the module's image. |
| 140 processes that wrote 1 KiB in each 16 KiB of 32 MiB | 4,969 MiB | The budget counted the chunks, and the [surplus](discarded-calls-keep-memory.md) only what was outside their leaves. |

**Fix.** A state of 2 MiB or more always has an instance, and counts the whole range of its leaves. For the rest, which a query can add at any time, the VM has 512 MiB: images, tables and the gaps of smaller states.
Above that it evicts the least used instances that have such an overhead. Counting it in every state's size would have evicted most small JavaScript processes, which have no instance. The two runs then left 979 and 784 MiB.

**Test.** `crates/vm/tests/instance_memory.rs`.

**Cost.** About 500 JavaScript processes keep an instance instead of 2,048, and the others load their state into a pooled one. A large sparse state counts for more than an instance that was loaded from it occupies.

**Not counted.** A process that is read while it executes can keep a second instance, as large as its state. Dropping it would load the whole state again for each such read.
