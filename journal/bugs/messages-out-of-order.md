# A key's messages ran out of order after a pause

An independent model tester of policy saw one key's consecutive messages run as 5, 6, 7, 8, 9, 0, 1 after a pause with a due timer.

**Cause.** A key's message waited behind a due timer, but not behind the key's own deferred messages. Its upgrade or retirement never waited.

**Fix.** Entries with the new flag `arrival_order` use one queue for all senders. Queues per sender would have fixed this case, but not [the timestamps](late-messages-and-timers.md).
In a pause the controller still acts before the messages of others, and a key's upgrade before its own plain messages: a message that raced the pause must not make all others run the old code.

**Cost.** One byte per entry, and version 4 of the state root while messages wait. Every message takes a second slot while the queue lasts, and under steady traffic it would last for ever.
So the scheduler holds a busy process's new messages once, for twice the queue's delay. It does not if that delay exceeds 0.5 s.

**Tests.** `crates/vm/tests/vm/version_2/arrival_order.rs`, whose golden logs the TypeScript VM replays, and the simulator's `busy_process_stops_deferring_soon_after_a_burst_of_timers`.
