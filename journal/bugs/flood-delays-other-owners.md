# One flooding client delays other owners (open)

**Found by** the developer of [the credits](../decisions/credits.md), in the simulator.

**How it showed.** Beside a flood of five times the capacity of the storage nodes' links, another owner's p99 by second was 1.8, 1.3, 0.6 and 0.2 s, against 0.03 s (one seed).

**Cause.** Hops run ahead of their commits. So the smallest window, 512 cascades of ten hops, put over 2 s of work into all lanes before a leader reduced its credit.

**Wrong guess.** Holding the flooder at its own scheduler was thought to need a signal from every lane's leader. Its own late receipts suffice.

**Attempt, `a6af772e`.** While a scheduler's receipts are 100 ms late and several owners await them, and for a second more, an owner opens cascades at one and a half times its usual rate, or within its share of 128.

| Rule | p99 by second, ms |
| --- | --- |
| The client window counts a leader's whole inbound delay | Unchanged |
| Always at most 128, 64 or 32 open cascades for a connection. Not chosen: it limits every busy client. | 664, 640, 477, 170; 307, 323, 326, 332; 223, 238, 211, 233 |
| At most 64 while receipts are late. Not chosen: a slow disk would cut a steady load. | 586, 168, 193, 232 |
| The same above the usual rate, which follows the admitted messages | 656, 411, 600, 862: the flood became the usual rate |
| **That rate stays fixed during the congestion, which lasts a second longer** | 604, 323, 353, 392 |

**Why it was removed.** An independent model tester ran two honest bursts of 80,000 messages while two of three storage nodes stalled for 200 of every 250 ms. They took 10.6 s without the hold.
With it, 28% timed out after 30 s, in both runs. Lateness that the load does not cause renews the hold for ever, and the usual rates cannot rise meanwhile. That is worse than the flood's delay.
Untried: lifting a hold that does not shorten the commits.

**Test.** `flooding_client_delays_another_owner_by_less_than_a_second`, an expected failure.

## What such a hold would leave open

| Flood | Why no fix fits without a new feature |
| --- | --- |
| Through a scheduler that no other owner uses, or with a slowly rising rate | That scheduler sees no reason to hold it, so only the credits do. A signal for each owner from other lanes is a new control loop. |
| With many keys, in an open network: it fills the disks, and evades limits | A new key costs nothing and has no history, so every rule treats it like an honest new user. Only a fee or admission separates them, and a closed network has the latter. |
| With many keys, against a bound on strangers | The same: the bound must refuse somebody, and each key looks like a new bidder. Connections do not help, since bidders share gateways. |
| Of UDP datagrams | The kernel drops datagrams when the socket's buffer is full, before a node can authenticate them. Only a filter before the socket helps, which the manual asks of the firewall. |
