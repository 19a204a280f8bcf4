# Half of the disks could not be lost while another was repaired

**Found by** an independent model tester, on real nodes.

**How it showed.** A tier of 11 lost assigned slots when five disks were erased while a sixth node voted and still repaired its fragments.

**Cause.** Below 50 nodes, `k = n − f` had no slack.

**Fix.** `k` is at most `n − f − 1`, and files without that spare fragment are encoded again. [The decision](../decisions/drain-check.md#the-spare-fragment) has the cost.

**Tests.** `minority_of_the_disks_can_be_lost_during_a_repair`, `redundant_file_without_a_spare_fragment_is_encoded_again`.
