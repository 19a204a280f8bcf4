# A drain waited for ever after an accepted loss of a file

**Found by** a model, from reading the code.

**How it showed.** A drain that needed new versions of the intact files never ended.

**Cause.** A sealer builds a file from its log, and a verifier checks it against its own. Neither can if the file shares a segment with a lost one.
The coordinator also always took a page's first four files, so four lost ones kept it from all later ones.

**Fix.** Such a node uses the bytes of the complete version, which were verified when it was completed. The files of a page take turns.

**Tests.** `intact_file_that_shares_a_segment_with_a_lost_one_is_encoded_again_for_a_drain`, `lost_files_keep_no_later_one_from_being_encoded_again_for_a_drain`.
