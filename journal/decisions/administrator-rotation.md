# Rotating the administrator's key

## Problem

The key was fixed in genesis, so a leak or a change of staff needed a new network. A node's address was fixed too.

## Decision

Both are appended administrator commands, which every reader of the registry verifies in order.

| Question | Options | Choice |
| --- | --- | --- |
| A wrong new key locks the network | A second signature by the new key in the record; requiring the key file in the command | The file. It prevents the same mistake without another signed format. |
| Pauses and bounds are stored by signer | Leave them with the old key; move them | Move them. Otherwise a rotation silently lifts every pause that the administrator set. |
| Moving a node | Add a new node and remove the old one; change the address | Change it. A replaced storage node needs a refill and a new key. |

## What a rotation does not fix

A reader checks an update's certificate under the replica sets that the update itself produces. The holder of an old
key can therefore fork the registry before the rotation, replace the storage nodes with its own, and convince a reader
that has only the genesis file. Preventing that needs a certificate of the outgoing set for every change of a set, which
stored version 1 updates do not have. Such a rule would also fall to the keys of a past majority, so some recent knowledge is needed in any case.

`network.registry` was the documented remedy, and reading the code showed that `verify --file` never opened it.

| Option | Verdict |
| --- | --- |
| Refuse a registry that no storage node of the genesis has certified | It refuses true proofs of every network that has replaced a majority. |
| **Refuse a file that contradicts `network.registry`, and say in the verdict when no known storage node has certified it** | Storage nodes do not lie, so one known signer proves the history. Without one, the verdict names its further assumption. The explorer does the latter. |

`registry_that_a_replaced_administrator_key_forged_is_disclosed_or_refused` builds the forgery. A Rust client asks the genesis nodes over
TLS, so only they could mislead it. A TypeScript client that has only the genesis and [only dishonest gateways](../bugs/replaced-administrator-forges-registry.md) remains exposed.
