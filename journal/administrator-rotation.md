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
stored version 1 updates do not have. Until then, `network.registry` is the remedy.
