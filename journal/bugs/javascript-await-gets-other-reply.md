# After an upgrade, an await got another request's reply

An independent model tester saw a refused loan count as granted. The old module's timers and the migration share a slot, and both numbered their requests from that slot's first id.

A migration now uses the last quarter of the slot's ids, which also works after an old module. Test: `awaits::request_of_a_migration_does_not_get_the_reply_to_a_timer_of_its_slot`.
