# The registry beside the key outlived a recovery

**Found by** an independent model tester of the operator's tools. After a lost registry change, the printed remedy changed nothing. After a restore of the whole network in which one
node refilled from an empty directory, no message settled.

**Cause.** The remedy did not name the new file beside the key, and only `restore` deleted it.

**Fix.** A [recovery](abandoned-history-takes-over.md) keeps the further records of its leader's registry files, and its registry replaces that of every other node. The remedy names the file.

**Test.** `grown_tiers::restored_network_settles_beside_an_emptied_node_with_a_later_registry`.

**Cost.** A node that was added after the backup may stay a member.
