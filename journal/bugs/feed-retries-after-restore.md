# Running feeds retried for ever after a restore

Found by an independent model tester.

**Symptom.** If the restore had lost a registry record, `results --follow` and the Python feeds printed "invalid signature" without end, so an index kept its lost slots.

**Cause.** The background refresh of the registry discarded the error that named the loss. Each page then failed its signature check, which ended as a timeout, and feeds retry those.

**Fix.** That error starts a search for the later history. If it has lost a record on which the client relies, every request fails with that cause until the caller adopts the recovered registry.

**Tests.** `running_reader_ends_after_a_recovery_that_has_lost_a_registry_record`.
