# An unread rejection rolled a refund back, or was never reported

An independent model tester saw `try { await a; await b }` give one refund for two failed requests. The handler had ended, so the second function's rethrown error was unhandled, and rolled back its slot. While any other handler was unfinished, the same error vanished instead.

A reply's slot now commits if the promise can still be awaited, and a failure reply's also if the script threw the error on purpose. Committing for every error kept half a change before a `TypeError`, as a second tester showed. Each error that stays unread becomes the event `unhandled_rejection`, and so does a late failure without `handleReply`, which the guide's example and the template now have.
Tests: the first four of `awaits` in `crates/javascript`.
