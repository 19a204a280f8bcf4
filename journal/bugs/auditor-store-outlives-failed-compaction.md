# The auditor kept a store whose compaction had failed

**Found by** an independent model tester, on the store alone.

**How it showed.** After a compaction read a flipped bit, a core spun, and every small save failed as transient. Large saves still succeeded, and 262 of them made the store unreadable.
Without any fault, the journal reached 480 MiB for 4.5 MiB of data.

**Cause.** fjall reports every failure of a worker as `Poisoned`, and an ingestion checks neither that nor the number of unmerged runs, which its format stores in one byte. The first of two workers passes each compaction
back to the queue, so it spins once the other has ended. Only a worker's flush replaces the journal, and each ingestion flushed the memtable itself.

**Fix.** The engine has one worker. Each write first checks for its failure, and waits at 16 unmerged runs. After `Poisoned` the store repeats the compaction itself, to learn whether the cause is damage or a full disk.
An ingestion hands the memtable to the worker first.

**Tests.** `compaction_that_finds_a_flipped_bit_reports_damage`, with small and large saves, and `journal_is_replaced_although_large_batches_flush_the_memtable`.
