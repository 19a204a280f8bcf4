# Concurrent timeouts of the archive doubled its timeout several times

Found by `node_that_is_available_and_never_signs_lowers_the_data_count`, which exceeded its 60 s once it needed a second absent node.

**Cause,** by reading. All jobs shared one timeout, which each expiry doubled. Jobs that waited for the same silent member expired one after the other, after 10, 20 and 40 s.

**Fix.** A step keeps the timeout with which it began, and its expiry raises the shared one to at most twice that.

**Test.** That one. Its limit was first raised to 600 s, which hid the fault, and is 60 s again.
