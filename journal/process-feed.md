# One feed for many processes

## Problem

An indexer of 2,000 agents needed 2,000 feeds, and had to find new agents itself.

| Option | Verdict |
| --- | --- |
| Merge the feeds of the listed processes | The cursor of each line grows with their number, following polls each, and no proof shows that the list is complete. |
| An index by owner on storage nodes | Work on the commit's path, and no proof either. |
| **Read the lanes' certified blocks, and filter in the client** | The cursor has one position per lane, and the blocks prove that no slot is missing. The client downloads every owner's entries. |

A position names its block by height and time. A replica whose last block is lower and yet later shows a restore without waiting for that height.

The first version bounded a page by entries only, and small messages can have large results. A page above 32 MiB of results is now read again with an eighth of its entries.

One run on an overloaded machine, `dev` profile: 62,002 slots of 2,002 market processes in 2.8 s, with 0.7 s of the client's CPU time.
