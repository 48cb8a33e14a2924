# The last check: mutants, fuzzing, new seeds and the open bugs' tests

A model-run check, by one that had written none of the code. It had only idle time on a full machine, about five cores. It found no wrong answer or loss, and one fault of a judge: [bug 1360](bugs/bug-1360-the-naive-ledger-counted-forgotten-claims.md).

## Seeds

**Nine of the 20,000 failed, and none by a wrong answer.** A seed takes about 1.7 s of a core. They ran in groups, from 310000000 up, and the last row from 310100000. Start the next check at 310200000.

| Build | Plain | `--short` | `--changes --rivals --grey --forgetful --cosigner-refs` | Both | Failed |
|---|---|---|---|---|---|
| `e4417e40` | 1,350 | 900 | 850 | 400 | 3 |
| `4a8d3308`, as first frozen | 1,800 | 1,150 | 1,200 | 600 | 0 |
| `f79cb015`, with the last fixes | 750 | 500 | 500 | 250 | 0 |
| `cad1f5af` | 2,450 | 4,875 | 0 | 2,425 | 6, each in a group of 25 that it may have ended |

| Seed | Flags | What it was |
|---|---|---|
| 310000878 | `--short` | [Bug 734](bugs/bug-734-rivals-cost-too-many-checks.md): a relay that had been paused went through 100 heights in half a second |
| 310001598 | both | [Bug 733](bugs/bug-733-a-forgetful-relay-gives-no-receipt.md): an archive repaired four blocks a second |
| 310002290 | `--short` | Bug 1360, in the naive ledger. The seed passes with the fix |
| 310103577 | both | By its message, bug 733 |
| 310105442 | `--short` | By its message, bug 734 |
| 310107033, 310108934, 310109668 | `--short` | After 90 s a relay was still asking for a block that its history lacked. That looks like the slow repair of bug 733, but we did not trace them |
| 310108798 | both | [Bug 1297](bugs/bug-1297-a-void-is-rejected-for-good.md), which is new and open |

## Mutants

We did not run `make mutants` itself, which runs a whole package for each mutant. A script made the same 724 faults, at `383ca317`, and ran their packages' tests one at a time, the likeliest first. It took seven core-hours. As there, a test kills only if it passes without the fault. A test that ran into Go's timeout killed nothing. No survivor was tried on the other packages, so some of those may have had a killer elsewhere.

709 were killed, and one no longer compiled. Eleven survived, and one only hung its test. Two had no killer yet when we stopped them. With the changes below, **all but one are killed,** as we saw on `f79cb015` with the new tests.

| The fault | Why nothing noticed | Now killed by |
|---|---|---|
| Five in the netting of version 3, which networks still run | Their tests had moved to version 4 with the default, or had gone | `TestADueCircleThatNettingPutsOffIsNettedAgain`, `TestTheTradeWithPriorityGetsTheCashThatACircleBrings`, both `TestInVersion3…`, and the next row's |
| A part that has become cheaper keeps its need | Untested | `TestAPartThatHasBecomeCheaperIsRetriedAtItsNewPrice` |
| A survey takes a failed call for an answer | Its test ended on the right chain anyway | `TestAnObserverTakesNoBlockWhileItsSurveyHasOnlyFailed` |
| A rotation leaves former holders their copies | The test tried only to recover the key in force | `TestARotationLeavesNoCopyThatAFormerHolderCanOpen` |
| A volunteer archive is not awaited | The relay that the test stopped was not the one that the fault leaves out | `TestARelayThatRestartsWaitsForAnyRelayThatMayBeAnArchive`, for each relay |
| Blocks that were given up stay below a gap | It shows only with a shorter fork | `TestBlocksThatWereGivenUpAreNotServedFromBelowAGap` |
| The API is not told what is final | In a stall, positions are refused as stale anyway | **Nothing in `internal/node`.** We tried three stricter tests. One failed without the fault too, and the other two passed with it |
| A stranger may link to a ledger node | The test noticed, and then hung | `TestBetweenMachinesEachEndMustHaveTheKey` |
| A release needs no ref, and a relay passes on votes unchecked | Those are the two that we stopped | `TestRequestsThatStopATradeNeedNoRef`, `TestALeafsWrongVoteGoesNoFurtherThanItsRelay` |

Two of the cases for version 3 came from playing thousands of small random days with and without the fault, after our own guesses had failed. The script `seniors-version-3` is `seniors` as it was released. **Other tests of the ledger moved to version 4 in the same way,** so new mutants of version 3 would probably find more.

We read the first complaint of each kill on the real clock that was slow or spoke of time. Fifteen were only a wait that had run out. Each of those was killed again by the same test on `f79cb015`, which again passed without the fault.

## Fuzzing

`make fuzz` passed all 67 targets at `383ca317`, with 30 s each and 9.5 million inputs. The median target had 97,000. Four had next to none, and ran again at `f79cb015`.

| Target | Why | Again |
|---|---|---|
| Two of `curvelanes` | They skip without AVX-512, and `make fuzz` prints `ok` | With it, 8,083 and 5,755 inputs passed |
| `FuzzNothingIsOverdrawnWhateverTheBudget` | It got no further than its corpus | 1,586 inputs passed in 4 min |
| `FuzzHostileMessages` | An input takes seconds, and it had 25 | **Go stopped it** at the 29th, as hung or ended. That input, 69, passes alone in 1.6 s. We take it for Go's limit of 10 s on starved cores, but Go keeps no reason |

An earlier run was stopped after 13 targets. Two had failed for the way we ran them, with no network and with `-trimpath`.

## The open bugs' tests

No listed bug was shown to be mended, so no row was removed. We did not run the tests that must fail, since `make test` does.

| Bugs | Now |
|---|---|
| 733, 734, 769, 1300 | New tests that must fail. That of 769 shows only the cause |
| 1063 | A new test that may fail, and does |
| 46, 298, 299 | Their tests had come to pass unnoticed, since they may end either way. With a heavier row they fail again |
| 228 | Its test still fails |
| 300, 525 | Their tests need 20 GB and 20 minutes, and were not run |
| 524, 712, 766, 1062, 1117 | No test. Each entry says why, and what shows it. No seed showed 1062 again |

A second reader accepted the higher row weight in the tests of bugs 46, 298 and 299, and noted that no test guards what now passes at the old weight.
