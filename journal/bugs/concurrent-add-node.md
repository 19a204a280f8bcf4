# Concurrent `add-node` commands collided

**Found by** an independent model tester of the operator's tools. Commands that ran together chose the same name, and wrote each other's files.

**Cause.** Each planned its node from the registry that it had read at its start.

**Fix.** `add-node` holds a lock on the network's directory, and every command holds one on the genesis file while it writes `network.registry`.

**Test.** `concurrent_commands_add_nodes_with_their_own_names_and_files` in `operations/administration.rs`.

**Cost.** The commands of one directory run in turn.
