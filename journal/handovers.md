# Receipts that outlive the table

**The problem.** A receipt was checked against the genesis file's stakes and keys. Once those can change, a desk must learn the later tables without trusting anyone,
receipts of ten years ago must still verify, and a table that has retired must not be able to speak for today. [receipts.md](../docs/specification/receipts.md#handovers) has the result.

## Decisions

**One file of handovers, not a chain in each receipt.** A receipt that carried its own way back to the genesis would grow by at least 716 bytes with every change. With the file, a receipt
grew by 26 bytes: 9 in each header and 4 in each certificate.

**One bitmap and one signature while two tables vote.** Two certificates for each vote would have doubled the work of collectors during a change, and touched every message. Instead a joint
table has two columns of stake, and a validator whose key changes signs with the sum of both. The price is that a desk must check the proof of possession of every new key. Our first
thought was that the old quorum's seal vouches for the whole change. It can't vouch for that part: a key chosen to cancel the others would forge the seal itself.

**An electorate is a number, and votes sign a hash.** Naming a table by its hash would have cost 32 bytes in every statement and 64 in every header. A number costs 4, and can't have
two meanings because an epoch takes the number of its change, and a withdrawn change uses its number up. The hash is still in what is signed, where it costs nothing. So two validators
that disagree about a change can't add up their votes, and a seal proves the change's every byte.

**A pair of heights shares an electorate.** If any header could name another, a block of transfers and its closing block would have had different collectors and keys, on the
path that desks wait for. It also gives every node one height's warning.

**The handover holds its header.** The seal alone gives a height. But a retired table could then have signed a block at an old height with today's time, and a desk reads
the time. With the header, a retired table is bounded in both. A forged block must therefore be old, and a verifier refuses an old block that holds a new instruction: the
ledger takes no stamp that is over 32 days ahead.

**The client asks whoever puzzled it.** A later electorate, an unknown TLS key and "I am no relay" each make it fetch handovers from that node, over a connection that carries
nothing else if the key is unknown. It keeps its old links until over half of the new pool works. It does not poll, so a chain that doesn't change costs nothing.

## What it costs

2,000 validators, on a machine that others were using. `BenchmarkExtend` gives the first three rows.

| A handover | Bytes | Checking it |
|---|---|---|
| of one stake | 716 | 5 ms; 9 ms without cgo |
| of 600 new keys, on one core | 175,189 | 1.1 s |
| the same, on eight | | 0.22 s |
| in TypeScript, each new key | | 30 ms |

The first receipt of a change waits for its handover, so the Go verifier checks proofs of possession on every core, and once however many relays send them.

**Not solved.** A verifier checks the whole file each time that it starts. At one change a day that is 2 s after a year, and at twenty it is 35 s. A TypeScript client is blocked for 18 s by a change of
600 keys. A file that the desk has checked itself could be trusted as its genesis is, but then it would have to be told apart from one that was handed to it.
