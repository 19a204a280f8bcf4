# A stranger borrowed another key's admission, and blocked its rotation

**Found by** an independent model tester of the clients.

**How it showed.** A stranger transferred itself to an honest key. After `policy admit` of that key and `policy close`, the stranger's process spawned 20 others. With 32 such transfers, the honest key's own transfer was refused.

**Cause.** A transfer needed no signature of its recipient, and a command about a key applies to all that it holds.

**Fix.** The new key signs each transfer that is not the administrator's, and every replica checks that stored signature. The leader refuses the earlier action from owners.
Owners that a stored transfer has imposed no longer count against the limit of 32, and a command about a key prints the other owners that it affects.

**Limit.** The registry cannot tell a stored transfer of a stranger from an honest rotation, so both keep their effect. The changelog says how to find and undo the first kind.

**Tests.** `owner_transfers_only_with_the_signature_of_the_new_key`, `acceptance_is_valid_for_one_transfer_of_one_owner`, `stored_transfers_of_a_stranger_do_not_prevent_a_rotation`, and on real nodes `transfer_without_the_signature_of_the_new_key_is_refused`.

**Cost.** One more signature, 65 bytes in the record, and one more verification wherever Rust applies it.
