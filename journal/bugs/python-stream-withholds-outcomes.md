# Python's stream withheld outcomes, and let a message expire

**Found by** two independent model testers of the clients.

**How it showed.** A bot that queued its next quote after each outcome never got the first. When a reader paused for 63 s, one of 12,000 messages failed as expired.

**Cause.** The reader's own thread or event loop called `next()` on the input whenever no outcome was ready. An outcome kept its capacity until Python read it, and the next message was signed before it waited for that capacity.

**Fix.** A thread iterates the input, bounded by count and by bytes, and wakes the reader. The reader still submits, so a signer runs where it did. Outcomes free their capacity at once, and a message is signed only when there is some.

An independent model tester showed that the first version read ahead of an invalid item, and dropped 735 of 1,000 later ones. The thread now checks each item, and for a signer, which may fail, reads one at a time.

**Limit.** Nothing can cancel a `next()` that blocks, so a stream that is closed meanwhile still takes one more message. It logs that message and does not send it: an order after `close` could be worse than none.
The next stream of the same iterator sends it first, and waits for that call, where a generator raised `ValueError`. The test is `test_next_stream_sends_the_message_for_which_a_closed_one_has_waited`.

**Rejected.** Yielding all outcomes before the next `next()` needs no thread, but keeps one message in flight. No check can tell in advance whether an iterator will block.

**Tests.** `test_outcome_arrives_while_the_input_blocks`, `test_no_message_is_taken_after_an_invalid_item_or_a_failed_signature` and `test_taken_messages_run_while_the_reader_pauses`.

**Cost.** An input that is bound to its thread, such as an `sqlite3` cursor, needs the changelog's step. In four alternating runs of 100,000 messages on a heavily loaded machine, the client took 83 to 86 µs of CPU time for each with the earlier loop, and 82 to 92 µs with the thread. A stream with a Python signer, which hands over each item separately, fell from 1,419 to 2,270 messages/s to 1,100 to 1,301 in three such runs.
