# Under a strict umask, a policy command locked other users out

**Found by** a model reviewer of the change that makes policy commands create `network.registry`.

**How it showed.** After `policy close` under umask 077, other users of the same genesis file could run no command and start no node.

**Cause.** The file's mode was subject to the umask, also in membership commands.

**Fix.** A registry file is public, so it gets mode 0644 before its rename.

**Test.** `registry_file_is_readable_by_anyone_under_any_umask`.

**Cost.** Only the directory's permissions can hide the file.
