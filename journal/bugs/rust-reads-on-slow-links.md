# `veract log` failed on a slow link

**Found by** an independent model tester of the clients.

**How it showed.** At 2 Mbit/s the command exited 3 after 43 of 121 entries, although one page takes 9 s.

**Cause.** Four pages were prefetched, and each was hedged to every replica after 1 s. All copies shared the link and the timeout.

**Fix.** The hedge delay of a page or blob counts from its last bytes, during the first two thirds of the timeout. A reader prefetches only while a page
takes under a sixteenth of the timeout.

**Test.** `log_is_read_over_a_slow_link`.

**Cost.** A storage node whose own link is slow can delay a page by two thirds of the timeout instead of about 1 s.
