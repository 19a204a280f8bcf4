# A majority with damaged rows never passed its gate

## Problem

Three of five storage nodes were killed under load, their [row files](../decisions/admission-on-disk.md) were damaged, and they were started again. In the second of two rounds they reported
`restart gate is waiting to catch up with a leader` for 40 s, and again after a restart of all five. No slot was lost, but the tier certified nothing.

Three rules, each right by itself, formed a cycle:

1. Damaged rows make a lane opaque, and that mode is stored.
2. A replica with an opaque lane stores no uncertified cut of an unnamed generation. The other two nodes had one, so it was in every gate's minimum log position.
3. A node loaded a lane only after its gate.

The tests had damaged one node at a time. The other four then certify the cut, which exempts it from the second rule.

## Fix

A node also loads its lanes while a cut waits for that. A load reads only committed blocks and compared snapshots, so it needs no gate. Releasing a lane, refreshing a standby's snapshot and reporting readiness still do.

Loading before every gate was rejected: a refilling node follows old registries, and would replay lanes that it does not validate.
