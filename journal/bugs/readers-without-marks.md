# Only the command line marked refuted messages

Listed from the manual by a model.

**Cause.** The search was in the commands. The Rust, Python and TypeScript readers, the gateway and `trace` showed a forged message like any other.

**Fix.** The readers of logs, results and feeds search each page before they advance, and so do traces and the look-up of a message. The commands print those marks.
A search that fails leaves its slots undecided. A gateway skips the search for a caller that asks only for proofs.

| Rejected | Reason |
| --- | --- |
| A source in each signed row | It changes the pages that released TypeScript clients decode. |
| No search for blocks after the last conviction | The copy of a forged message can run at any later time, after a pause. |

**Cost.** Nothing until a threshold is convicted or a checkpoint revoked. Then Rust reads the entries of a page's deliveries in one more request, and TypeScript in one for each process.
Only a process with an entry from an affected shard is searched. A Rust program runs at most eight searches at once.

**Limits.** A line that is read before the conviction has no mark. TypeScript marks only a cascade's first message.

**Tests.** `forged_message_is_corrected_and_named_by_every_reader`, and "every reader of logs and results marks a refuted message".

**The first fix had three faults,** which an independent model tester found.

| How it showed | Fix | Test |
| --- | --- | --- |
| `subscribeResults` ended at the first keep-alive comment. | An empty page no longer equals a missing `to`. | "a keep-alive comment does not end a subscription" |
| A gateway withheld the conviction, and so TypeScript's marks. | A majority confirms the registry every 10 s. Without one, a message from a process is undecided. | "a delivery is undecided unless a storage majority confirms the convictions" |
| After any conviction, true messages of a stranger's slow process made each read take 40 s. | The searches of a page get a sixth of the timeout, and then leave their slots undecided. Nothing caches a verdict. | `search_whose_replay_passes_its_deadline_gives_no_verdict` |

**A gateway could hide a mark,** which an independent model tester showed by repeating an old page. TypeScript's `findRefutedMessages` took the end of its search from that page's `lastSlot`, and `readEntries` ended at it.
Both now have a storage majority confirm the end, at the cost of one request. The tests are "an altered message, an invented one and a false timer are refuted" and "readEntries does not end at a stale gateway's last slot".
