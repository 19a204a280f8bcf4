# A client that reached no validator could not send

**Found by** an independent model tester.

**How it showed.** `send` and `spawn` exited with 3 for a client that reached four of seven storage nodes and all schedulers, but none of the lane's validators. Reads worked.

**Cause.** Only a validator knows the holders of the shards, and any other replica answered a request for the status itself, without them.

**Fix.** Where only some nodes validate, the client asks with `GetHolders`, which is forwarded like any other lookup. `GetStatus` still describes the replica that answers.

**Test.** `opaque_node_gets_the_holders_from_a_validator`.
