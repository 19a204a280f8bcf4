# How many substitutes a committee gets at once

## Problem

At 70% of saturation, the loss of two of five units for 8 s delayed bids by 30 s, [also after their return](restarts-with-local-states.md#a-committees-return-missed-and-not-improved). The target for the return is 1 s.

Both units were suspended at once, and every committee was filled up to three members. So each of the three remaining units executed all messages instead of 60%, which at that load is 117% of its capacity. It also had to load 40% of all
processes. Yet only three committees in ten had lost their threshold, and each of those needed one substitute.

## Options

| Option | Verdict |
| --- | --- |
| Refuse bids while a committee is behind | Not built. The window of open cascades does that already. A refused bid is retried and keeps its start time, so it moves the wait and does not shorten it. |
| Move memberships back without preparation | Not built. It ends the overload sooner, but the backlog of the loss is still there at the return. |
| Spread the lost members' shards | Three units are left, and each had all shards. |
| Fill committees only up to their threshold | The least work, but a new rule of placement, which every verifier derives. Not built. |
| **Suspend only as many units as the thresholds need** | It changes only the control leader's choice. The other unit is suspended after 5 s, with preparation, like any single failure. |

By arithmetic, a remaining unit then executes 75% of the messages, and loads 15% of the processes. A unit that was not suspended is a member again as soon as it restarts.
The price is that more committees work with exactly two members for 5 s.

A first version also minimized the change for a committee that had lost all three members, which an existing test refused. Such a committee would wait for the slower of two loads at each hop, so it gets three substitutes as before.

## Result: still missed

`bench market --rate 175000 --fault kill-committee --fault-at 38 --fault-duration 8 --duration 66` at `1f671c87`, one audited run on 32 cores, whose host withheld 28 core-seconds. The worst second was **14.8 s during the loss and 19.5 s after the return**.
An earlier build had 33 and 31 s at that rate. Other changes lie between the two, so this change's own gain is not isolated.

The units executed 200,000 to 420,000 slots a second during the loss, against 520,000 before, while they replayed up to 450,000. A second and a third wave of replays followed, which by their times are the other unit's planned suspension and the
loads of the returning units: 15,000 to 19,000 a second, of about 30 slots each. So the loads cost more than the lost capacity, and each lane's thread shares them with its live shards.
Not tried: postponing a planned change while a lane is behind, and states that substitutes copy from the surviving members instead of replaying them.
