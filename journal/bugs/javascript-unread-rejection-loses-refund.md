# An unread rejection rolled a refund back, or was never reported

An independent model tester saw `try { await a; await b }` give one refund for two failed requests. The handler had ended, so the second function's rethrown error was unhandled, and rolled back its slot. While any other handler was unfinished, the same error vanished instead.

A failure reply's slot now commits unless a handler itself throws. Another reply's does only if the promise can still be awaited. Each error that stays unread becomes the event `unhandled_rejection`, and so does a late failure without `handleReply`, which the guide's example and the template now have.
Tests: the first three of `awaits` in `crates/javascript`.
