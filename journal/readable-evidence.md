# Evidence that a participant can read

## Problem

A verified bundle printed a state root and a message id. It did not say who had sent the message, and
a bid's slot says nothing about its fate: "leading" is the output of the auction's third message of
that cascade. Proving a bid took five files. Fifty messages of 1 MiB from any key put a segment beyond
a gateway's limit, and 1,900 beyond the format's.

## One file for a cascade

| Option | Verdict |
| --- | --- |
| The attested results of every hop | Small, but it only shows that committees agreed, which is what a dispute doubts. |
| A new kind of segment with several processes | A second replay path in two verifiers. |
| A list of ordinary bundles and of message ids | Chosen. The verifier follows replayed outboxes, so the list can neither omit nor add a message. |

Fuel and expanded size are limited over all bundles together, or 4,096 small ones could each claim the
allowance of a whole file.

## A stranger's large messages

| Option | Verdict |
| --- | --- |
| Checkpoints by bytes of log | The checkpoint rule is part of every state root, so existing processes would keep the problem. |
| Leave out the payloads of failed messages | A verifier cannot know that a message failed without its payload. |
| Higher limits | The stranger adds more. |
| Start at the previous slot, from a state root that the committee signs on request | Chosen. It trusts the same threshold as a checkpoint, and a false one is a fraud proof like any state answer. |

`Option<CountedCheckpoint>` has the encoding of an enum with two variants, so the attested start is a
third, and old files are unchanged. It is used only above 48 MiB of log, because such a bundle shows no
rivals and needs the committee. The level `full` cannot avoid the messages.

## The outcome of a message

Verifiers know nothing about auctions. The general rule is that a cascade's outcome is whatever its
first process outputs in any of its slots, plus every failure. Only the wording for bids is specific to
the example market. Escrow agents are told apart by the messages that they get, not by their spawns,
which a bundle from a checkpoint lacks.

## Verdicts that outlived their input

The two known cases were a file that was chosen again, which fires no `change` event, and a second
dropped file. Others of the kind: an edit of the network id, a drop beside the target, a change of the
level or query, two clicks on fraud proofs whose downloads ended in the other order, and `verify --file`,
which never named its file.

Silent fallbacks like that to the genesis registry: the fraud page said that no proof was published,
a failed lookup of a module's name was cached for ever, and both verifiers named the nodes of a fraud
proof from genesis, so an added node was "node 14".

The first fix for the registry failed its own test. Just after the majority died, the surviving leader
still said that it led, and the page loaded once. Pages had to reload themselves first.

A test that paused all compute units failed in its own client: the four came first in its list of
gateways, and hedge delays of 2, 4, 8 and 16 s used up the timeout. The delay now stops at 4 s.
