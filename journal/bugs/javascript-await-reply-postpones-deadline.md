# `awaitReply()` postponed a deadline after a pause

An independent model tester had a bid accepted 2 s after its deadline. The VM takes a timer that directly precedes `request_reply` for that request's timeout, and delays it by the pause.

In a delayed slot, the runtime now starts and cancels a timer before a request without a timeout. Test: `javascript::await_of_a_reply_does_not_postpone_a_deadline_after_a_pause` of the client commands.
