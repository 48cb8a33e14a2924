# Testing the tests with one-line faults

**The problem.** A review made six small faults by hand, such as sending votes before they are saved, and `make test` passed with every one.
A suite that is green says little until it has been seen to turn red.

**What we built.** `make mutants` makes each fault of [a list](../scripts/mutants/list.go) in turn, and fails if no test notices.

- The faults are written by hand, from what the documents promise. A tool that flips every operator would make thousands, mostly harmless, and each costs a run of the tests.
- They reach the compiler through an overlay, so the tree is never changed, and the build cache is shared. The overlay is in `GOFLAGS`, so the programs that tests build have the fault too.
- Each mutant names the packages that should kill it. Only one that survives those goes on to all the other Go tests. The race detector, the linters, the model and the TypeScript tests are left out, which can only make a kill harder.
- A test kills only if it then passes without the fault. That rule found a test that was already failing ([bugs](bugs.md): the equivocators).
- A fault that doesn't compile fails the run. `TestEveryMutantStillFitsTheCode`, in `make test`, fails as soon as a line that the list names has changed.

## What survived at first

Someone who had written none of the code chose 76 faults before reading any test, and 27 more afterwards. The review's six were all killed by then, though the
client's bound on copies only by accident, and it now has a test of its own. These 13 were not. The first nine survived all the Go tests; the last four were tried on their nearest packages.

| Fault | Why nothing noticed | Now killed by |
|---|---|---|
| A candidate's signature is not checked | No test sent an otherwise sound candidate under another's signature | `TestACandidateCountsOnlyWithItsProposersSignature` |
| An Execute certificate validates a block with contents | Not among the forged proofs | `TestForgedFinality` |
| The floor is forgotten with old votes | No run signed enough for the record to be rewritten | `TestTheFloorOutlivesTheVotesThatAreForgotten` |
| A restart clears the alarm | The test's false block was on disk, so it raised the alarm afresh | `TestOnlyRemovingTheAlarmsFileLetsALedgerNodeGoOn` |
| A ratified block that goes back in time raises no alarm | No forger did that | `TestARatifiedBlockThatBeliesItsParentRaisesTheAlarm` |
| Lapses double the client's copies without end | The test's bound was one copy for each node, which the client can't exceed | `TestCopiesAreBoundedHoweverLongAnAnswerTakes` |
| One node's rejection is believed | An honest node was always in reach, and was asked anyway | `TestNodesWithUnderAThirdOfStakeAreNotBelievedThoughNoOtherIsInReach` |
| A flooding member's signatures are checked all the same | The API's pretend pool never saw a flood | `TestAFloodIsTurnedAwayBeforeItsSignaturesAreChecked` |
| The audit misses a final height that falls by one | The doctored record fell by three | `TestDoctoredRecordsBreakExactlyTheirPromises` |
| A nonce's certificate is not verified | The test varied everything but the signatures | `TestANonceCountsOnlyUnderAQuorumsSignature` |
| A roll can make a validator up | No test looked at who was present after a forged roll | `TestARollCannotMakeAValidatorUp` |
| A relay that has lost its record can be founded afresh | Untested | `TestAValidatorThatHasRunCannotBeFoundedAgain` |
| A signature outside the subgroup passes in a lot | The test's stray point had a large order. One of order 3 passes a third of the time | `TestSignaturesOutsideTheSubgroup` |

In each case the code was right and a test was missing. The ledger, which is compared with a naive one, had no survivor. Most survivors were checks
that only a liar, or a rare history, ever reaches. One in eight survived, so a fresh list would find more.

One more fault is not in the list, since no test could kill it: leaving out `SigValidate` in `bls.verify`. The library checks the subgroup there itself.

## Tests that were rewritten with their code

We also compared every fault and attack test of `428f5aa` with what took its place, after the client, the mempool, catching up and recovery had been rewritten.
Most that had gone were of mechanisms that are gone too: leaves that fetch batches, offers to batchers, pausing to vote, dropping damaged blocks. These had become weaker, and were restored.

