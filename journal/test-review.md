# Are the changed tests as strict as before?

Funded trades, withheld drafts, packed pieces and the standby changed many tests at once. A test can go on passing and no longer notice
its fault. So someone who had written none of it read each test that changed after `cac28be8`, with the audit and the simulator's judge,
and ran [mutants](mutants.md).

## What had become weaker, and is restored

| Test | What it had lost | Now |
|---|---|---|
| Ledger scripts with `owed=0` | They need a backlog, so no trade counts as funded in them. But no network has that limit | Each that sets no budget is also played with the usual limit, and must have the same endings, but for their times |
| `TestWhatHasExpiredIsSentOnlyOnceTheChainsTimeHasPassedThat` | Its transfer is now withheld for being a draft, so the rule about expiry could go unnoticed | `TestWhatHasOnlyJustExpiredIsWithheldToo` |
| `claims`: a release just after the record time | It now awaits its turn, so nothing reached `claimAhead` | A case in which it has no room to wait |
| `TestARetryThatIsShownAnOldStepStillGetsItsEnding` | Its liar became choosier, and nothing showed that it still lied | It does, and that is asserted |

## What is still weaker

- The audit's "the clock never goes back" doesn't move its clock for a trade that settles alone as of its due time. It can't tell whether
  that trade was funded. The naive ledger can, and its rule agrees with the specification.
- Once a cut-off has ended or put off any order, the audit excuses every ending that differs from the workload's. The replay still
  checks each outcome. Before, the bench refused such a run.
- `submitMany` and the backlog test sign with the time, so they no longer take a draft through a failover.
- Scripts with both `owed=0` and a budget, which are those in `overtaking` and one in `cash`, are not played with funded trades.
- Bug 112's expected failure in the overlay is gone, though validators alone would still fail it. The client now withholds, and is tested for that.
- The test of bug 286 allows two rounds of asking again, where it allowed 2.5 s. Its neighbour bounds the wait.

The other changes rename things, follow a changed rule with equally tight bounds, or ask for more.

## Mutants that survived

Each now has a quick test: an amendment that follows its own serial, a log named by its path, an archive's index of forged blocks, a gap
above that index, the cash that a part's claim keeps, a side that an undone block passed over, bytes taken from a buffer that is
refilled, and a ref log that begins again lower down.

"A holder who trades behind the sweep is paid twice" paid nobody twice. The sweep never looks behind its cursor, so the fault only wasted
memory. The mutant is now off by one at the cursor. Three others no longer compiled.

## What reading the code found

A batcher's signature was checked under ZIP-215 among others, and under stricter rules alone. So a faulty relay could have an honest
forwarder blamed for a forgery. Both now use ZIP-215: `TestASignatureThatPassesAmongOthersPassesAlone`.

For up to a minute after a bucket's key is rotated, an archive with the old key takes a manifest under the new one for damaged, and may
delete it. We have only read this, and not made it happen. It would cost a checkpoint, which is put again, and no history.
