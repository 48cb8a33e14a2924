# The last check: old cases, old data, old commands, and tests that lost lines

A model-run check, by one that had written none of the code. It used four to six cores of a busy machine, so its waits say little. The build is `e4417e40` unless another is named. It found three bugs, all mended, and no wrong answer or loss.

| Bug | Found by |
|---|---|
| [514](bugs/bug-514-takeover-strands-blocks.md) was back: a takeover could stall the chain for good | its old case. A redesign had deleted the fix, and its test with it |
| [1346](bugs/bug-1346-a-new-relay-never-heard-of-a-checkpoint.md): a new relay stayed at height 0 | a test of `internal/node`, while mending 514 |
| [1345](bugs/bug-1345-a-misspelt-currency-was-blamed-on-its-amount.md): a wrong error message | files as users save them |

## The 207 cases of earlier bugs

Each runs real processes. We played them unchanged, but three or four at once where each should have four cores. 135 were right, 5 showed their bug, and 67 could not be set up. With the changes below, **205 are right and 2 show.** [A second review](#a-second-review) checked those changes, and found that three of the 135 had passed for a wrong reason. The later of these runs had `e3cb2d50` or `4a8d3308`.

| Showed | Why |
|---|---|
| `lost-disk-in-an-outage` | Bug 518, which is listed as open. It still shows. |
| `after-rejected-in-outage` | [Bug 830's rule](bugs/bug-830-a-late-link-was-dropped.md) rejects that link, as the changelog says. It still shows. |
| `standby-strands-blocks` | Bug 514. With the fix, transfers settled after each of ten takeovers. |
| `draft-dead-at-archives`, `shared-dispatch-shuts-relays` | They lacked a cosigner's ref, and `Tidewater-Sent-At`. Both are right with those. |

| Could not be set up | What we changed |
|---|---|
| Most lacked one of the changelog's steps | A wrapper adds `--ref`, `--keep-waiting` and `--zone`. Five copies take status 4 from `verify`, send the header, or delete a key's mark as `init` says. One needed `grpcurl`. |
| Those that wait for pruning, or for blocks to leave for a bucket | With short blocks the 32 checkpoints that a node keeps now span over three minutes, and `keep_blocks` counts seconds. We built a program in which both count heights, as in 0.2. **So the released timing of pruning is not what these cases tested.** Four also needed a longer wait or more filling. |
| Eight used `override-record` | They end the stall or the fork with `tidewater restart`. A small program makes the fork. |
| Those of 401, 402 and 404 need a long night | They had the cores to themselves. Nights are now too short for two of them: 402 took 600,000 trades for 300,000. 401 missed its moment in three more tries, and was right with 800,000 for 320,000 on two cores, and with its restart before the night. The first of those also sent its second side 2 s later, and waited 7 heights for a checkpoint, not 10. |

`envelope-without-dispatch-starves` passed at first only because its call lacked the header. So we played six such cases again with the header, and three that rely on pruning with the second program. All were right.

## Old data, and upgrades under load

Five validators of the old release take 100 mixed trades a second, and 60,000 that fall due together. They get the new build during that night, with an old and a new client sending. The old client stops, as the manual asks, and they move to version 4. Then one loses its disk. A judge that shares no code with ours holds some 40,000 receipts against every member's history.

| From | To | How | Result | Worst wait |
|---|---|---|---|---|
| `76608ced` | `e4417e40` | one at a time, seed 8101 | every check holds | 2.9 s |
| `13152dee` | `e4417e40` | all killed, seed 8103 | every check holds, but the script counted status 4 of two old statements as a fault. One that we read has a row that is known to be wrong, as the changelog says | 3.2 s |
| `76608ced` | `4a8d3308` | one at a time, seed 8105, beside another bench of over 100 validators on the same four cores | **5,072 of 17,784 were late.** All else holds. Ledger nodes logged that they had 0.16 to 0.46 of a core | 38.5 s |
| `76608ced` | `4a8d3308` | the same seed, without that bench | every check holds | 4.6 s |

- Two gateways of `76608ced` were killed in mid-flow. The new build went on from their state, through six more kills and the move. Each confirmed 2,473 trades once, with no gap.
- `scripts/migration.py` took four homes of `6bec8f30` over, with seed 8104, and its 15 receipts stand. The cases above migrate many more.
- In version 4, a desk of 0.2 waits out its timeout and says that the instruction may still settle. It isn't told to upgrade.

## Old names

- Of 0.2's 92 commands and their flags, only `override-record` and `void --sender` have gone. Both have their step. `tidelab` has lost none.
- Every metric that its manual and alerts name is still in the source. We didn't read them from a running node.
- Its two Go examples compile, and the TypeScript package exports all that it did. `HearsOfFork` has gone from Go, and `JoinInheritedAuthorisation` takes other arguments. No user document showed either.
- The shell blocks of its `operating.md` run unchanged. The tutorial needs the cosigner's ref, and then runs. `changing.md` needs amendments' refs, and then runs up to its last `verify`, which has status 4.
- `make demo` and `make demo-outside` pass in a fresh clone with nothing beside it.

## Files as users save them

| File | Variants | Same result | Refused | Other |
|---|---|---|---|---|
| A CSV file with locks | 74 | 34 | 39 | one has no rows |
| An agent's accounts, by whether it starts | 55 | 27 | 28 | |
| `aliases.toml` | 27 | 19 | 8 | |
| A profile, for `forecast` | 23 | 19 | 4 | |
| A request to `serve` | 37 | 14 | 22, with status 400 | a ref with a decomposed `é` is another ref, and enters again |
| A `pacs.002`, given to the agent's reader | 20 | 19 | 1, which is empty | |

Refs are exact bytes by design. `submit` refuses one with an accent, and `serve` trusts its program to keep them.

## Tests that lost lines

We read every hunk that lost a line of code since `76608ced`, up to `4a8d3308`: 244 files at `e4417e40`, 32 after it, and the renamed tests, ledger scripts, stories and `shares.smt2`. We did not read hunks that only add, or that lost only comments or imports, the ends of additions of over 45 lines, the ledger script `register`, or the alerts' test data. The outside checker's replay was merged into the audit, and we did not compare those rule by rule.

**Made strict again**
- `TestOnlyTheClosingBlockOfAProposedBlockHasALargeBudget` had gone from ten times to three. It now wants ten too, once the pace is whole.
- The bench's tests took status 4 from `verify` in any run. Now they do only if the table has changed.
- The judge fails a put-off block of another chain, where it only stopped counting.
- The agent's test awaits the suspension before it thaws the agent, and wants the ledger's refusal of that payment's start.
- Bug 514 has tests again.

**Still weaker**
- Three tests pass only with version 3's draws, and are expected to fail with version 4's: bugs 272, 522 and 689. Those are listed.
- The judge of budgets forgave a stranger up to a leaf's messages, if it became a guest within a block interval (`e45ad826`). It now does so in one run only, which is also played with the old judge, and expected to fail under [bug 522](bugs/bug-522-loosened-tests.md).
- A roll may be nine heights old where it was three, with short blocks. That test now also wants it to move, and to drop a relay that has gone. The old test is back beside it, and is expected to fail under bug 522.
- The tests of mechanisms that were deleted went with them: respelt refs, bookmarks, the pulse, standbys' turns and the client's spares. Reading did not show that 514 had lost its guard. Only its case did.

**The ambush** ([bug 1064](bugs/bug-1064-an-ambush-can-miss.md)) is as strong as before. The two commits leave its test unchanged, with one try. It no longer springs as a deputy, when both twins went to one side. If that deputy's first proposer is an accomplice, that one springs. The test passed in five runs of five at `4a8d3308`, which is too few to prove the old rate of 2 failures in 12 gone.

## A second review

Model-run too, by one that had written neither the code nor the check above.

**The adapted cases.** We read every difference in the 18 changed files, and the wrapper. None loosens a verdict. Those of 470 and 703 are stricter, and that of 708 drops only a second look after a setting for forks. 442's takes any refusal of the cursor, so we played it again: the refusal is for the chain that was given up. 401's shorter wait might have missed its checkpoint, so we played it with the old wait, and nights of 900,000 and 1,100,000 trades. Both were right.

**Three unchanged cases were right only because a command lacked a ref,** and they take any refusal. We played them with refs, and 735's too, which had stopped at its first `release`.

| Case | With refs |
|---|---|
| 471 `cosigner-sheds-send-later`, 486 `stake-with-comma-misread` | Right: each is refused for its true reason. |
| 735 `repeat-undoes-a-later-decision` | Right. |
| 501 `draft-by-buyer-dead` | It showed [bug 1410](bugs/bug-1410-a-buyers-draft-was-not-reserved.md), and is right with the fix. |

We found them by searching the cases' logs for complaints about flags. A case that hides a command's errors could still have passed like that.

**Tests of the 105 bugs of rank A.** Each has a test today. The entries of 98, 112, 498, 513 and 715 named tests that went with their mechanisms, and now say so. About 90 entries of other bugs still name a test that has gone, and we didn't trace those.

**The fix of 514.** Two members each sent files of 200 transfers without pause. After each fault one more transfer had to settle, and at the end positions had to add up. The faults: either twin killed, frozen, behind by up to 70 s, or on an old or empty disk; two takeovers within seconds; and all killed together.

| Network | Steps | Longest wait after a fault |
|---|---|---|
| One validator, on one core. Only one member's positions were compared | 14 | 5.3 s |
| Four, of which three have twins that fail together, and the fourth is dead | 13 | 6.0 s |
| Four, with one approved relay, and then without the list | 10 | 3.8 s |
| Four, with twins on a canary that stops being a relay and becomes one again, each time during a takeover | 10 | 3.0 s |
| One, with a checkpoint every 8 heights | 8, and then a stall | 4.5 s |

Those waits begin once the processes are back. For that stall we erased the active disk 35 ms after a block was final, so no copy of it was left. `/health` named [lost blocks](../docs/recovery.md#lost-blocks). A standby is a block or so behind, and so is no backup. `e4417e40` stalls at the first takeover by a standby that is behind. We didn't try twins of different builds, or a cut between them.
