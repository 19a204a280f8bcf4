# Large frames left the clients' budget while they waited

**Found by** a developer's test of the limits.

**How it showed.** 64 anonymous connections that repeated frames of 30 MiB took a node to 2,178 MiB, although clients' buffers are limited to 512 MiB.

**Cause.** A frame was charged only until it was complete. It then waited for the inbox together with its decoded packet, which can be eight times as large, on every connection at once.

**Fix.** A large frame stays charged until it is dispatched. A client's packet is dropped while it waits, and decoded again. A node decodes only 32 MiB of clients' large frames at a time.
The same load then peaked at 1,330 MiB, in one run.

**Tests.** `complete_frame_stays_charged_while_it_waits_for_its_handler` and `only_large_frames_of_clients_wait_for_the_decoding_budget`. The cap of `floods_of_the_largest_frames_use_bounded_memory` fell from 3,000 to 2,000 MiB.

**Cost.** A client's frame that meets a full inbox is decoded twice.
