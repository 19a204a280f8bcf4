# A Rust module misread the reply to a request that JavaScript had awaited

An independent model tester upgraded a wallet to Rust after a timeout. The reply's attachment began with 23 bytes of ids, and the refund was lost. The Rust SDK read every tag but 1 as 0.

It now decodes both flags, in timers too, and fails on another tag. Clients refuse a module of the earlier SDK as the successor of a script that awaits. Test: `awaits::rust_module_gets_the_timeout_and_the_reply_of_an_awaited_request`.