| What was no longer checked | Test |
|---|---|
| A restarted relay doesn't propose a final batch again. **The code had lost this too** | `TestAFinalBatchThatALaggardListsIsNotProposedAgainAfterARestart` |
| One missing batch is fetched past silent peers in 450 ms, not 2 s | `TestOneMissingBatchIsHadAtTheSecondTry` |
| A peer that trickles answers delays a fetch by 4 s at most, not 5 | `TestAPeerThatTricklesAnswersCannotHoldOffAskingOthers` |
| A relay is cut off both ways, for longer than its batch lives | `TestARelayCutOffForLongerThanABatchLivesKeepsItsInstructions` |
| A stall lasts eight minutes, not one | `TestAStallKeepsMemoryAndTrafficFlat` |
| What was taken before a refusal is all ordered | `TestUnderOverloadNothingThatWasTakenIsLost` |
| A flooder's batch is still taken if a block names it | `TestARelayThatHasUsedUpItsRoomMayStillSendWhatABlockNames` |
| A server's queue is bounded | `TestRequestsAreRefusedRatherThanQueued` |
| Damage is reported by a read, and hides nothing while the store runs | `TestAFlippedBitCostsOneBlock`, `TestDamageUnderARunningStoreHidesNoOtherBlock` |
| Only a later copy that was executed answers for an expired one | `TestEveryLeafProvesItselfAndCanBeFound`, and the audit's `retries` |
| The client gets past unheard relays in bounded time, and then prefers the one that is heard | `TestALoneSubmissionGetsPastThreeLiarsInOneBlock`, `TestFirstCopiesEndUpAtTheOnlyRelayThatIsHeard`, `TestRelaysThatHearButAreNotHeardAreFoundOut` |
| A backlog fills its submissions, and its receipts keep a relay in good standing | `TestASubmissionFillsUpWhileRoomIsShort`, `TestARelayThatSendsABacklogsReceiptsIsNotBehind` |

One can't be restored as it was. The old client sent a copy to a certificate's signer, so it got past unheard relays without waiting for any block. The new one
[waits for the chain to move on](failover.md), and a desk that sends nothing else may lose up to 7.4 s that way.

## A second review

Someone who had written none of the later replacements planted faults against them. Each of these survived the tests of its nearest packages.

| Fault | Why nothing noticed | Now killed by |
|---|---|---|
| Relays vote for a censor's block | With 24 skewed stakes, censors own so few proposers in a row that desks waited only 7 s | `TestEveryAttackOnEqualStakesKeepsThePromisedWait` |
| The client judges relays by closing blocks | The client's model has none | `TestASubmissionThatEveryRelayHasLostIsSentAfresh` |
| A block made before a stall blames the relays once it is final | The test's two blocks had one time, so the second was ignored | `TestAStallPassesNoRelayOver` |
| An old block, in answer to a retry, takes the client back | The case went with the test that had it | `TestAnOldBlockChangesNoJudgement` |
| A relay's word about spares hides that it spreads nothing else | Blocks give it away too, though later | `TestARelayThatReplicatesOnlySparesBecomesALastResort` |
| After a checkpoint, a laggard's final batches are taken for new | Only a restart was tested | `TestABatchThatALaggardListsIsNotProposedIfACheckpointMayHaveCoveredIt` |

A timeout that follows the median round was noticed only by a story's timestamps, and now has `TestOnlyFiveSlowRoundsInARowStretchTheTimeout`.

## Before the first release

Four of 199 mutants survived their packages' tests. One had become equivalent to the code, and now makes another fault. A test of slow jumps had stopped telling the difference, because a newer rule about crowds gave
the same result there. A forged reminder and the syncing of refs before a checkpoint had no test of their own, and now have. A review also found that one commit had deleted thirty mutants by mistake. They are back.

One more had come to survive by the next review: a relay that batches a whole backlog again. Its test no longer had any batch that three blocks passed over.
`TestWhatOnlyWaitsItsTurnInABacklogIsNotBatchedAgain` plants such a backlog.

Fetching missed blocks one at a time survived too, since its test watched only the validator's final height, which no longer needs them. Keeping what is batched again
apart from what is new had no test, and now has `TestWhatIsBatchedAgainSharesNoBatchWithWhatIsNew`.

Taking another block's Check certificate survived as well. The test's block had a wrong committee certificate too, so it was refused whatever its Check.
`TestACommitteeCountsOnlyWithTheLedgerNodesCertificate` now also shows that the same block is ratified with the right one.

## After the fixes of bugs 401 to 689

We tried all 608 mutants of `a91b0975` on their own packages' tests, on busy cores. 596 were killed, one of them only by a timeout. Three no longer compiled, and nine survived.
One survivor named the wrong package. The other eight got tests, and each of the twelve was then seen killed. We also added 20 for fixes of wrong outcomes and stops that had none.
Two more, for bug 412, survived a new case too, and were dropped. That bug has another.
