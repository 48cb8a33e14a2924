# ISO 20022: what to accept, and a gateway that can be killed

**The problem.** The first reader took one version of one message, and refused every field that it had no use for. That was safe, and useless: of eight
valid instructions with a depository's mandatory fields it accepted none. It also ran once for each message, so nobody heard of a later change of status.

## Three kinds of field

The rule "nothing is ignored" was too strong. What matters is that nothing *that would change the settlement* is ignored. So a field is honoured, is
information, or is refused with ISO's code.

- **Unknown elements** are refused in the six groups that can bear on a settlement, and accepted elsewhere. Accepting them everywhere would settle a trade
  whose `HldInd` was misspelt. Refusing them everywhere would break with each of ISO's yearly versions.
- **No schema is used at run time.** We can't ship ISO's files, and a back office sends whichever version it has. The price is that information can't be
  trusted to be valid when it is returned, so each piece is copied through a small *shape* and left out if it does not fit. A test gives each field of five messages
  four bad texts in turn, and validates every reply.
- **A cash account** is the one case where accepting more would have been dishonest. Cash moves in the safekeeping account, so a message that names an IBAN
  asks for something else, unless the desk has said once that this is its name for that account. Depositories call that standing data, and it also
  supplies a counterparty's account. T2S lets that account be left out. Here it is a matching term and a part of every receipt, so we did not follow.
- **A face amount of 500 is 500 of the ledger's units.** Scaling it by the settlement currency's decimals was the other choice. But the ledger doesn't know
  a bond's currency, and a free delivery names none, so two desks could have differed by a hundred times.

## BICs

A BIC decides who gets the bonds, so a node's word for it won't do. A founder's is in the chain id. A later member's is a term of its admission, and the gateway
verifies that receipt and keeps the result. The ledger refuses a second member with the same BIC. A BIC can't be changed, which is what lets one receipt prove it for ever.

## The gateway

| Option | Why not |
|---|---|
| No state, as for CSV files: send everything again | It can't tell which replies were already taken, nor catch a `TxId` that the ledger has forgotten. |
| A goroutine and a file for each instruction | A crash can fall between any two files, and the replies lose the ledger's order. |
| An embedded database | The outbox would still be outside its transaction, and we could not cut its power at each write. |
| **One loop, and one journal record for each turn** | Chosen. |

Replies are staged under their numbers before the record and renamed after it, so the record alone decides whether a staged file is delivered or dropped.
Statuses come from the member's history, in the ledger's order. An instruction's terms, stamp included, are in the record before they are sent.

An instruction that has fallen out of the window on refs is rejected, and not stamped afresh. That it never got in is only the word of nodes, and
a wrong guess would settle it twice.

## What the tests found

`TestAGatewayStoppedAtAnyWriteLosesNothingAndSettlesNothingTwice` plays a day on the naive ledger, and stops the gateway at each of its 191 writes, renames and syncs,
once by a kill and once by a power cut, and then at each step of its recovery. It failed twice on the first design:

- A kill between two renames parted messages that had arrived together. Recovery now finishes the claim.
- A message was claimed by moving it to another directory. A power cut between the two directories' syncs left it in both, and it was read twice: harmless for an
  instruction, but not for a release. It now gets its number by a rename inside the inbox.

On a local network of four validators, with the machine busy, two gateways took 3,000 trades from inbox to confirmation in 15 s, in 118 MB at most. With 28 kills at random moments it
took 20 s. Each trade had one confirmation on each side, the replies' numbers had no gap, and the positions agreed. Each file is synced by itself, so the gateway is for hundreds of
messages a second, and the API for more. It holds each open instruction's message in memory.

## Ended trades go to disk

A `TxId` is refused for 92 days, and at first each ended trade stayed in the state for that long. A review measured 300 bytes of heap for each, and all of them were written again whenever the journal was.
A member with 100,000 trades a day would have needed 2.8 GB.

