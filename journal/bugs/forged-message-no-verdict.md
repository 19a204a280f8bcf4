# A forged message got no verdict

**Found by** an independent model tester, with two colluding compute units on real nodes.

**How it showed.** `verify --message` of a forged payment exited with 3, "not settled", also after its signers' conviction. TypeScript waited 30 s for the same non-answer.
A gateway fell back to the message's own descendants, and exported them as a valid part of a cascade.

**Cause.** The check asked whether the settled cascade holds the message. A forged message takes the true one's channel number, so the true one never gets a slot and the cascade never settles.

**Fix.** Whenever the cascade's replay does not reach the message, both verifiers replay its claimed senders, and require each outbox to hold the next message. The gateway does so before it exports the cascade of a delivery; after the wait for settlement, its refusal took 30 s.
A chain that returns to one of its own messages fails at once; it was followed for 100,000 reads.

| Rejected | Reason |
| --- | --- |
| Compare during the cascade's own replay | A branch above the size limit, or one whose data is unavailable, would still end the check first. |
| Always replay the senders first | It doubles the time of an honest check at the level `full`. |

**Tests.** `forged_message_that_displaced_a_true_one_is_invalid_and_so_are_its_descendants`, and `collusion.test.ts`.

**Cost.** None for a settled cascade. For an unsettled one, a second replay of the senders, as in a gateway's export that names a delivery.

**Timers.** An independent model tester had two units attest a timer with half its wake time. `verify --message` called it valid and "a timer that slot 2 set", while `dispute refute` convicted its signers.
The check now replays the timer's source slot, in Rust, the gateway and TypeScript. Failing its descendants too was rejected: a timer entry runs only what is due, so they are true, and colluders could
otherwise make a rightful payout unprovable. Reports say that a timer *claims* its slot. Test: `forged_delivery_or_timer_is_neither_valid_nor_exported`.
