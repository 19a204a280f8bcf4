# Where the time goes at full size

## Questions that only separate machines answer

One machine of 32 cores has no network, 14 nodes, and batches of hundreds of messages. So it cannot show:

1. Where a bid's time goes on 1,000 nodes, now that lanes have five validators and nodes an event loop, and what saturates first as the load rises.
   This needs the full size, because the batch sizes follow the number of nodes. The scripts are rehearsed on 19 machines first.
2. How many bytes each of 100 storage nodes retains per message, at the batch sizes of that network. The same run answers it.
3. Whether fewer active schedulers and committees carry more than 800 shards do. Packet counts say so, but each active node then needs a larger share of one machine.
