# A running client never learned of replaced nodes

**Found by** an independent model tester of long-lived clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Followers and other running Rust clients retried removed nodes or old addresses for good. | Requests to storage never refreshed the registry. | Each round of any request refreshes one that is over 10 s old, in the background. |
| A client with only the genesis file could not connect through drained nodes. | A node outside the control lane refused all reads. | It serves the certified registry records that it has, and still never says that there are no more. |

**Tests.** `client_that_only_reads_storage_refreshes_its_registry_and_clock`; `client_with_only_the_genesis_file_connects_through_a_drained_node`.

**Cost.** Two small requests every 10 s for each active client.
