#!/usr/bin/env bash
# Measures a market of 20,000 messages/s beside a fork bomb, a doubling loop and 1 MiB spam, then pauses
# their owners and restarts the network. It needs a quiet machine, five minutes and 25 GB in TMPDIR.
# Arguments go to Cargo; the default is --release.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo test --locked "${@:---release}" --package veract --test operations -- \
  --ignored --nocapture market_keeps_its_latency_beside_runaways
