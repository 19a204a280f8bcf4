# A model of the repair of fraud

## Problem

Two colluding compute units can give a false message the next sequence number of a channel. The log admits each number once, so the true message never arrives, even after
their conviction. A repair that sends it again must not repeat anything, and a conviction proves no message false: a unit can convict itself by
signing a true message with an invented origin. `crates/models/src/corrections.rs` checks the rules for one channel. It shares no code with the product.

## The first model

After each conviction the new committee replayed the sources, durably recorded the range of numbers with false messages, resent from there, confirmed those deliveries by id, and stored marks.
That was safe with up to 3,913,179 states, after these counterexamples to its draft:

| Draft | Execution | Result |
| --- | --- | --- |
| The unconvicted members' cursors suffice. | The honest member has confirmed the true message by the number that the false one took. | It is never resent. |
| The same | All three collude. Two sign the lie, and the third only a cursor beyond a withheld message. | The same |
| A correction needs only an absent id. | Colluders send a true message as a correction before its number is due. The ordinary delivery follows. | It gets two slots. |
| The replay follows the conviction. | The target's lane still has an older registry, and admits one more false message after the comparison. | It is not marked, and its true message is lost. |

It left out convictions one by one, rollbacks, and messages that only cursors hide. [Repeated requests](repair.md) cover those, and need no range, no wait for the lane's registry
and no confirmation by id. The model now has their rules.

## The rules

Each row is a test that finds the result without its rule.

| Rule | Without it |
| --- | --- |
| A correction's id has no ordinary slot. | A true message is repeated. |
| A message has at most one correction. | The same |
| The channel has reached a correction's number. | The same |
| The leader forwards a correction only once the slot that displaces it is certified. | After a rollback, an honest scheduler proposes a repetition, and loses its grant. |
| The auditor asks as long as a sent message lacks a slot. | A message whose number was taken before the source sent it is lost. |
| A repair also delivers the messages whose numbers are free. | A message behind a false cursor is lost. |
| Only the replay of its source refutes a disputed message. | A true message is marked. |
| Neither a fraud proof nor a displaced number marks a message. | The same |
| Readers derive the marks anew, also for slots after the last conviction. | A false message that precedes the fence is not marked. |
| A repair confirms by id, and ignores the cursor. | A displaced message is lost. |
| The auditor asks again after a failover. | The same |
| Once the lane has the convictions, it refuses those units' attestations, and their cursors do not count. | Convicted units displace or hide further messages. |
| A cursor needs a threshold, and passes only certified slots. | A message needs a repair although nobody has colluded. |

With one, two or three colluders, no true message gets two slots, and none is marked once its source has sent it. From every state, the honest steps alone give every true message
a slot, and mark every false one. Colluders may send corrections too, and a message that the source will send only later. That copy is refuted until then, and
counts as the message's one slot.

## Not modelled

- Detection. Colluders are convicted one by one, at any time.
- Several channels, timers, spawns, checkpoints, failovers, and the cascades that follow from a false message. The [simulator](../../docs/simulator.md) has those.
- The cost of the replay, and of a look-up in the whole log.

## Bounds

Four messages and three slots of colluders are safe with one, two and three colluders: 210, 1,423,736 and 1,779,670 states, in a test.
