# Colluding clients occupied a lane's escalations

A model's [code review](../measurements/code-review.md) suspected this, and a test of one storage node confirmed it. A scheduler orders its accomplices' escalated messages just in time,
and they replace each at once. Another client's escalation is then never tracked, so the scheduler censors it unpunished.

**Cause.** An escalation that met a full table was dropped, and free capacity went to whoever sent next.

**Fix.** Such connections wait in the order of arrival, with one message each. Beyond 4 MiB the last messages are dropped, but their connections keep their positions.

**Cost.** Up to 8 MiB in each lane's leader. Accomplices can still add 3 s for every 64 connections ahead, or for every two if the message exceeds 16 KiB.

**Tests.** `colluding_clients_cannot_keep_another_escalation_out` and `sender_of_a_dropped_message_keeps_its_position` in the storage crate.
