# `verify --file` accepted a lost slot while the network had no majority

Listed from the manual by a model, as the rest of [an earlier bug](erased-file-stays-valid.md).

**Cause.** The history `unchecked` stood both for a reader without a network, and for a network that could not confirm the file.

**Fix.** Once a storage node completes a handshake, the reader is online, and gets `unconfirmed` with exit code 3 unless a majority confirms the slots. A fraud proof needs no such answer.

**Not fixed.** A reader who reaches no node still gets `unchecked` and exit code 0. It cannot tell a stopped network from a missing link, and a file must verify offline with only the genesis file.
For the same reason it cannot learn of a later revocation. The verdict names both.

**Test.** `file_whose_slot_a_restore_has_erased_is_not_valid`.
