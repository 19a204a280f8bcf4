# A dry run accepted an expired voucher

**Found by** an independent model tester. A voucher expired 3 s after its spawn. After 8 idle seconds, a dry run of its redemption succeeded, and the message itself failed.

**Cause.** A dry run used the timestamp of the last slot, however old, and its answer named no time.

| Who chooses the time | Verdict |
| --- | --- |
| Each compute unit | Their answers would never match. |
| The lane's last block | An idle lane has no recent block, so the bug would remain. |
| A storage majority, for each dry run | One more round trip, and reads would need that majority. |
| **The client, from the network's time that also sets its messages' expiry** | No further request. It is within the 2 s by which a scheduler may choose a timestamp anyway. |

**Fix.** The request has a `min_timestamp`. The signed answer repeats it, so that a gateway cannot substitute another time, and names the time that was used. With a slot, the default is still that slot's time.

A query keeps the time of its slot: it is a function of the log, which lets units cache it and lets a replay convict a false answer.

**Tests.** `dry_run_uses_the_current_time_unless_it_names_a_slot_or_time`, and "the client refuses a dry run at another time".
