# A revoked key locked its processes, and a bound lifted another

**Found by** an independent model tester of the operator's tools.

**A revoked key.** An owner's key leaked, so control went to a new key and the administrator revoked the old one. The old key then bounded its processes to zero messages
per second, which kept out their controller. The administrator's `--reset` printed "applied", and removed only the administrator's own bounds.

Revocation had been designed for an owner who leaves, and so kept the "remedies": pause, resume, bounds, retirement and renouncing control. Each is a weapon after a leak. The key
was also exempt from the bounds of its own processes, and in an open network a revocation did nothing. Now there is one rule: a revoked key is a stranger.

| Option | Verdict |
| --- | --- |
| Refuse its commands where records are applied | Stored registries hold such commands, and would no longer replay. |
| Let a revocation void the key's pauses and bounds | Entries are checked against the pauses of their registry version, so stored logs would change meaning. |
| **Refuse new commands at the control lane's leader, and new control messages with the other policy checks** | Chosen |
| Also refuse its plain messages | A former tenant could not use its balance in another owner's ledger. |

**An omitted bound.** `policy bound --messages-per-second 5` stored "unlimited" for the payload, and any stored bounds replaced both defaults of a closed network. A stranger then sent 500 KiB.

Filling in the omitted value in the client, as `policy limit` did, cannot work: the default payload applies only to keys that are not admitted, and the default rate counts bytes. It would also
have to be repeated in each SDK. So each bound has a third state, inherited, and new actions carry only what changes. The earlier action sets both fields, so stored commands mean what they did.
The administrator's reset is a new action for the same reason. `policy bound` prints the resulting bounds, since "applied" hid both faults.

**Tests.** `revoked_key_has_only_the_rights_of_a_stranger`, `stored_commands_of_a_revoked_key_apply_until_the_administrator_lifts_them` and `omitted_bound_keeps_its_value`.