| Option | Verdict |
|---|---|
| Keep only a hash and the outcome in memory | About 25 bytes each by estimate, but still without a bound. |
| Ask the nodes about every `TxId` | It needs an archive for good, and rests on the nodes' word. |
| Sorted files of our own | A second index to write and to test against power cuts. |
| **The validator's ref index** | Chosen. It has bounded memory, checksums, and a way to hide what was added after the last commit. It costs one more sync in a turn in which a trade ends. |

With made-up endings committed 2,000 at a time, the heap grew by 2.8 MB for a million and by 3.5 MB for ten million, and the directory by 57 and 557 MB. With ten million a lookup took 4 µs from the page cache,
the slowest commit 73 ms, and a restart 21 ms. That is one run. Ended requests are now dropped altogether, since nothing looks them up.

An instruction that was turned away at admission still stays in memory with its message, because a node that kept it could yet have it settle, and the confirmation would need that message.

## Messages written blind

Seventy messages were written from market practice and ISO's schemas, with only a member's onboarding data, and frozen before their writer saw our documents or code.
Sixty were meant to be accepted: 46 instructions, 6 cancellations and 8 modifications. They have one author and come from no real back office, and ISO's schema was not at hand
for variant `.001` of `sese.023` and `sese.020`. They are in `internal/desk/iso20022/testdata/custodian`, each with its verdict.

**At the first try 51 of the 60 were accepted (85%)**, each with the terms that were meant. **After one fix it is 53 (88%)**, which is no longer a blind figure.

| Refused | Judgement |
|---|---|
| 2 name the counterparty by its account's number, as at the international depositories | Wrong, and fixed: a standing account now names its holder. An id that is also another member's number is refused, since either guess could be wrong. |
| 2 are linked, 2 change the priority or the partial indicator, 1 is a delivery with payment | T2S takes all five. The ledger can't honour them, so refusing is right, and the features are missing. |
| 1 has cents of face amount | Right without `--face-decimals`, which the onboarding data did not mention. |
| 1 is in ISO-8859-1 | Right: ISO 20022 asks for UTF-8. It still counts as a miss. |

Of the ten that should be refused, `check` refused seven, and the ledger two more, for accounts that were not open. The last, in a currency that nobody funds, was accepted.
So were instructions in bonds that nobody had issued. A depository would refuse both from its reference data, and the ledger has none.

All seventy then went through a gateway on four validators, before the fix, and one trade was matched and settled. All 86 replies were valid against ISO's schemas. A custodian would
miss two things in them: a reference of the depository's own, and which of the two accounts a `SAFE` from the ledger is about.

## The three interfaces, on 10 rows and 100,000

One validator and the desk shared three cores of a busy machine, with blocks 2 s apart. Each row was a free delivery that settled at once. These are single runs.

| | 10 rows | 100,000 | Its CPU | What bounds it |
|---|---|---|---|---|
| `submit` | 2.6 s | 8.1 s | 8.7 s | CPU, and a block |
| TypeScript | 2.2 s | 26.6 s | 12.1 s | A node lets one address wait for 8,192 outcomes, which makes 13 blocks, or 26 s. The client uses up to four pairs of nodes, so with eight relays it should be its CPU. |
| The gateway | 3.3 s | 71 s | 113 s | Three synced files, five renames and two parses of XML for each message |

The gateway was the worst. A synced file of 3 KB took 145 to 165 µs with 32 writers that each synced at once, 64 to 89 µs if all were written and started first, and 49 to 62 µs with one `syncfs`.
We chose the second, since `syncfs` waits for other programs' data too, and a hold would wait with it. So the files alone are a floor of about 20 s. It also parses the next turn's messages while this turn waits for the disk.
Together those took 20,000 messages from 19.5 and 18.3 s to 12.6 and 12.0 s, in turn. We did not time them apart. `GOGC=300` saved no time, and cost 200 MB.

What is left of its CPU: a quarter each for system calls and `encoding/xml`, and a tenth each for JSON and the collector.
