# An honest bundle of an earlier release got no verdict

Listed from the manual by a model.

**Cause.** Such a bundle lacks the record of its start checkpoint. If its signers had been members before a revocation, nothing shows that they signed after it.

**Fix.** `verify --file` fetches that record from the network, and verifies the completed file.

**Not fixed.** Offline, and in TypeScript, it still gets no verdict. A file that starts from the revoked checkpoint has the same signers and the same form, so no offline rule accepts only the honest one.

**Tests.** `network_supplies_the_record_that_a_bundle_of_an_earlier_release_lacks`, and the expected failure `bundle_of_an_earlier_release_that_former_substitutes_signed_stays_valid`.
