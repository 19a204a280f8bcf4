# A dishonest replacement undid a revocation of an earlier release

**Found by** the model developer of [the first fix](revocation-depends-on-unsigned-version.md).

**How it showed.** A unit that joined the committee after the revocation added its signature to that of a deceived unit. A bundle from their false
checkpoint verified at the level `segment`.

**Cause.** Files of earlier releases have no record of their checkpoint, so one signer that joined later was accepted instead. One signer may be dishonest.

**Fix.** Both verifiers need the threshold of such signers, which includes an honest one. They also count any signer if the checkpoint's signed parent
precedes every revocation, since an honest unit names its true parent. The culprits never count.

**Tests.** `only_signed_data_shows_that_a_start_follows_a_revocation`, and three more files in `proof-files-starts.json`, which TypeScript checks too.

**Cost.** More honest files of earlier releases [get no verdict](earlier-bundle-loses-verdict.md): those that start after the first rebuilt checkpoint,
and have too few new signers. They must be exported again. No format changed.
