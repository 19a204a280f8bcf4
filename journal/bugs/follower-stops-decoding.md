# `log --follow` stopped decoding after an outage

**Found by** an independent model tester of the clients and the explorer.

**How it showed.** A follower that started while the compute units were down omitted `payload_json` for good.

**Cause.** A failed read of the interface counted as a module without one.

**Fix.** It is read again for an entry that comes at least one `--timeout` later. Another tester then found the same mistake in
`results --owner --follow --decode`, which now repeats a module's download likewise.

**Tests.** `follower_decodes_payloads_again_after_an_outage_of_the_units`, `feed_decoder_requests_a_module_again_after_a_timeout`.

**Cost.** During an outage, a long `log` can wait for more than one timeout.
