# The client's failover

*Partly superseded by [a simpler client](simpler-client.md).*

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

That leaves the relay that says that it has spread a submission and has not. It is *passed over* when a final block leaves out something that it was sent
0.5 s before the block was made. Then none of its copies counts, and it is a last resort for a minute. [The last section](#relays-that-hear-but-arent-heard) has the whole rule.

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
for lapses, as did the last at first, with 12.0 s. Lapsing what has been overtaken brought it to 9.25. Lapses have since been replaced, and it is now 7.87, 8.35.

**The former client** had three grades of trust with doubling suspicion, up to two timed hedges for each submission, a test of silence, a copy for a signer of each relay's
newest certificate, leaves that stood in for relays, and a separate mode for backlogs, which undid most of the others. It was up to 0.1 s better at p99 in these runs,
and at the time a second better against liars. We gave that up for one rule that can be reasoned about.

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
with 10 of its 13 relays in that state. A test of certificates' signers was added for this, and later gave way to *lapses*: a copy was withdrawn when something sent later
was answered first, or after 4 s. We thought that lapses covered the case. The schedule `mute` showed otherwise, with waits of up to 10.9 s. There were four causes.

- A mute relay hears every batch, so it says at once that a *spare* (a second copy) has spread. That counted as progress, and hid the first copies that it was failing to spread.
- A copy could be overtaken only once it was said to have spread, and only by the desk's later submissions. Those mostly went to the same relay.
- The timer blamed every holder, sound or not. Once all relays were suspects, the mute ones got first copies again.
- A lapsed submission started afresh at one relay, and its further copies often came too late for the next block.

**The rule now** (`client/frontier.go`). At each final block, a relay's *lag* is how long before the block was made it was sent its oldest unanswered copy. It is passed over if that is
more than 0.5 s plus twice the least lag in the pool. Its copies stop counting, and go to relays that are not passed over. A submission that the block itself left out
gets four, the last three after 0.5 s. In a backlog all relays lag, so the same rule leaves them alone. Besides, spreading a spare is no longer progress, first copies favour the near relay
that last earned a receipt by itself, and any copy is sent afresh after six blocks.

The model in `client/frontier_test.go` has 13 relays, of which the four that the client favours fail, at five moments between blocks. A healthy wait there is 2.7 s at most.
These are the worst waits in five runs, in seconds.

| The four relays are | Lapses | Passing over |
|---|---|---|
| mute, with witnesses | 6.8 | 5.0 |
| mute, each alone | 10.2 | 4.5 |
| lying | 5.8 | 5.0 |
| slow, by 3 s | 5.5 | 5.0 |

The hard part was not to make backlogs worse. These are copies of each submission, in the same model with 16 sound relays and full blocks. Two is the least.

| Option | Five blocks' worth at once | 1.6 times what blocks hold, for 10 s | 3.2 times, for 6 s |
|---|---|---|---|
| Lapses | 3.60 | 2.00 | 3.92 |
| Passed over at 0.5 s more than the least lag | 4.72 | 4.98 | |
| At 0.5 s more than twice the least lag | 2.00 | 4.74 | |
| That, and a relay that is passed over still gets spares (kept) | 2.00 | 2.18 | 2.09 |

In the third row a relay that had been passed over fell idle, so seemed the best, and made all the others look bad. A mild overload still costs a tenth more copies than it did,
since its first block can't be told from a failing relay.

Two options were not built. *Stricter witnesses* would want three answers to one inventory, but a mute group with 40% of the relays' stake gives those in about a third
of tries, and it does nothing against liars. *Certificates' signers* say nothing of liars either, and a mute relay puts its own votes in the seals that it shows.

**On real validators:** 40 of equal stake, with both clients side by side on a shared machine whose load average was 100 to 330. One run each; p99 and worst wait in seconds.

| | Lapses | Passing over |
|---|---|---|
| `mute`, 1,000 a second with bursts of 4,000 | 6.45, 10.23; 48 rows late | 4.60, 5.80; none late |
| A relay's cores and KB/s sent, in that run | 0.105, 256 | 0.105, 253 |
| `crossfire`, 500 a second with bursts of 2,000 | 3.25, 5.98 | 3.37, 4.42 |
| No faults, 1,000 a second | 2.65, 3.04; 0.082 core | 2.63, 3.06; 0.083 core |
| No faults, but 24 validators starved of processor time | 30.3, 34.9; 481 KB/s | 32.0, 35.2; 448 KB/s |

In an earlier pair of `mute` runs the machine was so busy that heights took up to 5 s. Both broke the promise, and a draft of the new client did worse: 19.3 s against 15.2 s.
We put that down to the machine, and the last row was run to check it, but we have not shown it.

**On 2,000 validators it still failed,** with 65,697 rows late and a worst wait of 21.6 s (`f5fc935`). Two desks of three got one relay's window of rows into each block, or none.
We spent our first guesses on the rules above, and all were wrong. Printing the client's pool showed the cause at once: 15 of its 16 relays were mute, where a draw by stake gives about seven.

- The pool had *started* as a draw by stake. But a relay that failed or was replaced gave way to one not yet tried, and those are ever smaller. The 144 smallest relays hold just 30% of stake.
- And it replaced a sound relay at most blocks. Between the first word of a block and its receipts, every relay seemed to have got nothing into it.

So each replacement became a fresh draw by stake, and a relay is judged only once it has sent its receipts. No run with equal stakes or with a dozen relays could have shown this.

**That was not enough:** 33,100 rows were still late, and the worst waited 20.4 s. Two more things were wrong.

- A client that starts before the network has tried every relay, and then takes whichever is due next. That is a draw by number again. It now waits for the relay that it has drawn.
- Under stress, sound relays are passed over too. Every stand-in then went to the few relays that were idle or new, which were often mute. A mute relay says "spread" at once, so it had room
  for the whole backlog. We had also tried replacing relays that are passed over, and took that out again, since it only supplied more new ones.

Each rule so far had tried to judge relays better. The one that worked needs no judgement: **every block that passes a submission over earns it four more copies, at any relays.** However wrong the client
is about its pool, a few blocks reach a sound relay. We made both changes at once, so we can't say how much each gave. [The results](performance/earlier.md#overlapping-faults) have the same schedule afterwards.

**What is left.** A mute relay still costs the rows that it holds one block, where a killed one costs none, because only a block can expose it. Four copies can all fall on faulty relays that
have not been tried yet. In a backlog a relay is found out only when its lag is twice the others'. And a desk whose clock is far ahead of the chain's finds out one block later.

**The TypeScript client** sees no blocks, so it goes by time. It used to add one node every 5 s, and to favour whichever was first with a receipt, which a mute relay can be. It now [adds one every 0.64 s](bugs/bug-91-tricks-past-the-sum.md), and after
a block interval and 1.2 s it sends the nodes that kept it waiting to the back of its line.

## A pool of survivors

Once votes no longer waited for ledgers, `tag-team` on 125 small machines waited 3.0 to 3.8 s throughout, but for the seconds after its third outage. There the worst wait was 7.2 s, and the blocks were nearly empty.
The chain was well, and desks had nobody to send to. A relay that failed gave up its place in the pool, so two outages had filled the pool with relays that neither had touched, and the third took those.
The pool then filled slowly, because a draw that fell on a relay which had just failed waited up to a second for it.

We thought of giving each link a random lifetime, which would cost handshakes for ever, and of keeping spare links warm, which only makes the pool larger. Instead the draw is made once, as a line of all relays,
and **a relay that fails keeps its place**. The next in line stands in for it at once, and leaves when it is back. So the pool is the same draw by stake before every outage, and the waiting for a drawn relay is gone:
a client that starts before the network ends up with the head of its line, whoever answered first.

## Late spares passed for a backlog (bug 266)

About one run in 150 of the model waited 5.1 s behind a mute relay, against a limit of 5.05 s. The draws of relays were unseeded, so it looked like a flaky test. It was the rule.
A relay is passed over at 0.5 s plus twice the best relay's lag. Now and then every sound relay got a spare in the last 200 ms before a block, too late for it. The least lag was then 50 ms and not 0,
which excused a relay that had sat on a submission for 575 ms, and so cost that submission a second block.

Now a lag of under 0.5 s counts as none, since no block is expected to hold such a copy. The model is seeded, and keeps the seeds that failed.
The price is in a mild overload, whose first block is now more often taken for a failing relay: at 1.2 times what blocks hold, copies rose from 2.30 to 2.52 for each submission. The other three loads did not change.

## Open trades locked the client up (bug 270)

Each review, 40 times a second and under the mutex, asked every open trade's context whether it had ended. With a million open trades a review took 35 ms of its 25, and no new transfer got the mutex.
Asking only once in 2 s was tried on real nodes and was enough there, but its cost still grows with the trades. Now each context reports its own end (`context.AfterFunc`), once for all of a submission's items that share it.
A review of a million open trades takes 48 µs (`BenchmarkAReviewOfAMillionOpenTrades`).
