# Outputs, copied clusters and failed volumes

## Outputs that destroy files

`send --key k --out k` replaced the key with an assignment. Other instances: `spawn --out`, the five `dispute`
commands with `--out`, `--data-file` or the module as the output, and a `pid_file` that names another file,
which the node truncated.

| Option | Verdict |
| --- | --- |
| Never overwrite | Breaks scripts that repeat a command, or that pass a file from `mktemp`. |
| Overwrite only earlier outputs | `export-state` writes raw memory, which has no signature to recognize. |
| Compare the paths of one command | Misses links, and keys that the command does not use, such as `administrator.key`. |
| **Compare inodes with the inputs, and recognize keys and network files by content** | Chosen. All outputs go through one function. |

## A copy of a running cluster

A copy has the original's network id, keys and ports, and the readiness probe compared only the id. Comparing
the process id in `/status` with the holder of the pid file fixes the report, but not the harm: a node that is
down in the original would start from the copy and join the original. So `cluster up` first checks the ports of
all nodes, and starts none if one is taken. `accept-data-loss` had the same fault, and reached the original
with the copy's key. A client that is given the copy's genesis file still reaches the original, because that is
what a genesis file means.

A node whose cluster directory was deleted could not be found by `cluster down`. Searching the process table
would need matching by command line. Instead, nodes that `cluster up` starts exit when their pid file is gone.

## A read-only volume

The volume with the most space was chosen again after each failure, so sealing stopped and blocks stayed in
memory. Choosing another volume was not enough:

- `unlink` on a read-only file system fails even for a missing file, and every creation first removed its name
  from all volumes.
- Files were opened for writing, so the volume's segments could not be read, and a restart failed on its lock file.
- The active object pack could be on it.
- Merged or replaced files cannot be deleted there. A stale index run would give wrong answers, so such paths
  are recorded in `store.tombstones`.

The general fault was that any failure to seal left memory unbounded. The store now reports itself full when a
lane's backlog is at its limit and sealing fails.
