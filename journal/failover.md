# The client's failover

**The problem.** A healthy wait is up to one block interval, plus the time to decide a block. Whatever a desk loses to a bad relay comes on
top, and in an outage several of its relays fail at once. A killed relay closes its socket, but one that is paused, cut off or censoring
gives no sign, and one that lies gives a false one.

A delay of *d* before a submission reaches a good relay adds at most *d* to the worst wait. It is tempting to think that it adds a
whole interval, since the submission may miss its block; but then it would otherwise have been among the quickest. So detection within a second is enough.

## The design

The client stays connected to 16 relays, drawn by stake. A submission goes to one near relay. Once that says that it has spread it, and 0.7 s have
passed, a second gets it, so that two owe the receipt. Every 25 ms one rule is applied to everything outstanding: **a relay that works must hold it.**

| A relay stops working when it | Which catches | After about |
|---|---|---|
| closes the stream | killed, catching up | 25 ms |
| has something to spread, and has spread nothing | paused, cut off, censoring | 0.7 s, or twice the usual time |
| is behind another's verified final block, and answers nothing | paused, cut off, withholding receipts | 0.3 s and a round trip |
| sends a false proof, or a receipt for other terms | forging | at once; it is kept away for 10 minutes |

The middle two ask whether the *relay* makes progress, not whether one submission is old. So a busy relay is never taken for a dead one, and a
backlog needs no rules of its own. A relay may hold 2,048 instructions that it has not yet spread, which paces a backlog to what the relays get done.

That leaves the relay that says that it has spread a submission and has dropped it. Its copy *lapses* when something sent later is answered first,
or when the chain has moved for an interval and 2 s without answering it. The relay is then a last resort for a minute, and the submission gets twice the copies.

## What was compared

`BenchmarkWait` in `client` runs real API servers and ledgers on loopback, with a stand-in for consensus: 2 s blocks, each final when the next is made, and 200 ms to
reach the proposer. The load is 1,000 transfers a second for 12 s. The five busiest of the client's relays fail just before a block closes. The table has p99 and worst wait in seconds,
from one run each on a shared machine. Healthy, every column has 4.23 and 4.3.

| Fault | The former client | Two at once | Three at once | One copy | **One, then a second** |
|---|---|---|---|---|---|
| killed | 4.23, 4.27 | 4.23, 4.27 | 4.24, 4.31 | 4.23, 4.34 | 4.23, 4.29 |
| paused | 4.24, 4.35 | 4.34, 4.57 | 4.24, 4.53 | 4.45, 4.57 | 4.33, 4.59 |
| cut off | 4.25, 4.54 | 4.25, 4.56 | 4.24, 4.54 | 4.43, 4.56 | 4.35, 4.57 |
| censoring | 4.23, 4.32 | 4.24, 4.32 | 4.24, 4.33 | 4.26, 4.36 | 4.28, 4.37 |
| censoring, and saying that it has spread | 7.62, 8.25 | 11.9, 12.0 | 11.3, 12.0 | 23.8, 24.0 | 9.07, 9.25 |
| Times that a transfer is batched | 1 | 2 | 3 | 1 | 1 |

**Sending to several at once** is the simplest design, and we expected to keep it. It doesn't improve the worst wait, because some submission always has all its
copies on failed relays, and it gains 0.1 s at p99. And every relay that takes a submission batches it for all the others, so it would multiply the whole
network's signature checks and traffic. A copy that follows the spreading is recognised, and costs one relay a lookup and a receipt.

**The last row** is slow in the stand-in, where a miss takes two intervals to show and two more to repair. The middle three columns had only the timer
for lapses, as did the last at first, with 12.0 s. Lapsing what has been overtaken brought it to 9.25.

**The former client** had three grades of trust with doubling suspicion, up to two timed hedges for each submission, a test of silence, a copy for a signer of each relay's
newest certificate, leaves that stood in for relays, and a separate mode for backlogs, which undid most of the others. It was up to 0.1 s better at p99 in these runs,
and a second better against liars. We gave that up for one rule that can be reasoned about.

## On real validators

100 validators at 3,000 transfers a second, with 30% of stake faulty for 30 s; one run each, two networks side by side on a shared machine.

| Fault | p99, s | Worst, s |
|---|---|---|
| A region is cut off, and desks still reach it | 2.56 | 2.99 |
| The next proposers and collectors are paused | 2.60 | 3.22 |
| Lying and flooding | 2.91 | 3.15 |
| Censoring | 3.29 | 4.70 |

After a power cut of all 100 for a minute, the first receipt came 4.8 s after the processes were started, and the last of the 180,000 rows that waited came
after 13.1 s, which is 3.1 s after they count as connected. Relays received each row about once. Even on a machine so overloaded that waits passed 20 s, the typical relay received
only 8% more than once each, so failover does not feed an overload.

## Relays that hear but aren't heard

Behind a one-way partition, relays keep up with the chain, and say in good faith that a submission has spread, since they reach each other. An early client waited 12.1 s
with 10 of its 13 relays in that state, because it kept choosing among them. The test of certificates' signers was added for this. Lapses now cover it, since the first
block that overtakes their copies marks all such relays at once. `TestRelaysThatHearButAreNotHeardAreFoundOut`.
