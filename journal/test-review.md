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
| The audit's "the clock never goes back" | Any trade that settled alone as of its due time was taken to have overtaken the clock | Not if an earlier block had reached that time, or its position held less than it owed to the dated trades known to be open |
| The audit's expected endings | One order that met a cut-off excused every ending | It excuses only those that depend on it, position by position |
| `submitMany` and the backlog test | They sign with the time, so they took no draft through a failover | `TestDraftsNeedOnlyOneGoodNode` |
| Scripts with both `owed=0` and a budget | They never ran under the usual limit | They do, with the same outcomes. Far-off debts keep their trades from being funded |

## What is still weaker

- Bug 112's expected failure in the overlay is gone, though validators alone would still fail it. The client now withholds, and is tested for that.
- The test of bug 286 allows two rounds of asking again, where it allowed 2.5 s. Its neighbour bounds the wait.

The other changes rename things, follow a changed rule with equally tight bounds, or ask for more. A second reader found that so do all from `c32d15b1` to `13152dee`.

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
delete it. That became [bug 293](bugs/bug-293-old-key-changed-the-bucket.md).

## A second reading, of the changes after `13152dee`

These brought head starts, packed trades and funded sets. Again the reader had written none of it.

| What changed | As strict? |
|---|---|
| The naive days let a funded trade's mark `netted` differ with the budget | That follows the new rule. `bondBooks` checks the marks in its place |
| The audit lets a netted trade overtake the clock too | That follows the same rule. Its set must be funded, as far as the record shows |
| The simulator's audit may ask again with current keys | Yes: only if no party's key is current, and the receipt is still owed |
| Hostile loads, the scripts `cash`, `funded` and `overtaking`, the window's test, bug 286's and the curve's | Yes, or stricter |
| The mutant of what a closing leg will want was dropped | No: none was left for `feared`. It is restored, and the naive days kill it |
| The checks against ISO's schemas and Solana's stakes take their paths from the environment | Under `make`. A plain `go test` now skips them |
| Simulated tunnels have priority, and each desk's stream is served by itself | The limits are the same, on a kinder model that is nearer the real node. But a simulated relay says that it is busy without the real one's shared rate limit |

Only one test gave the ledger a block in parts. Now every naive day does, at every budget, and often gives up an unfinished block first.

### Two more mutants had survived

- **"A contradicted record is still trusted."** Its line is reached only once the nonce is in a block, and that run is then safe anyway. The fault shows at the next start, in a stall, which no test played.
- **"A backup's blocks need no proof."** The test's false proof was another block's, so the check of the outcomes refused it too. Another block now has the right headers and too few votes.

### A restored ledger could disagree with the others

The search for a circle of links told trades apart by their pointers, and gives up after 64. But each look at a packed trade makes a new copy, so one that many trades named counted many times. And a trade whose last link has gone is packed only after a restore, since until then it has empty extras and not none.

So with 43 instructions one member could have halted every ledger node that had loaded a checkpoint since the first two. The search now goes by refs, and the script `links` has the case. The random days restore often, but had not met it. We found no other comparison of pointers that a packed trade can change.

### An old signing record could go unnoticed

To save pairings, a validator had come to skip all but the newest of the final blocks that its ledger node reports together. But an earlier one's proof may have a vote of its own that its record lacks, and in a stall it would then have voted on that record. It now skips only proofs without its vote, as those of a relay that was cut off are: `TestAnOwnVoteAmongManyFinalBlocksShowsARecordToBeOld`.
