#!/usr/bin/env bash
# Writes a compatibility fixture of ten storage nodes that have deleted their first segments:
# usage is create-archive-fixture.sh NEW_DIRECTORY BUILD_DIRECTORY, where the latter holds veract.
# It takes six minutes. Never regenerate an old fixture; see docs/formats.md.
set -euo pipefail
PATH="$(realpath "$2"):$PATH"
mkdir "$1"
cd "$1"
export VERACT_NETWORK=network.toml VERACT_KEY=client.key VERACT_NO_AUDITOR=1

generate_key() {
  veract key generate --out "$1.key" --json | jq --raw-output .public_key
}

count_files() {
  find data -path "$1" | wc --lines
}

cat > inventory.toml << END
admission = "open"
nodes = [
  { role = "storage", hosts = ["127.0.0.1"], port = 11860, count = 10 },
  { role = "scheduler", hosts = ["127.0.0.1"], port = 11880, count = 1 },
  { role = "compute", hosts = ["127.0.0.1"], port = 11882, count = 3 },
]
parameters = { lane_count = 1, shard_count = 2, checkpoint_slots = 16 }
settings = { archive_delay_seconds = 1 }
END
cat > ledger.js << END
export default class Ledger {
  balances = new Map();
  handleMessage(context, payload) {
    const name = new TextDecoder().decode(payload);
    this.balances.set(name, (this.balances.get(name) ?? 0n) + 7n);
  }
  handleQuery(context) {
    context.writeOutput([...this.balances].join(";"));
  }
}
END
veract network init inventory.toml --out .
generate_key client
trap 'veract cluster down --dir .' EXIT
veract cluster up --dir .

# These slots end up in fragments, and their heads in files of rows.
parent=$(veract spawn example:stress --shard 0)
javascript=$(veract spawn ledger.js --controller self --shard 1)
for name in ada bob ada; do
  veract send "$javascript" --wait --data "$name"
done
veract send "$parent" --wait --data "relay 40"

# One owner transfers itself, and the administrator transfers another.
first_owner=$(generate_key first-owner)
second_owner=$(generate_key second-owner)
first_successor=$(generate_key first-successor)
second_successor=$(generate_key second-successor)
first_owned=$(veract spawn example:counter --controller self --key first-owner.key)
second_owned=$(veract spawn example:counter --controller self --key second-owner.key)
veract policy transfer-owner "$first_owner" "$first_successor" --key first-owner.key
veract policy transfer-owner "$second_owner" "$second_successor" --key administrator.key

# A row is idle after five minutes.
sleep 305
filler=$(veract spawn example:counter)
head --bytes 1000000 /dev/zero > payload
until (($(count_files '*/lane-0/deleted-segments') == 10 && $(count_files '*.rows') > 0)); do
  veract send "$filler" --wait --data-file payload
  sleep 0.5
done

veract network add-lanes --count 1 --shards-per-lane 2
added=$(veract spawn example:stress --shard 2)
veract send "$added" --wait --data "relay 4 $parent $added" --out message.assignment
veract send "$javascript" --wait --data eve
veract dispute export "$javascript" --level full --out javascript.bundle
veract dispute export "$added" --out process.bundle
states=$(for process in "$added" "$javascript" "$parent" "$first_owned" "$second_owned" "$filler"; do
  veract verify "$process" --json | jq '{process, slot, state_root}'
done)
# Compute units publish checkpoints and cursors in the background.
sleep 3
veract cluster down --dir .
trap - EXIT
jq --slurp '{created_at: (now | ceil), states: .}' <<< "$states" > expected.json

mv client.key controller.key
rm -f payload data/*.pid data/*/store.lock nodes/*/node.log
# The write-ahead logs hold 900 MB, nearly all zeros.
find data -name '*.wal' -exec fallocate --dig-holes {} \;
tar --create --sparse --xz --file data.tar.xz --remove-files data
