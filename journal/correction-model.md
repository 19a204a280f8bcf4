# A model of the repair of fraud

## Problem

Two colluding compute units can give a false message the next sequence number of a channel. The log admits each number once, so the true message never arrives, even after
their conviction. A repair that sends it again must not repeat anything, and a conviction proves no message false: a unit can convict itself by
signing a true message with an invented origin. `crates/models/src/corrections.rs` checks the rules for one channel. It shares no code with the product.

## The rules

**Bold** marks what the draft lacked.

| Rule | Statement |
| --- | --- |
| Replay | After each conviction the new committee replays the sources. **It compares them with a target's log only once that lane has a certified block with the conviction's registry version.** |
| Range | For each channel it durably records the first and last number that holds a message which the source did not send. **That includes numbers which the source has not reached.** |
| Resending | **It trusts no cursor.** It resends from the start of the range, or from the channel's next number if that is lower. |
| Confirmation | Within the range, units confirm a delivery by message id instead of by number, and send it as a *correction*. |
| Admission | The log admits a correction only if its message id is absent from the whole log, **and the channel has reached its number. The mark of a correction is no part of the id.** |
| Marks | A slot is marked as refuted only if the replay does not yield its message. Neither a fraud proof nor the range marks one. |

With one, two or three colluders, no true message gets two slots, and no message is marked that its source had sent. Once the colluders are convicted, every true message
gets a slot, and every false one is marked. Colluders may send corrections too, and a message that the source will send only later. That copy is marked if the replay precedes it, and
still counts as the message's one slot.

## Counterexamples to the draft

| Draft | Execution | Result |
| --- | --- | --- |
| The unconvicted members' cursors suffice. | The honest member has confirmed the true message by the number that the false one took. | It is never resent. |
| The same | All three collude. Two sign the lie, and the third only a cursor beyond a withheld message. | The same |
| A correction needs only an absent id. | Colluders send a true message as a correction before its number is due. The ordinary delivery follows. | It gets two slots. |
| The replay follows the conviction. | The target's lane still has an older registry, and admits one more false message after the comparison. | It is not marked, and its true message is lost. |

## Other removed rules

Each is a test, and so is each row above.

| Removed rule | Result |
| --- | --- |
| The check of the id; the id omits the mark | A true message is repeated. |
| Confirmation by id; the range's numbers above the source's; its durability | A true message is lost. |
| A proof marks nothing | A unit that convicts itself gets a true message marked. |
| The range marks nothing | A true message within it is marked. |

## Not modelled

- Detection. The convictions are one step, which leaves no colluding threshold. If they come one by one, each must restart the repair and replace the recorded ranges.
- Colluders that withhold a message through cursors alone. They sign no false result, so something other than a conviction must start their repair.
- Rollbacks, several channels, timers, spawns, checkpoints, and the cascades that follow from a false message.
- The cost of the replay, and of a look-up in the whole log.

## Bounds

Four messages and three slots of colluders are safe with one, two and three colluders: 140, 55,657 and 57,841 states, in a test. Six messages, four such slots and three
colluders have 3,913,179 states, and take 22 s with four threads on a busy machine.
