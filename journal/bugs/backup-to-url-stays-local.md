# A backup to a URL stayed on the node's own disk

**Found by** an independent model tester of the operator's tools.

**How it showed.** `backup --out s3://bucket/monday` reported success, and wrote the local directory `s3:`. The loss of that host would have taken the backup with it.

**Cause.** Such a URL is a valid relative path. So are `nas:/backups`, `-`, and a `~` that the shell leaves alone after `--out=`.

**Fix.** One check of a path's first component, which the command line attaches to every argument of a path's type, and which also covers `node.toml` and the inventory.
A colon in `HH:MM` is allowed, because directories are often named after `date -Is`. The first rule allowed any between digits, and a second tester got `nas1:2027-01-10` and `10.0.0.5:9000/bucket` past it, as well as `~root` and `$HOME`. `./` keeps any name available.

**Test.** `no_path_argument_or_setting_takes_a_url_for_a_local_directory`.
