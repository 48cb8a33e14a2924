# Bug 98: on one run the chain went on, and no desk was answered

**Closed without a known cause.** On two runs, desks got no more receipts from about the time of a third outage, though blocks went on. Every way that we know to that symptom is now gone: see the last section.

**Found by.** The review of the limits that our documents admitted.

**How it showed.** `tag-team` on 250 validators and 15 small VMs, at `62eb38a`: 72,180 rows were late, all after the third drop. The run's record was not kept.

**Cause.** Unknown. At that commit a relay voted only once it had checked and executed, so one slow relay that the quorum needed could leave nothing but empty blocks. That is a guess.
Bugs 46, 51, 56, 73 and 83 have the same symptom, but the first three need an attacker, and 73's rule is newer.

**Fix.** None, since nothing shows it. No row was late in any of these:

- `62eb38a` on 250 real validators on one machine, at 1,000 transfers a second;
- `b7559b5`, the nearest commit with a simulator of machines, on 15 computers at a slowness of 2, with three stake tables. The worst wait was 8.2 s;
- `cf174e89` in three simulated runs with the real client.

If it is that, a node's `/health` would now say so, since it fails while only empty emergency blocks are made.

**Test.** `TestDesksAreStillAnsweredAfterTheThirdGroupInTurnHasDroppedOut` plays the schedule on ten validators. It passes, so it is not marked as expected to fail.

## The second time

One of six runs of the peak day on the standard deployment, at `b4dc2ac9`. After the third drop, at 87.5 s, none of 180 clients got a receipt again, not even for block 113, which was final at 88.1 s.

- No relay batched anything, and all were idle. Empty blocks followed at the usual pace.
- The clients were not hung: they closed when told to. A new client then read positions at once, and verified receipts of block 113 from the feed.

Our first guess was that clients took something of block 113 for a forgery. That bans a relay for ten minutes. But 113 was the newest block for only 1.5 s, too briefly for greetings to get every relay banned, and a ban for receipts should have let some new rows through. The new client accepted that block's stored proof, and reading found no fault in shared proofs or in the sums of keys.
The same faults on 24 validators at 300 a second had a worst wait of 3.4 s.

A client for which no relay has worked for 5 s now lifts its bans, and passes its last failure to `Options.Warn`. The bench prints that. This is no proven fix.

## What the report's own counts say

**It began before the kill, and before block 113 was final.** So neither is the cause, and the guess above is wrong.

- Between their samples at 88.0 s and the end, each of 136 ledger nodes received one batch, of about 660 bytes. At 25,000 rows a second, batches that were made at 87.8 s would still have been spreading then.
- The audit replayed 1,443,580 rows. In runs 2, 7 and 8 that count is 0.9881 of the answered rows, so reading back found only 11,600 of the unanswered ones in the chain. It had covered 39% of them, which are about the small members' share.
- That is what those members sent at the departure of 85.8 s, with a few stragglers. Nothing of the next, at 86.4 s, is in the chain. Block 111's receipts came between the two, and were all delivered.
- Block 113 was final 1.1 s after it was due, where full blocks took 2 s. So it was nearly empty.

So three processes on three machines lost every link in both directions within half a second, while their senders ran on time and the relays were idle. We read all that a client does on a block, and all that a relay does, and found nothing that fits:

| Suspect | Against it |
|---|---|
| A false shared proof, for some count of leaves | 111's receipts verified. A ban for 113 would have come 2 s later |
| A wrong sum of keys that a client remembers | Each client has its own first proof of each block, so not all would fail at once |
| A relay's waiting list is stuck | The new client's streams had to join it |
| A relay's pool is stuck | Receipts for 113 would have gone out all the same |
| The budget of the API | It would have shown as a quarter of a core, and does not stop writes |

**What fits is that the three desk machines lost the network** for most of a minute. Other runs on those machines lost one and four of them altogether. That is not proven, since the record could not show it.
Clients would then have called all 198 relays at once, 12,000 calls from each machine, which may have kept them from recovering. They now call at most 48 each.

The next time should tell. A client's warning says what is wrong with each relay of its pool, and also comes if blocks arrive but no receipts. The bench records those, and saves all its stacks after 10 s without an answer.
We wrote no random test of proofs' shapes, since the timing rules them out.

[Bug 498](bug-498-client-gave-up-on-sound-relays.md) had this symptom, but hardly this cause, since a client with 16 relays replaces those that seem stuck. Sixty desks that were cut off for a minute in a peak all recovered.

The case of bug 498 was run again on real processes, once with each build and its own client. At `13152dee`, after 147 trades and one killed relay of four, a transfer got no receipt in a minute while blocks went on. The client warned "3 replicate nothing", and a new one was answered in 1.2 s. That is this bug's symptom. At `a91b0975`, after as many trades, the transfer got its receipt. So one way to the symptom is closed. Nothing shows that the two runs took that way.

## Starting afresh

A new client was answered at once, so an old one now does what a restart would. If blocks bring no receipt for 30 s, the Go client closes every link, forgets its bans and suspicions, and sends again. The next time, after 60 s, it gives up its tails too. If it sees no block at all, it replaces one link each 30 s, since only a new link can tell a stall from deaf ones. Its test spoilt a client in four ways, of which three were for good before. The cost is one more sending of what waits, when an overloaded network gives a desk nothing for that long.

The TypeScript client holds nothing across calls but its list of those under way. A call whose transport or signer ignored its deadline stayed on that list for ever, and its node was never called again. Every call now ends at its deadline.

Neither shows what the cause was. Four more runs of `tag-team`, with 180 real clients, 20 validators and 300 rows a second, answered every row, and no client had to start afresh. The first was without the change. They shared four cores with other work, and 145 to 7,128 of their 33,000 rows were late.

## Starved desks have the symptom

We ran 180 real clients and 20 validators through repeated outages of 30%, at 200 rows a second, on four full cores.

- With three outages, all 35,119 rows were answered, after waits of up to 83 s.
- Beside other tests on the same cores, the load never began. The chain passed height 220, while clients gave 173 warnings such as "20 relays are being called and 0 are connected". The last failure was no answer in 123, a dial that timed out in 31, and a broken pipe in 13.

A client waits 30 s for a handshake, but gives a dial only 5 s, and a relay gives a caller only 10 s. On a machine that is slower than that, every call fails and is made again within a second. `TestADeskWhoseHandshakesAreSlowStillGetsItsReceipt` shows this, and is expected to fail. It may explain why clients never recovered, but not why they all lost their links at once while their senders ran on time. So the cause is still unknown.

Bug 519 was in the links between nodes, and stalled the chain, so it doesn't fit.

## What closed it

The client was [rebuilt so that no judgement of relays can stop it](../simpler-client.md), and starting afresh was deleted.

- A score only orders relays. If none seems to work, the best still gets what has no copy.
- What a relay owes is worked out from the copies at each review, and so can't drift.
- Every two blocks and 3 s the oldest envelope goes to another relay, whatever its score, and asks for its receipts there.
- A relay that has answered the start of a handshake waits 30 s for the rest, as the client does.

`TestHoweverAClientHasJudgedItsRelaysItGetsItsReceipt` spoils a client in seven ways, `TestADeskWhoseHandshakesAreSlowStillGetsItsReceipt` has lost its mark, and `tidelab sim desks` runs the real client through faults that seeds draw.
