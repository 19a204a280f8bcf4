# An owner lifted the administrator's bounds

**Found by** two independent model testers of the clients, as a lead. A developer reproduced it.

**How it showed.** The administrator bounded strangers' payloads to 8 bytes for all processes of an owner. After the owner's `policy bound --unlimited`, with `--owner` or for
one process, a stranger's 14 bytes took a slot. Conversely, the administrator's bounds for a process hid stricter ones of its owner.

**Cause.** Both signers wrote one field of the owner's rules, and the look-up returned the first bounds that it found.

**Fix.** Each signer has its own bounds, and the lower value of each applies. A refusal of the owner's command was rejected, because stored registries hold such commands.

**Test.** `bounds_of_the_administrator_and_of_the_owner_both_apply`.

**Cost.** No stored format changes. After an upgrade, bounds that the other signer had replaced or hidden apply again, until their own signer resets them. The policy's JSON
has one more field, `administrator_stranger_bounds`.
