# Release 0.4: new seeds, mutants and fuzzing

A model-run check, by one that had written none of the code, in idle time on a full machine. **One of 20,000 seeds failed, and not by a wrong answer:** [bug 1987](bugs/bug-1987-a-slow-archive-among-liars-repairs-slowly.md). The last 2,900 were run afterwards with the same script, by the author of some of the fixes. Of 738 mutants, 737 are killed, five of them only after a change. All 67 fuzz targets passed.

## Seeds

**Of 310200000 to 310219999, only 310218626 failed,** with `--short`. They ran in groups of 25, which took the four mixes in turn. Start the next check at 310220000.

| Build | Plain | `--short` | `--changes --rivals --grey --forgetful --cosigner-refs` | Both |
|---|---|---|---|---|
| `94f692b5` | 3,150 | 3,125 | 3,125 | 3,125 |
| `19158f4b` | 625 | 650 | 625 | 625 |
| `9a1e7c1c` | 500 | 500 | 525 | 525 |
| `ea53393c`, with the last fix | 725 | 725 | 725 | 725 |

## Mutants

As in [the last check](last-check-seeds.md#mutants), we did not run `make mutants` itself. A script made the same faults, and ran their packages' tests one at a time, the likeliest first. A test kills only if it passes without the fault, and a timeout kills nothing. The 41 that are new or changed since 0.3 came first. The script killed 589 at `94f692b5`, and 145 at `19158f4b`. We saw three more killed by hand, with their new tests.

Four no longer compiled, and were killed once they were mended. These five survived the tests that were meant for them. None was tried on other packages.

| The fault | Why nothing noticed | Now killed by |
|---|---|---|
| A retired validator keeps its links | The directory no longer asks `Admits`. It is now two mutants, one for each | `TestWhoJoinsIsLetInEarlyAndWhoLeavesIsKeptLate` |
| A whole number is cut at its comma | A newer rule about remarks refused the test's line too | `TestAWholeNumberIsNotCutAtItsComma`, also with no remark |
| A stranger measures a take | Its script had moved to version 5, where another rule covers it | The script `users-debts`, also in version 4 |
| A standby stores each block twice | By our reading, the test's standby now executes the block itself, and fetches nothing | `TestAnArchiveSendsSignaturesWithABlockOnlyToItsStandby` |
| The index waits for a slow repair | Since bug 733 a second branch tells the index too. The mutant now leaves out both | `TestTheIndexDoesNotWaitForARepairThatIsOnlySlow`, unchanged |

`TestNobodyRatifiesABlockFromTheFuture` passes with the fault of that name. A test of `consensus` kills it, so the mutant now names that package.

**One is not killed:** the API is not told what is final. It also survived the last check. It had passed 67 of the 114 tests of `internal/node` when we stopped it.

About ten kills were a deadline that ran out on the real clock. Each of those tests passed without the fault, but we did not repeat the kills.

## Fuzzing

`make fuzz` passed at `94f692b5`, with 30 s for each target and 10.5 million inputs. The median target had about 100,000. Two had next to none: `FuzzHostileMessages` had 16, and `FuzzNothingIsOverdrawnWhateverTheBudget` got no further than its corpus.

## Not run

A longer run of those two targets. No mutant or fuzz target ran on a commit after `19158f4b`.
