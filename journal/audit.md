# The audit

**Problem.** The bench's report was written with the node in view, so both could share a misunderstanding. The audit was
written from the documents, the public packages and the bench's recording code, without reading the core, the ledger or the report.

**Rows without an answer** may or may not have settled. Giving up on the replay would leave the runs that went worst
unchecked, so each position is a range, which widens as such rows fall due. In a run that stalled for good, with 5,958
instructions unanswered, that left 7,826 outcomes and 5,506 positions to check.

**Stalls.** Receipts that were on their way rightly arrive after a quorum is lost, and a grace period for them would be a
guess. The audit asks instead whether anything that was first *sent* in the stall was confirmed in it, which needs none.

**Against the report.** On two runs of 100 validators that missed the 10 s, the audit counted 31,669 and 143,117 late rows,
and the report 31,655 and 143,117.

**Cost.** A made-up record of 2,000 validators, 1,020,000 rows and 696,000 reports takes 20 s and 1.4 GB, with two cores of a busy machine.

## One judge in Go

The report had a judge of its own at first, so with [the second checker](../docs/specification/promises.md#a-second-checker) a run had three. Each new rule had to be written three times, the report's judge checked the least,
and the second checker, which checks the most, ran only by hand. Now the report prints the audit's verdict, and `make test` runs the second checker.

`late` is not simply the audit's `ten-seconds`, which also times a waiting row's first receipt, and so can count a row twice. That field is a public interface, so the audit counts it apart, from the same timeline.
On four real runs, one with 1,141 late rows, every field of the old `report.json` came out the same.

Running the second checker on a small record showed two weaknesses at once. It crashed on a receipt whose row had no answer. And `doctor.py` falsified a file's last line, which may have nothing to be held against.

## One set of rules

`scripts/promises/ledger.py` replayed the load under its own copy of the rules, so each new rule was taught twice, and it knew neither repos nor cut-offs for trades that wait. The audit stays: it judges every run, allows for unanswered rows, and handles millions. The Python checker now runs `tidelab audit` on the record, and `doctor.py` gives it each doctored copy. No falsehood in `doctor.py` was changed, and each must still break the check of its name.

We first thought that the audit already had everything. It lacked the seven rules in bold.

| Python's check | Now | Doctored in Go |
|---|---|---|
| `admission` | `door` | as before |
| `outcomes` | `outcomes`. **A trade has a first try before it lapses** (`mayLapse`). **An immediate row after the cut-off has no other refusal** (`hasMissedCutOff`) | "lapsed with its cover, and never tried"; `TestARowMissesTheCutOff…` |
| Its rule that only a flooder meets a quota | stays, as `expect_no_full_quota`: it is a fact of the cases | |
| `retries` | `retries`, **for every answer of a row** and not only its first | "a row confirmed anew after a power cut" |
| `refs-once` | `refs` | as before |
| `positions`, `netting`, `due` | the same names | as before |
| `reasons` | **`reasons`** | "a step that names the wrong shortage" |
| `waiting` | `waiting`, **with no trade covered for over 10 heights** (`queue.go`) | "covered for eleven heights" |
| `steps` | `steps`. **A short trade that doesn't wait ends by the clock** | "a trade that doesn't wait is short…" |
| `both-sides` | `both-sides`, **also if the buyer's side alone was refused** | "the buyer's side expires…" |
| `only-delays` | `expected`, which leaves out fewer rows | as before |
| `proven-positions` | stays in `audit.py`, as a sum of receipts | |

The audit is more lenient than that replay in these places, where the replay would have blamed a right run:

- A shortage is accepted if the clock was behind and the credit came after the clock's time. So is `expired` once the client's own expiry has passed.
- A covered trade's heights don't count while over 10,000 trades wait and the clock is behind, or once a cut-off has put it off. With blocks under 400 ms it has the heights of two seconds.

The sound record of the audit's tests had two steps "awaiting cash" that were false, which `reasons` found. They now await their turn. Four doctored records break one more promise than they did.

On one record of `quick`, the old checker and the new each noticed all 109 falsehoods, in 51 and 48 s. The new checks raised no false alarm in one run each of `night-desks`, `repo-night` at 0.15, `deep-book` at 0.02, an outage with blocks of 100 ms, and a stall with both cut-offs.
That `night-desks`, on shared cores, broke `commands-in-time`: 7 of 103 commands were late, and those shown were modifications that awaited their turn for up to 15 s. That check allows nothing for a night.

The time promises, receipts' bytes and nodes' reports are still judged by both. Those are no rules of settlement, and two readings of them have found bugs.

`turns` had passed any wait in a block that was dated at a due time, since the waiting instruction's own ending counted as the work ahead of it. It now asks for another outcome of the clock as of that time, in that block or later, from an instruction that didn't begin to wait in it or later. `test_market.py` has the doctored records.

## Who is connected

At first a restarted validator counted once it said that it voted. We saw the loophole, that a network which never comes back is never owed
anything, and closed only its far end, with `votes-again`. The near end stayed open: on 2,000 validators a power cut made desks wait 62 s after
70% had restarted, and both instruments passed it. Now both go by the clock ([the rule](../docs/specification/workloads.md#who-is-connected-and-what-is-late)).

| Choice | Taken | Why not the other |
|---|---|---|
| The time of a fault | when it was due | With the time at which it was played, a restart that takes 50 ms followed by a kill 10 s later leaves a moment under 70%, and every waiting row gets its 10 s again. The price is that a slow bench counts against the system. |
| Whether the chain stalled, for the allowance of a lost record | from the faults | From the blocks, a chain that stalls by its own fault would excuse itself. Blocks are used only to end the allowance sooner. |
| An old disk | has lost its record, like an empty one | It can't know what it signed since. |
| Who gets a large backlog's extra time | only the rows that were waiting | Rows that come later are owed their 10 s. |

The rule was tried on the code of `428f5aa`, with 250 validators at 3,000 transfers a second and 100,000 accounts, one run each, on a 32-core
machine that was shared with other work (load average 24 to 56).

| | Late: report | audit | Worst wait from when it was owed | First vote of the leaves: median, last |
|---|---|---|---|---|
| `handover` | 148,158 | 148,158 | 43.9 s | 21.8 s, 31.4 s; with empty disks 74.4 s, 79.2 s |
| `dark` | 0 | 0 | 5.4 s | 4.7 s, 4.8 s |

**We expected `dark` to fail too, and at this size it doesn't.** Nobody has missed a block in it, so a return costs only loading a ledger, and 246
small ones load in 5 s on 32 cores. The failure on 2,000 validators had ten times the accounts, and one core for eight of them.

With leaves that keep no ledger, the same two and `mass-return` have no late row (one run each, at a load average of 50 to 160 from other work). Every
validator voted within 5.0 s of its start. The worst waits were 3.9 s in `handover` and 4.0 s in `mass-return`. When we first ran all three side by side,
which asks more than the 32 cores have, all three were late, by up to 14 s: the promise assumes that machines keep up.
