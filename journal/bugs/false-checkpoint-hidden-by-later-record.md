# A false checkpoint could not be revoked after honest units had recorded its slot

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two units signed false checkpoints of several processes, and one proof convicted both. Their replacements recorded the true checkpoints of the other processes at the same slots.
`dispute submit` then refused the proof that `dispute check` wrote for a second process, so `verify` of that process exited 1 for good.

**Cause.** A proof against convicted units must hold the certified record of their checkpoint. The verifier asked storage for it by slot, and got the last record at that slot: the honest one.

**Fix.** If that record is another checkpoint and the accused one is listed as unrevoked, the verifier reads the lane's blocks from the slot's block on, and proves the record itself. The rule that admits a proof is unchanged.

**Cost.** In that case only, `dispute check` reads the blocks between the slot and its checkpoint.

**Test.** `false_checkpoint_is_revoked_after_honest_units_have_recorded_its_slot`.
