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

## What evidence does not cover

A loser's report said "Took the lead" in green, as the winner's did. Every word of it was true: the replay ended before the next bid.

| Option | Verdict |
| --- | --- |
| Add the auction's latest state to each bid's bundle | It proves the winner, but only for exports after the close. It doubles the file of a busy process, and the exporter would have to know auctions. |
| Run the status query on the file's last state | Verdicts would keep whole states in memory, and that state is still earlier than the close. |
| **Name the last replayed slot, and add the present standing online** | Chosen. It is marked as outside the bundle. The lead is neutral, and only a win is green. |

Rivals were any signed messages, so three junk messages hid a real one. The verifiers now keep each slot's status and the start of its
output, and attribute an output to a client message through its cascade id. They drop failures; only the reports know that "closed" and
"unfunded" are rejections. A bid without an escrow account fails in another process, so as a rival it is only "undecided".

Browsers print no closed `details`, and opening them on `beforeprint` misses a saved report. The long text is now a sibling that only
the screen's style sheet hides.

Other instances:

| Where | Was |
| --- | --- |
| A bundle of one slot, in `verify --file` | "Executed without output" for a bid, with no word on the messages that it sent |
| A valid file for a part of a cascade | "Settled", in both verifiers. The explorer's Verify and `verifyCascade` also started in the middle. |
| Keys, ids and technical details on paper and in saved reports | Cut to ten digits, or collapsed |
| `verify --message` | Outputs cut at 60 characters and at 1,024 bytes without a mark, binary outputs garbled, and failed timers missing from the outcome |
| Upgrades, changes of controller and retirements | "No payload", without the module or controller. Spawns lacked their payload. |
| A bid's content | Only its amount, without its account |
| The explorer's outcome | Three outputs, with no count of the others. A green box for any cascade without a failure. |
| `dispute check` | Skipped silent units, and succeeded without having compared anything. Its payload was cut at 256 bytes. |
| `verify PROCESS`, and of an assignment | "Trusting no compute unit", although deliveries rest on their committees; no word on the outcome |
| Files at the level `segment` | No word on later fraud proofs against their start |

## A page whose node has gone

A request that hangs says nothing for 10 s. An event stream would notice at once, but takes one of the browser's six connections to the
host in every tab. A probe of `/health` could queue behind six slow requests during an outage, and blame a working node. Without
credentials it gets a connection pool of its own, so the page probes that way, twice a second.

## The explorer's resulting behaviour

Payloads, outputs and events appear as JSON after the label `decoded` if their module has a [description](../../docs/interfaces.md). Other text
appears in quotes, with backslashes, line breaks and invisible characters escaped, and other bytes after the label `hex`.

The headline of a bid of the example market says whether it took the lead, lost it, won, was outbid or did not count. It has won once the seller is paid. A cascade
that lacks results is "held" by a named pause or throttle, or "in progress", or its outcome is unknown during an outage.

If the serving node does not answer for 2 s, the page removes its health and links to other nodes. A tab that was hidden shows no health until a new answer.
"Healthy" becomes "waiting for nodes" once its status scan is 2 s old, or 12 ms per node in a large network.

After a conviction, an open process or message page loads again, and names the [refuted messages](../../docs/verification.md#refuted-messages) that it shows. The file page asks the serving node for convictions, [restores and the file's slots](../../docs/verification.md#files-and-restores), and verifies its files
again after each conviction or restore. Only a file of the current history is green. A saved copy, or a page whose node does not answer within 3 s, says that it covers neither.

A copy holds the genesis of the network that served it, and uses it only if it matches the id that you
enter. A file of any other network needs that network's genesis file.

- The content security policy admits the page's one script and one style sheet by hash, and requests
  only to the serving node. A saved copy keeps it. A saved report has no script.
- Payloads and file names become text nodes, never markup. Text with control characters appears in
  hexadecimal.
- Over plain HTTP, browsers have no WebCrypto. Signatures are then checked in JavaScript, which is slower.

`SCREENSHOT_DIRECTORY=DIRECTORY npm run test:cluster` saves a screenshot of every page. `npm run test:browsers` needs `geckodriver`, `WebKitWebDriver` and `xvfb-run`.
