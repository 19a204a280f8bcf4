# Policy commands never created `network.registry`

**Found by** a model tester of the clients.

**How it showed.** On a network without a membership change, the administrator revoked a key after a backup. After the loss of the storage hosts no registry file knew of that, and the key spawned again.

**Cause.** `save_policy_command` only updated an existing file, and only membership commands created one.

**Fix.** The administrator's policy commands also create the file, under the same lock as membership commands. A failed write is a warning.

**Tests.** `policy_commands_of_the_administrator_create_the_registry_file`.

**Cost.** Each such command reads the registry's history and writes one file. In a read-only directory it now prints a warning.
