# A void covers what was signed together with the sender

**The problem.** A buyer that signs a trade together with its seller has no ref of its own, and calls the trade by the seller's. Its `void` of that ref succeeded though the trade had settled, or settled later ([bug 1460](bugs/bug-1460-void-passed-a-settled-joint-trade.md)). Two fixes in the commands searched the history. That can't stop a trade on its way, and it made every `void` need an archive.

**The decision.** From protocol version 5 each member has two more sets of refs: those that it has signed jointly, and those that it has voided. Each is in pages that are forgotten as its own are, with floors, so that "no" is always true and old refs give "may have". [The specification](../docs/specification/ledger.md#joint-signatures) has the rules. No signed byte changes, so release 0.3's desks and plain callers go on working, and their voids stop such trades too.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a joint signature use up the ref? | No, it is only noted | `T-1` recurs between firms, so a buyer could take it from one seller only. And a fast seller's refs would raise the buyer's floors over a slow one's, with no `checked` to get past them |
| Must every cosigner give a ref? | No | Every released desk that holds two keys would be refused |
| What becomes of a trade whose signer has voided? | It is `cancelled` | With no outcome, as for a cosigner's ref, its sender has no receipt, and relays would look at each trade's signers at the door |
| How does a late `VOID` end? | `not permitted` | A new outcome would stop released clients from reading their history. `ref already used` is one that they take to have used no ref |
| How long is a void kept? | By count, and then only for signatures that are older than its page | For a day: a flood of voids would have no bound. A floor alone would bar all lower refs for ever |
| What if the member's own instruction has the ref? | A `RESERVE` until 1 stands in for the `VOID`, and one until 2 only asks | A new kind or field would be clearer, but released clients could not decode it. To have every cancellation void the ref would refuse other firms' trades in ordinary use |
| What if its key may not use that ref? | It is `not open`, and the void fails. An approver sends it before her `CANCEL`, while the ledger can see that she may cancel, and may repeat it afterwards | `not permitted` also meant "done" (bug 1823). To let every approver through would let one of a few accounts stop any of her firm's joint trades. To ask only of keys that could sign jointly spares none, since every approver can |
| Does an earlier `VOID`'s receipt count? | No, only one that was signed after the call began | The ledger may have forgotten it (bug 1824). A stand-in for every void would be simpler, but costs a block each time, and doubles a file |
| How is the trade then found? | By reading the history | The ref among the signer's keys would be quicker for old refs, but changes every history's hashes and doubles the desks' caches |

**Cost.**

- A jointly signed trade takes one more hash and one more key. In three alternate runs on a crowded machine without AVX-512, with 3 million such trades, executing one took a median of 2.6, 3.0 and 2.8 µs before, and 4.6, 3.6 and 3.4 µs after. The memory of refs, and its rows in checkpoints, can be twice as large if all trades are such, and three times if members also flood with voids.
- A member that has voided `T-7` can't sign another firm's `T-7` jointly while the ledger remembers that. `--cosigner-ref` gets past it.
- Once a member's joint refs have begun to be forgotten, its void of a lower, random or made-up ref is `not permitted`, and reads the whole history. The commands did that always, but the clients never did.
- A `void` of a ref that is used, also by an earlier void, and a repeated `cancel` or `release`, take one more block, and leave a `RESERVE` in the history.
- A limited user learns whether her firm has jointly signed a ref that she could use herself. An approver learns which refs it has voided, and the same of those.
- An undated joint signature, with `signed_at` 0, stays `cancelled` below a forgotten void's floor. That is meant: nothing shows that it is later than the void. A date or `--cosigner-ref` gets past it.

**What it rests on.** A forgotten void stops signatures by their own time. So one escapes only if its clock was fast by more than it takes to forget the void: the member's own share of later voids, 11,650 with 180 members, and 2 million of the network's refs. A stand-in that a restart loses is renewed from the desk's notes (bug 1867).
