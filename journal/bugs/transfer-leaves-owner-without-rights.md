# A transfer exited 0 and left the owner without its rights

**Found by** two independent model testers, of the clients and of the operator's tools.

**How it showed.** After a transfer to a revoked key, neither key could pause the processes. In a closed network, the processes of a rotated administrator key spawned no child, even after `transfer-owner` to the new one printed `admitted: true`.

**Cause.** A transfer did not check the new key's revocation, and it shared only an explicit admission, which the administrator's key does not have.

**Fix.** The leader refuses a transfer to a revoked key. The administrator's transfer to its own key admits the moved owners, but not that key, whose admission still ends with its rotation. The command names each held owner that is not admitted.

**Tests.** `transfer_to_a_revoked_key_is_refused_and_does_not_apply_later` and `administrator_admits_the_owners_that_it_transfers_to_itself`.
