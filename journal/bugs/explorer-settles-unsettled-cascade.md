# The explorer called an unsettled cascade settled

**Found by** an independent model tester of the clients.

**Symptom.** A message page showed "settled" and stopped reloading, while a pause still held a message of the cascade.

**Cause.** The page kept the results of earlier responses, but took the list of messages from the latest. A response that lacked a known result
also lacked its descendants, so every listed message had a result.

**Fix.** The page keeps all known messages, and derives the list from their results' outboxes.

**Test.** "a held bid is not settled by a later response with fewer results" in `explorer/test/outages.test.ts`.

**Cost.** None.
