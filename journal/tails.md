# Receipts from any relay

**The problem.** A receipt came only from a relay that held a copy of the instruction. On the standard deployment that did harm in four ways.

- In a peak, most ledger nodes finish a block over 300 ms after the first, since a quorum needs only 42% of stake. The client took them all for failed, and sent their envelopes again. With few relays left it called the network congested, and then gave a frozen relay 2.5 s. Rows' age at their block's opening had a p99 of 5 to 8 s around a return.
- Every envelope went to a second relay, which parsed, hashed and verified it only to watch it.
- Every open trade went to more relays until a third of stake held it, and again whenever those failed. In the night that took 39% of a node ([bug 277](bugs/bug-277-a-night-delays-immediate-transfers.md)).
- Each relay with any watch looked up every leaf of every block.

## Options

| Option | Why, or why not |
|---|---|
| Watch an envelope by its hash, at several relays | Argued only. It needs no key, but open trades still need a follower at each relay, and a liar can withhold an ending |
| Relays push each member's outcomes | Argued only. It saves a round trip to a near relay, but sixteen would send everything, or else the slowest chosen one sets the wait |
| Pull only the member's own outcomes | Argued only. Half the bytes, but nothing shows that one is missing |
| The feed at the detail `Receipts` | A path for each outcome, incoming ones too: about 600 bytes and 17 hashes |
| **Pull the feed at `Outcomes`, with one shared proof for the member's own** | Kept. It is proven whole, so one relay is enough, and the relay keeps nothing |

Callers without the sender's key still need watches, and so do users that are limited to some accounts. So `awaiting.go` and the API's followers stay, and the client has grown by 500 lines. We had hoped to delete them.
A desk that signs each transfer alone keeps them too, or it would download all its member's outcomes for one receipt.

## Leaving a relay

Silence was judged by half the time allowed for replication, since a busy relay is slow to acknowledge. Now a relay says ten times a second that it is busy, so 250 ms of silence is enough whatever the load.
A relay in use is pinged every 100 ms. A lagging ledger no longer counts against a relay, unless it is over two heights behind, as after an absence.

**Wrong guesses.**

- We first kept a replicated envelope where it was when its relay died. But only that relay knows who lacks its batch, and a copy costs next to nothing at a relay that has the batch.
- We let the margin for being passed over grow with the usual time to replicate. A mute relay then raised it by answering slowly, and the model's worst wait went from 5.05 to 5.3 s.
- Quick judgement hurt a client that is itself starved. With 18 validators and 180 clients on two cores, the median wait went from 8.9 to 16.9 s. Allowing for the client's own delays brought it to 10.2 s. Those are single runs. Half of the desks' time there is the 3.5 ms that each takes to verify a block.

## The timetable

[burden.md](burden.md) outdates this. Five departures a block assumed that the last few hundred milliseconds decide which block a row makes. In a peak that is decided earlier, and after a fault blocks open at odd times. Now there are eleven, and an envelope leaves at 1,024 rows.
The price is smaller envelopes. With 200 simulated validators at a tenth of the peak day's rate, a relay checked 767 signatures a second for 553, and received 22% more bytes. Nothing there was overloaded, and the p99 stayed at 2.94 s.

## Processor time

Single runs on four cores of a machine whose other cores were full, with four validators. A row is 1.25 instructions and 1.5 receipts. *The door* is all samples in the API and net/http, over all ledger nodes.

| µs a row | Before | With tails | And hashing side by side | Target | Floor |
|---|---|---|---|---|---|
| The door, 3 busy members at 20,000 a second | 16.3 | 9.9 | 8.6 | 12 | 4 |
| Their clients, without and with the collector | 18.4 and 22.5 | 17.7 and 22.2 | 16.5 and 19.8 | 12 | 3 |
| The door, 180 members at 10,000 a second | 58 | 59 | | | |
| Their clients | 89 and 96 | 98 and 105 | | | |

The busy client misses its target. Its profile is flat: sealing 4.5 µs, verifying 3, matching 1.4, `Submit` 2, and the network the rest. It validates each instruction three times, and allocates 640 bytes for a receipt.
With 180 members the time goes to what is done for each envelope and each block, and not for each row: signatures and messages at the door, and pairings at the desks. Twice the envelopes used up what the spares saved.

## Stragglers at the end of the peak day

In calm blocks from 99 s on, the oldest 1% of rows were 4 to 5.5 s old, for 2.2 s before. No fault explains that, but the count does: by then the day has used 2,097,152 refs, and the ledger begins to forget.
Each member with UUIDs is turned away once, at its own moment, and then downloads its keys while its rows wait. Such a desk will need the keys sooner or later, so it now starts to read them after its sixteenth UUID.
We didn't do so for every ref that fails to rise: two series in turn look like that too, and would download for nothing.

We then reproduced it: four validators, 24 members with UUIDs, 3,000 rows a second, and 30,000 refs kept. The worst wait was 16.2 and 15.9 s, and is 2.4 and 2.4 s with the early read.
The 16 s were a fault of tails. What a relay took just before the ledger forgot gets no outcome, and no watch was left to say so. So after a ref has needed the history, the client asks again about all that is pending. That alone gives 4.3 s (one run), and is what a desk with other unordered refs gets, once.

## Asking for room

Offered far more than fits, a relay read as many envelopes that it refused as that it took. Now a client that has been refused asks first, in a few bytes.
With four nodes on one core, 24 members and 44,000 rows offered a second, they settled about 12,000 a second during the overload without the question, and 14,200 with it, against 15,700 once it had ended. Those are single runs.
Refusals still outnumber acceptances, since several desks are told of the same room. Credit that is reserved for the asker would end that.

## Six million rows

One validator, three members and 40,000 rows a second for 150 s, on four cores: all were answered, with a p99 of 2.43 s, and the bench's peak was 5.0 GB, report included. That is one run.
An earlier run at 50,000 a second, before the bench had a soft limit on memory, fell behind by a million rows and reached 8.7 GB. We have not repeated that one.
