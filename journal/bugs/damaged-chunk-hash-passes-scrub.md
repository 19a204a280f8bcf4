# A fragment with a damaged chunk hash passed the scrub and a drain's check

**Found** while a simulator test of drains failed on three of six seeds.

**How it showed.** After a bit flip in a fragment's first stored hash, reads of its other chunks failed, but a read of the whole fragment succeeded.
So the file counted as lost for readers and as intact for a drain, which then waited for ever for a new version.

**Cause.** A proof omits the hashes of the chunks that it proves, so a whole read never used a stored hash.

**Fix.** Each read compares the stored hashes of its chunks with the computed ones.

**Test.** The set-up of `intact_file_that_shares_a_segment_with_a_lost_one_is_encoded_again_for_a_drain` requires that such a fragment is unreadable. All seven were readable before.
