# The promises and the targets on separate machines

## Questions that only separate machines answer

1. Do the promises hold through real power loss, which drops unsynced writes of every file, and with three regions? One machine only imitates that for the write-ahead log.
   The smallest network with fragments, validators and a spare has 13 machines. The scripts of the larger runs are rehearsed on them too.
2. With the takeover loop of schedulers fixed, does the default build meet the targets of 1,000 nodes, with audits? Every storage node receives every message, so only the full size shows it.
3. Do machines add capacity? The same cluster grows from a quarter to a half and to the full size, and each size runs one ramp.
4. With local copies of archive files, does a region's loss still cost more as the network ages? The quarter size suffices.
