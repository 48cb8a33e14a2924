# Auditing locks and defaults

**Problem.** Locks and a default's instructions were checked only by `naive`, which was written beside the ledger. No run under faults sent any.

| Option | Why, or why not |
|---|---|
| New kinds of the bench's rows | A lock is five instructions of three members, and a default needs cosigners. The formats, the simulator and both checkers would each change |
| Stories, with the expected answers in them | They can't race, since the story wouldn't know the order |
| **Stories that draw requests at random, and rules that read members' feeds** | Chosen. The rules don't care who sent what |

Feeds don't order two members' outcomes of one time. So a rule asks for facts, such as "suspended", and is run for both values of each fact that changes at that time. That doubt first let a closed-out trade pass as `settled`, since its ending has the close-out's own time. A doctored record showed it, and the rule now goes by the suspension before.
The rules are from the specification, but their model author had by then read part of the ledger's code for these features.

## Runs

Each is `scripts/promises/play.py`, for 150 s at 50 rows a second, with all processes on two cores that other work shared. Of the case `default`, 30% of ten validators are away by each means in turn. In `default-power`, all seven or two lose power every few seconds.

| Case, seed | Stories | Checks by the new rules | Wrong | Worst wait of a row |
|---|---|---|---|---|
| `default`, 378804 | 25 | 421 | none. A story forgot `--unsolicited`, so its own expectations failed | 3.2 s |
| `default`, 649578 | 27 | 500 | none | 3.2 s |
| `default`, 862371 | 17 | 344 | none | **15.5 s, and 116 rows late** |
| `default`, 455625 | 24 | 444 | none | 4.9 s |
| `default-power`, 832300 | 20 | 385 | none | 4.2 s |

The third run failed `ten-seconds`. From 80 s to 140 s, the median time from a block's proof to its being stored was 200 to 400 ms on the shared disk, against under 20 ms before and after, and the late rows are all from then. We blamed the cores first, but threads waited less than in the runs that passed. We don't know what loaded the disk.

One more run, of no listed case, told the stories beside a night of 200,000 trades on four validators (seed 764610). Its 26 stories passed 471 checks, but no close-out or request about a lock happened to await its turn. `holders` missed the stories' 15 s in 19 of 23 tries there, three of them at once and some while the nodes were stopped. It fetches every member's whole statement, here of 400,000 accounts, even for a bond with three holders.

`TestTheBuyerGetsLockedBondsIfAndOnlyIfItHasPaid -every-order` passed once, in 188 s, for all 24 orders and both connectors.

## What disagreed

No outcome of the ledger was wrong. The specification lacked three things, which it now has:

- A locked trade shows `cancellation requested` in place of `locked` while one side's `CANCEL` waits.
- That `CANCEL` ends as `settled` also when the agent's secret returns the bonds.
- "A frozen bond refuses the request" meant a bond that is being repaid. A supervisor's freeze stops no secret.

**Not judged:** who cosigned an order, since a feed doesn't show it. Revoked keys, shared cash accounts and quotas have rules here or pass unjudged, but no story sends them with a lock or a freeze.
