# An output was decoded with another module's description

**Found by** an independent model tester of the clients.

**How it showed.** During incompatible upgrades, `send --wait` and `dry-run` printed `{"cents":100}` for a slot whose module says `euros`.

**Cause.** They and `query` read the interface at the head, and applied it to the answer of a later slot.

**Fix.** `query` and `dry-run` fix the slot first. `send` reads the interface of the result's slot, and omits `output_json` if that fails.

**Test.** `output_is_decoded_with_the_module_of_its_slot_during_upgrades`.

**Cost.** One more request to storage for `query` and `dry-run`. `send --wait --data-json` to a process with a controller reads its module again.
