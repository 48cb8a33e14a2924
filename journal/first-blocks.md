# The first blocks after a stall

**The problem** is part of [bug 1528](bugs/bug-1528-a-black-start-with-a-night-takes-85-seconds.md). At full size, 15 s passed from when enough ledgers were open until the first receipts. The first pair was empty. Then candidates of up to 48 MiB lost to the emergency block, after relays had spent 2 to 5 s executing them.

**How we looked.** We traced each candidate, verdict, Request and execution in two places.

- *A stand-in on one machine:* seven relays at half size, each ledger node held to 0.18 core, of which five return together. Others shared the machine, and one build's speed varied by half.
- *The simulator:* 30 equal relays on half a core, of which 21 return after 15 s, with rows that weigh 17 times the usual.

## The roots

1. **Timers run from a height's opening, and ledger nodes begin seconds later.** Validators had the Request certificate before any ledger was open. A relay then signed Check for the emergency block a fixed 1.2 s after its results, whatever it was checking. After a night's closing block the Request came in the middle of the checks, and dropped the wave's candidates.
2. **The emptiest candidate is the quickest to check.** A relay that had just opened proposed within a millisecond, with nothing. So did one whose checks lagged. That is why an earlier trial failed, which only refused empty candidates: the emergency block is emptier still.
3. **The relay that matters is the last that Check needs.** It opens last, and must fetch and check the whole first block before anything moves.
4. **An execution could not be stopped.**

## What we built

| | Where |
|---|---|
| A relay whose results were late signs no Request, and no Check for an emergency block, while it backs a candidate. That ends 6.3 s after its results. It also puts off Request while it lacks the results | `consensus/late.go` |
| A relay that has just opened or caught up, or whose checks have lagged for 2 s, proposes once it could name half of what waits or a full block, or after 3 s | `mempool/warming.go` |
| The block that ends a stall takes an eighth of the usual room | the same |
| An execution stops within 16 instructions once a rival is validated. After a stall no candidate is executed until it is validated | `ledgernode/executor.go` |
| A block that begins a night doesn't count in a relay's speed. Its 2.5 s for 6,000 rows had cut the window from 50 MB to 3 | the same |

No signing rule or message changes, so none of this needs a version. A relay of an older build signs for the emergency block as early as before.

## What each gains

In the simulator, with blocks of 48 MiB that no backlog fills. Each column adds to the last. Times are from the restart.

| Six seeds | Before | Late relays wait | And warming | And losers stop |
|---|---|---|---|---|
| The emergency block won first | 2 | 0 | 1 of 5 | 1 |
| Empty pairs before the first rows | 8 | 8 | 1 in 5 | 1 |
| First rows, mean and worst | 16.6, 18.6 s | 16.3, 18.0 s | 17.0, 21.6 s | 16.3, 21.0 s |
| Worst wait, mean and worst | 35.2, 37.5 s | 34.5, 36.7 s | 35.9, 40.6 s | 34.6, 37.4 s |

**So warming alone lost time.** It swapped an empty first block for a large one, which the last needed relays took 5 s to check. The small first block mended that. With blocks of 3 MiB, to match the rows' weight:

| Six seeds | Before | Nearly the final code, on a later commit |
|---|---|---|
| Empty pairs before the first rows | 5 | 0 |
| First rows, mean and worst | 15.1, 16.6 s | 13.7, 15.5 s |
| Worst wait, mean and worst | 35.4, 39.2 s | 34.2, 36.0 s |
| Late rows in all | 20,229 | 12,432 |

The gain is small there, since those relays are busy with checks whichever block wins, and have no night. The stand-in has one. Its times are from when the third ledger had the tip's results, until a closing block was ratified.

| The stand-in | First rows | 100,000 rows | 200,000 | A relay's time on losers, in 30 s |
|---|---|---|---|---|
| Before [the clock yielded](transfers-first.md), one run each: without this page | 11.5 s | 26.2 s | 33.4 s | 11.3 s |
| With late relays' wait, warming and stopping | 3.7 s | 15.9 s | 24.3 s | not counted |
| With that, cheap undoing and quick loading, in turn: without this page | 3.4, 11.2 s | 10.2, 11.2 s | 20.0, 19.3 s | 2.4, 1.2 s |
| With its first version, which still gambled after a stall | 4.6, 6.8 s | 9.8, 13.3 s | 13.1, 18.8 s | 2.3, 3.0 s |
| With the final code, one run, on a later commit | 3.2 s | 8.3 s | 11.2 s | 0.8 s |

The builds that ran in turn had two runs each and not three, and differ by no more than the machine's noise. Once undoing is cheap and the clock yields, an empty pair costs the stand-in little. What the traces do show is that no first block was empty, against two of three, and that none went to the emergency block. The time on losers that was left was partly in blocks that begin a night, which can't be stopped for 1.4 s. That is why nothing is now executed on a gamble after a stall. We did not time that rule alone.

## What it costs

- If no candidate can win a height whose results were late, its emergency block comes up to 5.1 s later. A validator's word that its clock refuses the candidates ends that wait.
- **A faulty proposer** gets no longer turn, since nobody waits for its candidate before proposing or voting on another. With the four lowest tickets, faulty winners keep the honest ones quiet, and a late relay would have drawn that out. So a late relay uses its own ticket after 2.1 s regardless. **One case is left.** If faulty relays have the four lowest tickets, as they do in under 1% of waves, and needed relays are over 2.7 s late, and none of those has a ticket, that wave can last up to 6.3 s longer than it could before.
- A relay that has just started may miss its own turn to propose. One whose checks lag leaves its ticket to others for up to 3 s.
- After a stall the winner's execution begins one round later. On other days gambling is as it was.
- If two rivals are both validated, the one that was stopped may win, and is then begun again.

## What failed, and wrong guesses

- **A late relay waited only until 2.1 s after its first fit verdict.** Early relays then ended the wave just before the last needed ones had finished, since relays that are still loading have signed Request already. Worst waits were up to 4 s longer than before.
- **A late relay requested no later than it could before,** which leaves an attacker nothing by construction. But after a closing block of 6 s that left candidates only 3 s, and the emergency block won again.
- **Every winner proposed once a wave was 6.3 s overdue,** which would close the case that is left. But a winner can't tell that from a stall, so every stall got a dozen candidates in place of four.
- **Warming counted from when desks are served.** That is only once the validator votes, so it added a whole second for a ledger that opens quickly, and broke the promise to resume in 5 s where two heights go to a slow clock.
- **Warming until no candidate's batches were missing** would have let a faulty proposer prolong it.
- **Late winners leaving rivals a timeout** (argued). Heights after a stall still have 4 to 11 candidates. But whatever keeps a winner quiet for a candidate's sake gives a faulty one that time.
- **Executing no dear ticket until it is ratified** (argued). It costs the peak day a round after each drop, and stopping costs it nothing.

## What still stands in the way

- Beginning a night takes 1.4 to 2.5 s in the stand-in, however small the block.
- A proposer sizes a block by its own speed. At full size, quick relays proposed 180,000 rows that took the chain 12 s. A smaller block would be refused by other quick relays as censorship, so both rules would have to go by the chain's speed.
- On the crowded day at full size no emergency block won. Its slow heights were slow in every round of votes, so this page does little for it. A loser there still cost a crowded ledger node up to 3 s, mostly when it had found a ticket fit before the first proposer's candidate. Not to gamble while a lower candidate is being fetched would spare that, but a faulty first proposer would gain a round.
