# Reports misjudged bids

**Found by** independent model testers of the evidence and of the verifiers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A deferred bid that won was reported as lost. | The auction records the slot of the copy, and the reports compared that of the signed entry. | Any slot of the auction in the bid's cascade counts. |
| A deferred bid whose copy was rejected stayed a rival. | A neighbor had the status of its first slot. | It has the status and module of its last copy, in both verifiers. |
| `verify --message` named the wrong successor. | It searched in the order of the bids, not of their answers. | It takes the next output `leading`, and names only its slot if that bid is outside the searched slots. |
| The explorer missed an unfunded bid with the tag `80 00`. | It read one byte, where the guest reads a variable-length integer. | It reads the integer. |

**Tests.** `explorer/test/bid-reports.test.ts`, for the command line and Chromium. It defers bids behind a message that arrived during a pause. A first version escalated them while the only scheduler was down, which never worked: the leader drops escalations at a pause.

**Cost.** None on the message path. Rust's `Evidence` has a further field, `answers`.
