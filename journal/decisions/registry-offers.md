# Offering the registry to a node that refuses its peers

**Problem.** Replace all storage nodes but one, then restore the survivor's old disk. Its registry names only
removed peers, so it cannot fetch a newer one, and it refuses the keys of the live members. It waited for ever
and suggested accepting data loss.

| Option | Verdict |
| --- | --- |
| Tell the operator to copy `network.registry` | The docs already did. The default still hangs. |
| The stale node fetches from whoever dials it | It knows only the peer's IP address. A listen address in the hello would let anyone make a node dial any host. |
| Admit unknown keys for one packet | A second kind of half-admitted connection in the transport. |
| **The refused node sends its registry as an anonymous client** | Chosen. It reuses the client path and `apply_update`. |

A storage node offers its cached file, not a fresh copy from the control lane, because the lane may be waiting for
the stale node. The host applies the offer, so schedulers and units accept one too.

An unsolicited update is new exposure: `apply_update` copies the registry per record before it checks the
certificate, and removed keys can certify a fork. So an offer must hold the administrator's next command, whose
signature is checked first. A current node therefore rejects every offer after at most one signature check. Keys
are added only by commands, so every useful offer passes. The cached updates are merged into one for this reason:
the first may hold only modules.

No timing was tuned: offers repeat every 2 s while the refusals last.
