# An audit passed just after an inconsistent restore

**Found by** the model that fixed [partial restores](partial-restore-gets-consent.md), by reading.

**How it showed.** For 30 s after its timestamp, a delivery whose source slot did not exist counted as in flight.

**Cause.** The replica that gave the source's last slot might lag, so the audit drew no conclusion from it.

**Fix.** The audit asks a majority of the source's lane, and reports a false delivery if that confirms the end of the log.

**Test.** `audit::recent_delivery_from_a_lost_slot_is_caught` in `veract-verifier`.

**Cost.** Without such a majority, an audit that meets such a delivery gives no verdict.
