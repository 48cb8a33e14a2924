# Bugs

What tests and reviews have found, and the test that keeps each one away.

- **A seal after more than 8 unsealed heights stopped finality for good.** Every core took itself to be behind and dropped blocks that nobody had finalized. "Behind" now counts from the highest executed tip. Story `long-unsealed`.
- **The operator's override did nothing.** Peers showed the validator its forgotten votes, which marked the new record as contradicted. After an override such votes are now added to the record. Story `return-without-record`.
- **Two validators with opposite keys could get an honest relay banned**, since their votes add up to the identity, which never verifies. A suspect's votes are now checked one by one first. `TestKeysThatCancelDoNotFrameARelay`.
- **A leaf could grow a relay's outbox without bound**, by cycling through one more statement than the relay remembers for it. `TestQuietFloodsLeaveMemoryFlat`. Validate votes for made-up iterations also cost a committee each. `TestVotesForDistantIterationsAreNotKept`.
- **In emergency mode a higher iteration could overtake a lower one that already had its quorum**, because each was held back on its own timer. Story `emergency-mode`.
- **Dropping a corrupt block also lost the good blocks before it**, because its batches lie earlier in the log. Blocks are no longer dropped. `TestAFlippedBitCostsOneBlock`.
- **A relay that jumped to a checkpoint gave up all its blocks,** so two outages in a row could leave a recent receipt with nobody but the archives. Found by reading. It now keeps them, and fetches those that it skipped. `TestAfterSnapshotSyncARelayKeepsItsHistoryAndFillsTheGap`.
- **A peer that claimed pruned blocks and never sent them could keep a validator from jumping to a checkpoint.** `TestUsesSnapshotSyncWhenBlocksAreClaimedButNeverSent`.
- **A relay that batched its own submissions could ask only paused relays to confirm them**, and the submitter waited for gossip. It now asks random relays, and asks again. `TestNoTransferAtALiveRelayNoticesAnOutage`.
- **A validator's reported final height could fall.** Restarted on an old or empty disk, with only others like it in reach, it took the chain to be stalled and answered from what they had. It now reports no height or position until its nonce is in a ratified block. `TestTheReportedHeightDoesNotFallWhenOnlyOldDisksAreInReach`.
- **Once relays were a few seconds behind with checking batches, every height became an emergency block**, also after the load had ended: votes were quick, so no wait stretched, and empty blocks never shrank the backlog. Each emergency block now doubles the emergency wait. Story `slow-contents`.
- **The last relay left, among leaves, never voted again after a restart**: it waited for an answer from other relays. It now asks its leaves too. `TestTheOnlyRelayLeftIsAdmittedByItsLeaves`.
- **A returning validator whose first message was lost never came back** while the chain kept moving, because it asked again only when a height was overdue. `TestAValidatorWhoseFirstMessageIsLostStillComesBack`.
- **An outage of a height's first 48 collectors cost over 4 s**, since votes tried 16 more each second. They now go in one step to the relays without whom there is no quorum. `TestLosingDozensOfCollectorsCostsOneTimeout`.
- **Waves followed one another every two seconds, for ever, if a quorum requested but didn't ratify**, and each left blocks in memory. Each wave is now longer than the last, so memory grows with the square root of the time. `TestWavesSlowDownWhenAQuorumRequestsButNeverRatifies`.
- **A collector could hang for good.** With quorums for more than 17 validations whose candidates it lacked, each one that it certified pushed another out of its memory. `TestACollectorIsNotCaughtByValidationsOfNoCandidate`.
- **One slow clock in a bare quorum left nothing but emergency blocks**, since it refused every proposer's time. The higher half of emergency mode now proposes a time that no clock refuses. `TestOneSlowClockInABareQuorumDoesNotStopTransfers`.
- **So did one batch that only a few held**: to them every proposer seemed to censor. That check was to lapse in the second wave, but the emergency block always ended the height first. It now lapses after an emergency block. `TestABatchThatOnlyOneMemberHoldsDoesNotStopTransfers`.
- **A relay short of CPU made more work for itself.** Hundreds of tiny offers filled a peer's allowance of checks, so its batches were dropped and fetched again; copies were batched again while the first waited to be stored; and the door checked every copy that desks sent again. `TestWhatABlockNamesIsCheckedFirstAndAFloodLast`, `TestACopyOfWhatHasSpreadCostsNothing`.
- **A node could have a desk count one incoming payment twice**, by repeating its true receipt in a stream of outcomes, or pass old ones off as new. The cursor was a count of what the node had sent; it is now a place that the Merkle path proves. `TestAnOutcomeIsNeverPassedOnTwice`, `TestOldOutcomesDoNotPassForNewOnes`. One node's refusal also ended the stream. `TestOneNodesRefusalDoesNotEndTheOutcomes`.
- **Six small liars could have the client report a rejection while an honest node was connected and unasked.** Every working node is now asked first. `TestAJuryOfLiarsIsNotBelievedBeforeEveryWorkingNodeIsAsked`.
- **Any warm node could send the client messages of 128 MiB**, which decoding multiplies. `TestAHugeMessageIsNotDecoded`.
- **A lagging node could report a block final without having reported the later block attested**, which the audit found. The attestation in the proof is now reported first. `TestBlocksAreReportedInOrder`. The first fix could report an iteration 1 after the iteration 0 that had replaced it, which the audit found too. `TestAReplacedBlockIsNotReportedAfterItsReplacement`.
- **With short block intervals, catching up paused for 4 s at a time**, since a height was always being decided; and asker and server took their short turns at different times, so that a validator on a busy machine had not voted 30 s after its restart. There are no pauses any more, only a budget ([stampede](stampede.md)). `TestTheBudgetHoldsAndFloodersStarveNobody`.
- **A faulty proposer could stall the chain for good.** A validator asked only once for the batches of a ratified block, and candidates that named 8,192 made-up ones pushed that request out. It then never executed the tip, and so never voted. That request can no longer be pushed out. `TestMadeUpCandidatesDoNotCrowdOutARatifiedBlock`.
- **Four small relays could have every submission refused, for ever and at almost no cost**, by filling the backlog with empty batches. Each batcher now has a reserve, and a turn in a full block. `TestWhatRelaysSendUnaskedIsBoundedAndLeavesRoomForOthers`.
- **A proposer could have every relay hold 256 MiB for each of its iterations, for 64 heights**, even iterations that never opened. `TestContentsAreFetchedOnlyAsTheirIterationNears`, `TestCandidatesThatLoseDoNotPileUpBatches`.
- **A stranger with no key could shut every desk out of a node**, with five connections of idle `Settle` streams, or a queue of forgeries to check. The address that holds the most now makes way. `TestAStrangersIdleStreamsShutNoDeskOut`, `TestAStrangersIdleConnectionsShutNoDeskOut`, `TestAStrangersQueueOfForgeriesIsNotADesksQueue`.
- **A dozen leaves that never finished their messages had every other leaf cut off** as soon as it sent over 32 KiB. `TestUnfinishedMessagesOfOtherLeavesDoNotCutOffAnOrdinaryOne`.
- **Each leaf could add 96 made-up tallies to those that a relay goes through at every step.** `TestACrowdOfLeavesOpensFewTallies`.
- **An hour's stall of 2,000 validators tripled the cores' memory.** Stuck leaves go from relay to relay, so every relay came to hold and repeat every leaf's votes, and each collector held all of that from each relay. Small networks got there within the first minute, and looked flat. Relays now forget leaves that have left, collectors bound repeats, and a leaf stops repeating validations once it has requested. `TestMemoryStaysFlatWhileLeavesRove`.
- **A stranger could make a node hold gigabytes**, with requests that lacked their last byte (400 of them held 613 MiB) or were lists of empty elements. `TestUnfinishedRequestsHoldLittleMemory`, `TestARequestOfEmptyElementsIsNotDecoded`.
- **A new client took half a second's silence for a chain without blocks**, and so passed old outcomes on as new, and had no height to hold positions to. A test found it on a busy machine. It now waits for a node's proof. `TestNoProofInTimeIsNotTakenForAnEmptyChain`.
- **In a soak, restarted devnet validators found their API port taken**, because that machine hands out ports from 16384 and the devnet's began at 17400. They now begin at 10400. `TestLocalPortsLieBelowThoseThatSystemsHandOut`.
- **The bench counted a validator's stake twice** if a fault listed it twice. `TestAValidatorListedTwiceCountsOnce`.
- **A client that had once found the relays away never went back to them**, and the bench starts its client before its validators. When the 94 smallest of 100 were then paused, it had no live node for 4 s, and the worst wait was 7.5 s. Leaves now stand in only until relays answer. `TestOnlyRelaysAreSentAnything`.
- **After a 45 s stall, starved relays received ten times what they batched**, and 55,837 rows were still open 55 s later. Entry nodes offered their whole backlog at once, and again when it timed out. They now have a window. `TestABacklogDrainsInBlocksWithinTheLimitAndIsSentOnce`.
- **Leaves stayed heaped on whichever relays had started first**, so that the busiest sent three times the median. Leaves no longer get batches.
- **When nearly all leaves returned together, the few relays served them at 1 MiB/s each**, and 30 were still behind after 24 s. A relay now serves at half a leaf's rate. Trial `pause-smallest` of `make faults`.
- **Behind a one-way partition, transfers waited up to 12 s.** Relays that heard the chain but weren't heard kept up with it and confirmed each other's batches, so the client found them out only by a block that lacked a transfer, and might then choose two more of them. It now keeps a copy at a signer of every working node's newest certificate. (Going by the first certificate to arrive wasn't enough: such relays count each other's votes.) `TestRelaysThatHearButAreNotHeardAreFoundOut`.
- **The first soak stalled for good after 15 minutes**, because relays served catching up at only 1 MiB/s (above). Only the soak itself tests it at that length.
- **The bench kept every copy that it made for `restart_old_disk`**, and a soak filled its machine's disk after 14 minutes. `TestASavedDiskIsDeletedAfterItsLastUse`.
- **After a power cut on 2,000 validators, three reported a final block before any node had reported a later one.** The later block was attested and the proof held; but their watchers connected just afterwards, and a stream began with the final block alone. It now begins with the attested block that follows. `TestBlocksAreReportedInOrder`.
- **With one uplink each and one good relay in three, only empty blocks were made** (seed 274945). Stuck leaves left the good relay as readily as a bad one, and by the time they found it they repeated only their request for the emergency block. A leaf with fewer than four uplinks now adds one instead, and goes on repeating its lowest validation. `TestLeavesWithOneUplinkStayWithTheOnlyGoodRelay`.
- **A leaf whose one uplink dropped nine messages in ten took 259 s to vote again** (seed 37167). The relay looked alive, and catching up kept the leaf from ever being stuck. `TestALeafThatHearsOfNoProgressTakesAnotherUplink`.
- **A committee member that changed uplinks never saw the open candidates**, so a committee that needed it lost its iteration. `TestANewUplinkShowsAMemberItsCandidate`.
- **A leaf that lost every uplink just after the opening expected nothing of them**, and took over 2 s to look for others. `TestALeafThatSilentlyLosesEveryUplinkSoonFollowsTheChainAgain`.
- **Any validator with a member's key could crash any relay, and have the others ban it.** Without its signature the shortest instruction, a Suspend, is 9 bytes, and a batch's items had to be 10. A relay that was offered one sent out a batch that nobody could read, itself included. `TestTheShortestInstructionOfEachKindCanBeBatched`.
- **A faulty relay could keep a validator from ever fetching a batch**, and so stall the chain: each batch that it sent bought it more patience, and it could invite requests for as many as it liked. Others are now asked after 3 s regardless. The price is that a leaf which needs 5 to 10 s to read a block gets 1.4 to 1.9 copies in the simulation. `TestAPeerThatTricklesAnswersCannotHoldOffAskingOthers`.
- **Two censoring nodes could keep a transfer from its desk for ever**, by ending each block only after beginning the next: the client took them to be busy, and withdrew copies only at the end of the newest block. The older test of liars could not have shown it, since its liars had no names and so never got a first copy. `TestCensorsThatStayOneBlockBehindLoseTheirCopies`.
- **Once batches were named by their bare form, a flooding relay in the test build asked for digests that nobody had**, and so no longer made its victim send the batch back. Found by reading; only the flood trials of `make faults` play it.
- **After a stall the client moved its backlog from one node to the next**, since every busy node came under suspicion and every fresh leaf was trusted. Even a relay that was sending the backlog's receipts counted as behind. `TestWhenRoomIsShortTheOldestGoFirstAndGoOnce`, `TestABusyRelayWorksAndAnIdleDebtorDoesNot`.
- **After a power cut on 2,000 validators, 39 on the slowest machines never voted again.** A validator that read slowly asked other peers for what was already on its way, and the copies slowed it further. `TestARelayThatGetsItsAnswersSlowlyDoesNotDrownInThem`.
- **With a 64-bit hash of the terms, a sender could grind two instructions that counted as one.** The second got the receipt of the first, so an honest cosigner's client would ban every node that it asked. A collision took 15 core-minutes. The hash has 128 bits again. `TestTermsWhoseHashesBeginAlikeAreNotTakenForARetry`.
- **One member could make the others wait 42 s** by flooding ([floods](floods.md)), or have a node refuse everyone by sending copies of one instruction. `TestTenMembersThatFloodDelayOnlyThemselves`, `TestOneMemberCannotTakeEveryWatch`.
- **With two proposers a wave, a bare quorum and slow clocks, only empty blocks were made for five minutes** (seed 325715). The lower proposer's time was always refused, and the higher one's iteration kept lacking a proposer or a committee. After two emergency blocks in a row, no proposer's time jumps. `TestASlowClockCostsNoIterationAfterAnEmergencyBlock`.
- **A batcher could pad a batch's signatures with any bytes**, which counted towards a block's size. When signatures moved to the end, the fuzz target stopped checking their spelling. `FuzzDecode` of `internal/ledgernode/mempool`.
- **With blocks shorter than the iteration timeout there was never a roll call**, and a healthy network showed no stake present. `TestBlocksShorterThanTheTimeoutStillHaveARollCall`.
- **A height that needed some returning validators kept them from catching up**: everyone was voting, so nobody served the last few blocks for 4 s at a time, and transfers waited 11.8 s. Serving no longer depends on what consensus is doing. `TestFollowsAChainThatMovesMeanwhile`.
- **The bench gave up on 11 of 122 machines, and so killed another 11% of stake,** when the one validator that it asked for the height was catching up. Asking the others too still failed on one machine, so now it guesses if none can answer.
- **The audit called a run unsafe that wasn't.** Five machines chose another 30% by role than the rest, and each recorded its whole choice. The audit added them up to 39% and expected a stall; 29.7% had been killed. A record now names only what its own machine did. Neither fix has been run on many machines.
- **Leaves that voted ahead of their execution without limit fell behind, and stalled a chain that needed them for 21 s** ([backlog](backlog.md#the-slowest-leaves)). Leaves no longer execute.
- **The admission check confirmed guesses at a trade,** because it looked the terms up before it checked the signatures, and a replaced key was given the receipts of later trades. `TestARightGuessAtATradeGetsTheSameAnswerAsAWrongOne`. So was a `Submit`, `Settle` or `GetStatus` that began just before the replacement. `TestAKeyThatIsReplacedWhileItWaitsGetsNoLaterReceipt`.
- **A header's `outcomes` and `state`, and the sibling hashes in a receipt, confirmed guesses at other members' trades** ([salts](salts.md)). `TestNoPublishedHashConfirmsAGuess`.
- **`GET /overview.json` with a multipart body wrote it to the node's disk,** 2 GiB in 13 s and with no key. `Submit` read and discarded a body of any size too. Every listener now comes from one constructor, and pages take no body ([API limits](api-limits.md)). `TestNoRouteTakesAnEndlessBody`, `TestNoCallerCanHoldARequestOpen`.
- **A hundred unread listings of positions took a node from 70 MB to 4.4 GB.** Unread receipts did the same on a smaller scale, and a `Settle` stream that was read slowly kept up to 65,536 blocks in memory. `TestPositionsComeInPagesOfOneHeight`, `TestUnreadAnswersHoldLittleMemory`, `TestASettleStreamThatFallsFarBehindIsEnded`.
- **One lying node could make the Go client call a rejected instruction "final but pruned",** or a ref that was never sent. `TestOneLiarCannotTurnARejectionIntoAFinalOutcome`, `TestOneLiarCannotCallARefFinalWhileTheOthersFail`. The TypeScript client never believes that answer.
- **One member could make every validator wipe itself.** A DvP within one member opened two positions with room for one. Restoring a checkpoint refused that state, and starting up deleted the checkpoint and then the pruned chain. Both legs now count together, only execution enforces limits, and sound data that can't be used stops the node ([damage](damage.md)). `TestEveryStateAtTheLimitsSurvivesACheckpoint`, `TestASoundCheckpointThatCannotBeLoadedStopsTheNodeAndIsKept`.
- **One flipped bit made an archive delete its history and report healthy.** Recovery cut the log at the bit, found it below the checkpoint, and took that for an interrupted jump. A corrupt block above the checkpoint, a damaged segment head and a short ref log also had sound files deleted. `TestEveryHarmToEveryKindOfFileIsRepaired`, `TestAnArchiveKeepsItsHistoryAndIsNotHealthyUntilItIsWhole`.
- **Operators could suspend themselves below their threshold,** and nobody could ever be admitted or reinstated again. `TestOperatorsCannotSuspendThemselvesBelowTheirThreshold`.
- **Whoever held an expired signed copy could submit it first, and so use up the ref of a freshly signed retry** ([expiry](expiry.md)). `TestAnExpiredCopyDoesNotUseUpTheRef`, `TestAForgeryIsNeverAnAnswer`.
- **The report and the audit both excused a slow return.** They counted a restarted validator only once it said that it voted, so a wait of 62 s after a power cut passed. They also excused any attack or wrong clock, or 1% of rows under attack, and a desk that had restarted ([audit](audit.md#who-is-connected)). `TestWhoIsConnectedGoesByTheClock`.
- **The client's benchmark could not start:** it waited for twelve connections to eleven nodes. It now takes its size from the pool's.
- **A seal after a long unsealed run and a power cut made every validator discard the blocks that it needed.** While they were executing their branch again, all of them took themselves to be behind, and pruned. Nothing was ever final again. Being behind now only starts catching up: no block is dropped while a proof of finality could still need it. `TestASealAfterALongUnsealedRunAndAPowerCutDiscardsNothing`.
- **A committee's certificate counted at any iteration, opened or not.** With 32 seats, 33% of stake found a committee of its own in a second, and finalized a block dated 100 years ahead. A certificate now counts only in a wave that has opened, validators check a block's time before they ratify it, and a genesis needs at least 100 seats. `TestACommitteeCountsOnlyInAWaveThatHasOpened`, `TestNobodyRatifiesABlockFromTheFuture`.
- **A height that went through many waves could never be closed.** Relays kept only the last 16 Execute certificates, and a collector makes each one once, so the one for the block that was ratified in the end was gone. Found by seed 4029 before it was released. They are now kept until their height is over. Story `many-waves`.
- **One message could crash a collector during a stall.** A ballot in a stranger's name left an empty tally, and the search for the liar in an empty list never ended. `TestAnEmptyTallyDoesNotCrashACollector`.
- **Two ways in which a closing block could never be ratified.** Relays signed Execute only once, and had forgotten those votes when the block won many waves later. And a leaf kept two blocks of an iteration, so the closing blocks of two rivals shut out the tip's. `TestARelayVouchesAgainForTheBlockThatIsRatified`, `TestClosingBlocksOfRivalsDoNotCrowdOutTheTips`.
- **Replay and the background repair could write the same damaged block at once,** through one temporary file, and the second rename stopped the node. `TestCorruptChainDataIsFetchedAgain` met it in about one run in five. `TestOneBlockMayBeRepairedTwiceAtOnce`.
- **A relay that came up below its store's height, after damage, could call an honest block forged.** The mempool took the store's height to mean that every earlier key was known, but keys come from the ledger. The simulator of whole validators found it. `TestManySeedsOfWholeValidatorsBreakNoPromise`.
- **Under a flood, relays let twice the intended backlog pile up, and refused honest proposers as censors.** Batches that waited for their check counted for nothing, and a proposer was blamed for those that it had not yet got round to. `TestCensors`, `TestWhatABlockNamesIsCheckedFirstAndAFloodLast`.
- **Faulty proposers could keep desks waiting for as many heights as they held in a row**, by stuffing their blocks: a full block was never taken for a censor's. A block now owes each member its share, full or not. `TestOnlyFreshStuffingExcusesLeavingOutAFlood`.
- **Transfers whose batcher was killed halfway through sending missed two blocks.** The desk's second relay had the batch, so it did nothing, and the proposers did not. It now lists the batch to them. `TestABatchWhoseBatcherDiedWhileSendingMakesTheNextBlock`.
- **Forgers with 40% of stake could seal false results and keep the block to themselves,** and honest relays then only reported a stall. A closing block follows from its parent, so a relay now knows from the certificate alone. `TestALedgerNodeRaisesTheAlarmOnAFalseClosingBlockThatItIsNeverShown`.
- **A relay attested blocks while its ledger was still stale,** as soon as its nonce was in a block. That was safe, but against the rule that a node catches up before it votes, and it made returns look quicker than they were. Story `return-nonce`.
- **A relay that had restarted proposed final batches again,** if a batcher a few heights behind still listed them. No transfer settled twice, but they took up room. The guard and its test were both lost when the mempool was rewritten. `TestAFinalBatchThatALaggardListsIsNotProposedAgainAfterARestart`.
- **The bench's equivocators got themselves banned before they could do harm,** once a relay might no longer pass on other relays' votes. So the trials with 30% of them showed nothing. They now add up the votes themselves. `TestFourEquivocatorsOfTenReplaceABlockAndAreFoundOut` noticed.
- **The audit excused a copy that expired after its terms had settled,** if both were in one block. `TestDoctoredRecordsBreakExactlyTheirPromises`.
- **A relay could ratify a block without one of its batches on disk.** A batch counted as stored for as long as the mempool held it, but the store forgets batches by rules of its own, and had done so while the relay caught up. The simulator of whole validators met it once in 5,000 seeds. The sync before a Ratify now puts the block's batches again. `TestManySeedsOfWholeValidatorsBreakNoPromise` has the check.
- **Forgers who sealed a false closing block and withheld it raised no alarm,** only a stall. A relay now knows such a block by its hash. `TestEveryHonestRelayHaltsWhenFortyPercentForges`.
- **A returning relay could miss its own readmission.** It looked for its nonce only in its tip, which moves on to the closing block in one round, often before a block that it had to fetch is there. Under load, relays with empty disks then missed the 10 s before a stall. Story `return-nonce`.
- **`late` and the audit gave a validator with a lost disk its 30 s all over again** if it was paused or killed before they were up, which excused rows that were owed. It now counts at the later of 30 s after that start and 10 s after its return. `TestWhoIsConnectedGoesByTheClock`.
- **A leaf said "stake present 0.0%" in `tidewater status`, and a throughput of 0 in its console,** though it knows neither. An observer's console hid its counts of instructions as if it were a leaf. Found by using them.
- **An adversary that picks its stake by the public schedule could keep desks waiting in thirteen ways,** three of them opened by repairs of the others. [attacks.md](attacks.md) lists each, and `tidelab sim attacks --strategy` replays it.
- **One flipped bit in `evidence/` lost every proof,** and the next proof overwrote them. `TestAFlippedBitCostsOneProofAtMost`.
- **One flipped bit in the ref log deleted all the sound entries after it,** which a network that prunes can't recompute. They are now set aside. `TestTheEntriesAfterACorruptOneAreNeverLost`, `TestAPruningNodeNeedsOnlyTheOneRefThatIsDamaged`.
- **Refused calls cost a relay processor time without bound,** and needed no key. They are now [rationed](refusals.md). `TestAFloodOfRefusedCallsIsSlowedAndADeskAtItsAddressIsNot`, `TestRejectedInstructionsSlowTheirConnection`.
- **Rows that went to a relay behind a one-way cut missed three or four blocks,** and waited up to 10.9 s. The client took its word that second copies had spread for progress, and blamed sound relays along with it. It now judges a relay by the blocks that pass over what it holds ([failover](failover.md#relays-that-hear-but-arent-heard)). `TestARelayThatGetsNothingIntoBlocksCostsOneBlock`.
- **The bench and the audit missed a fork that stopped the chain:** two attested blocks of one iteration passed if neither became final. The trial with 40% of equivocators met it. `TestDoctoredRecordsBreakExactlyTheirPromises`.
- **The client's pool drifted towards the smallest relays,** so a one-way cut of 30% of stake could take 15 of its 16, and rows waited 21.6 s ([failover](failover.md#relays-that-hear-but-arent-heard)). `TestThePoolStaysDrawnByStakeHoweverManyRelaysItHasTried`, `TestRelaysAreReplacedOnlyOnceABlockHasPassedMostOfThemOver`.
- **Rows that a block had passed over went only to idle relays,** which in a one-way cut were often mute, block after block. `TestASubmissionThatIsPassedOverReachesRelaysThatAreToo`.
- **A ban outlasted the 10 s after which a repaired validator counts,** so the chain stopped for 12 s with 71% of stake connected. A ban now lasts 7 s, not 30. The schedule `random-11` of `scripts/promises` shows it.
- **The forgers of results gave up halfway in one run of ten,** so the test that honest relays halt failed for want of an attack. A forger with no leaves never signed the seal, and one that collected the ratification halted before it told anyone. The attacker now collects those votes itself, and keeps them from its node: 40 runs of 40 forge a final block, against 36. `TestEveryHonestRelayHaltsWhenFortyPercentForges`.
- **A relay stopped if a run of its ref index was deleted while it ran,** when the merge that had read the whole run could not remove it. `TestEveryHarmToEveryKindOfFileIsRepaired` met it once its instructions changed.
- **A transfer could miss the last block of a backlog by 280 ms and wait a whole interval more,** since no cut was aimed at a block that follows a full one. `TestBatchesShownToOneRelayEachGetNoHonestProposerRefused` showed it once instructions were two bytes longer.
- **An honest proposer could fill a block with replays, and be refused for it.** When another relay's copy of some instructions was ordered, the batch that had them first kept its rank. `TestTenMembersThatFloodDelayOnlyThemselves` met it once cuts moved.
- **A returning relay could wait for ever for a batch that it held,** and so keep a stalled chain stalled. The batch had been dropped for a key that its ledger didn't know yet, and when it came again unasked, nothing woke the executor. Seed 133 of the whole simulator showed it.
- **A leaf crashed when it was promoted,** since it timed its first block with a histogram that only relays had. `TestBenchChangesTheTable`.
- **A power cut could make the ISO 20022 gateway read a message twice,** since it claimed one by moving it between two directories. The test that stops it at every write found that before it was released: see [iso20022](iso20022.md).
- **A relay whose own vote completed a quorum could save the certificate before the block's batches,** since the two syncs run side by side. After a crash it showed a ratified block that nobody held, and the chain stopped for good. Such a save now syncs the batches first. Seed 2471 of the whole simulator with changes showed it, once a table had a single relay; the check that it now makes fails 9 runs in 100 without the repair.
- **A damaged last vote passed for one that was never synced if the last mark was damaged too,** and the validator proposed twice. No crash tears both files, so that is now corruption. Seed 2498 showed it.
- **A relay that had lost its handovers raised a false alarm,** because it held a block from its signing record to the genesis's limits, which an upgrade had raised. Seeds 1134 and 1999 showed it.
- **A new archive on a slow machine fetched only one old block a second,** because each repair queued twice behind checkpoints. Repairs now have a lane of their own. Seed 909 showed it.
- **Sixteen of twenty relays that returned after ten minutes took 36 s,** since only the four that had stayed could serve the checkpoint. `BenchmarkAbsence` showed it once it had a crowd.
- **A postdated instruction could be refused twice,** since its refusal was forgotten before its stamp was too old. Seed 9 of the whole simulator, with `--forgetful`.
- **A counterparty that was named only by its account's number was taken for a stranger,** though the standing data said whose it was. Two of sixty ISO 20022 messages that were written blind showed it.
- **Two changes could have displaced each other for ever** with a long block interval, since a turn was 30 s and the wait for stragglers 20 heights ([governance](governance.md#waiting)). `TestAChangeThatIsNotReadyHoldsUpNoOther` counts the turn in heights.
- **The second checker drew the wrong committee once a validator had retired,** and called 7 sound receipts of 374 broken. It shuffled those without stake too. The schedule `succession` shows it.
- **Valid instructions were rejected as stamped too far ahead, in a chain's first moments.** The admission check went by the final block's time, which was still the genesis file's 1970. The audit of a bench showed it.
- **An issuer who waited for a coupon's ending was sent the first holder's receipt instead,** and then nothing, since a holder's leaf has the coupon's sender and ref. The tutorial passed, because its issuer is also its first holder. The run with 100,000 holders showed it. `TestABondsLife`.
- **A stream that waited for a payout's ending was sent the first holder's leaf,** which has the payout's sender and ref. Found by reading. `TestAPayoutsStreamGetsNoHoldersLeaf`.
- **An archive could not repair a block whose outcomes were over 8 MB,** which a cycle of matched trades with long refs can write. Found by reading. `TestARecordOfAnySizeTravelsInPartsThatAreCheckedAlone`.
- **A leaf that became a relay at a closing height could stall the chain there.** It still had the closing block from when it was a leaf, so it ignored the copies that brought the certificate. `TestALeafThatBecomesARelayAtAClosingHeightRatifiesIt`.
- **A proof of finality could become invalid later,** in 3 seeds of 300: its attested child was dated after the next handover, and then replaced. A table's term now bounds only the final block's time. `TestLiarsAndChangesOfTheTableBreakNoPromise` verifies every proof again at the end.
- **A stalled leaf never got the block that it asked for,** since its Syncs used up its allowance of answers, and the rest went on a block that it couldn't check yet. Requests now have an allowance of their own. Seed 1989 showed it.
- **A relay that missed the withdrawal of the change that promoted it never voted again.** The others took it for a leaf, and it ignored the closing blocks that would have told it. `TestARelayThatMissedAWithdrawalLearnsOfItUnasked`.
- **A returning relay with a slow clock never announced its nonce** while the chain was making up time, since each height was over before its own opening. `TestARelayWithASlowClockGetsItsNonceIn`.
- **A validator that slept while all the others replaced their keys and moved never came back,** though they kept calling it. It now asks its last unknown caller for an introduction. Seed 418 showed it.
- **Any member could learn which bonds another's account held.** An account that accepted nothing unsolicited still took more of what it held, so the outcome of a one-unit gift gave it away, and an issuer could find its holders for nothing. `TestARefusalDoesNotSayWhatAnAccountHolds`.
- **A validator could claim another's keys,** since a proof of possession can be copied and a network key had none. By taking the network key that a large validator had just replaced, it would have that node take itself for the claimant and stop voting. By taking a newcomer's, it could void the operators' amendment. The new keys now sign the rotation. `TestABadAmendmentGetsItsErrorAndChangesNothing`.
- **Replacing a key twice escaped a conviction,** in about twenty seconds, since the table kept only one former key. `TestReplacingAKeyAgainAndAgainIsNoEscapeEither`.
- **One wrong Ready vote spoilt its whole round,** since a collector that had expelled the liar didn't add up again. Four relays taking turns could have kept any change from starting, their own conviction too. `TestAWrongReadyVoteDoesNotSpoilItsRound`.
- **Any validator's lone Ready vote displaced the last round's certificate,** because it was newer. While blocks followed each other at once, no change could then start. `TestANewerSumOfTooFewReadyVotesDoesNotHoldUpAChange`.
- **Some dozens of leaves that kept asking for handovers could keep honest ones from a change,** by using up a relay's common allowance. Their owner could then start the change without those, and stop voting. `TestPeersThatKeepAskingForHandoversDoNotKeepALeafFromTheChange`.
- **One issuer could hold up all others' coupons for as long as it liked,** with their cash taken and their repaid bonds frozen. All payouts shared one sweep, and it could give its own bond millions of holders. Each issuer now has its own. `TestOneIssuersHoldersDoNotDelayAnothers`.
- **An issuer who was also one of several operators could repay its bond alone, at any price.** `TestARepaymentPaysAllOrNoneAndEndsTheBond`.
- **Members could make netting's work grow with the square of their trades,** since each position could overdraw its steps by one look through another's deliveries: 0.9 s for a cycle of 32,768. `TestAPositionDoesNotLookFurtherThanItsSteps`, `BenchmarkHub`.
- **A cosigner could be made to pay twice under one ref.** Once refs were forgotten, a sender could present a new stamp as a retry, and `cosign` kept no note of what it had signed. `TestACosignerIsNotTrickedIntoSigningARefTwice`.
- **The gateway could settle a TxId twice after its clock had been fast.** It said that a try which was rejected as postdated never could settle, and stamped the next one earlier, so that was forgotten first. `TestASecondTryIsRememberedForAsLongAsTheFirstCouldSettle`.
- **Nodes rejected a desk's good transfers, and blamed its clock, when the chain's time was behind.** A backlog in a block that kept a stalled chain's time filled the quota of postdated refs. `TestADeskIsNotRejectedBecauseTheChainsTimeIsBehind`.
- **A leaf that slept through its relays' new keys took up to 14 s to vote,** if a relay that had slept too answered it first. It asked for an introduction only once it called itself stalled. It now asks from its start until it sees the chain move, and the relays in turn. The schedule `sleepers` showed it. `TestALeafThatWakesWithAStaleRelayVotesInTime`.
- **One member could keep all others from their listings and statements at a node.** Pages were made one at a time in order of arrival, and one of a statement took 1.2 s for a member with four million accounts. Members now take turns, and that page takes 0.25 s at most. `TestAMembersManyCallsDoNotKeepAnothersWaiting`.
- **A relay that woke after its role had ended could keep a stalled chain stalled.** It still went by a change that was done or withdrawn, and ignored the outline of the sealed block that said so. `TestARelayThatMissedAWithdrawalLearnsOfItFromAnOutline`.
- **A false introduction held up a validator's votes for seconds,** since it was checked on the loop, and in a stall everyone asks validators that an attacker can be. `TestIntroductionsAreCheckedAwayFromTheVotesAndFewAtATime`.
- **A validator that had been caught once could sign twice unrecorded for ever after,** if it replaced its key and nobody convicted it that day. Relays kept only the first proof. `TestAProofByAReplacedKeyShieldsNobodyFromTheNext`.
- **A sleeper could count newcomers twice, and crash on the index of one that doesn't exist,** if a handover was added in the background while it made its roster. `TestARosterReadsNoHandoverBeyondItsOwnEpoch`.
- **False handovers were checked in the lane that checks batches,** which has one thread on two processors. Any peer could hold a late height's votes up for seconds more. Found by reading. `TestHandoversAreCheckedApartFromBatches`.
- **A returning relay with a fast clock never voted again,** if only a proposed table had it as a relay. It gave its nonce to the others after each block, and its next Sync, which had none, took it back. Seed 911 of the simulator with changes showed it. `TestARelayThatRepeatsItsSyncKeepsItsNonceWithTheOthers`.
- **No change could start while blocks came quicker than the wait for late Ready votes,** since each sum was then too old for the next proposer. Seed 1995 of the simulator with changes showed it. `TestAChangeStartsWhenBlocksAreQuickerThanTheWaitForLateVotes`.
- **A late quorum made every relay flood the fallback collectors,** one packet for each leaf's vote, which kept busy machines busy. With 30% away, 35 new relays fetching history set that off, and 14,175 rows were late on 2,000 validators ([changing-roles](changing-roles.md#on-2000-validators)). The schedule `succession-drop` shows it.
- **The slower a relay caught up, the more work it gave itself.** Consensus had time to walk back through the missing blocks, and the mempool then fetched and checked their signatures, beside catching up, which needs none. `TestARelayAsksForNoBatchWhileItCatchesUp`.
- **Many validators could slow every receipt to 17 s by replacing their keys at once.** Every validator checked 128 of them at the same moment, and relays checked each several times. A change now holds 16. `TestManyValidatorsRotateAtOnceInBoundedSteps`, `TestOperatorsAddValidatorsInBoundedSteps`, `TestACheckThatPassedIsNotMadeAgain`.
- **A relay that became a leaf in the middle of a height never repeated the votes that it had cast there,** since they went with its tallies. If they were lost and needed, the chain stalled for good. Seed 4824 of the simulator with changes showed it. `TestARelayThatBecomesALeafStillRepeatsItsVotes`.
- **A full block of open trades took up to five times as long to execute as one of plain transfers,** since blocks and shares counted only bytes. Dear instructions now have a surcharge. `TestAFloodOfWaitingTradesMakesShortBlocksAndDelaysNobody`.
- **Through an observer, every change of the table held receipts up for 4 s.** It could check the joint blocks by its own ledger, so it fetched the handover only afterwards, and its desks could verify nothing meanwhile. With a cut at that moment, rows waited 13 s. The schedule `churn-4` showed it. `TestAnObserverHasTheHandoverWhenItShowsTheFirstJointBlock`.
- **A new version could come in though only 75% of stake had ever run it at once.** A validator that was restarted during a stall signed Ready for the last seal, and its vote was added to those of others that had gone back to the old build since. It now signs only for seals after its nonce. `TestReadyVotesFromBeforeARollbackAreNotAddedToLaterOnes`.
- **Garbage raised its own allowance.** The collector's slack counted the memory to be scanned, and between collections the runtime includes garbage in that figure. It is now read just after a collection. No test keeps it away; [cost.md](cost.md#paying-for-accounts-and-epochs) has the measurement.
- **A validator that the table in force had as a relay said that it voted while it still fetched the ledger,** and signed nothing: for over a minute on a starved machine. The schedule `sleepers` showed it on 2,000 validators. `TestChangesOfTheTableAmongTheFaultsBreakNoPromise`.
- **A leaf that had slept through changes could say for ever that no relay had answered,** though it followed the chain and voted. Answers from a later epoch don't count, and it stopped asking once its nonce was in a block. `TestALeafWhoseNonceGetsInFirstStillAsksForAnAnswer`.
- **A checkpoint whose epoch had impossible parameters crashed the ledger that restored it,** by a division by zero. An epoch's parameters are now validated wherever one is read. `FuzzRestore` found it, and keeps the input.
- **A command whose file of stamps was lost could settle an old instruction again,** if the ledger had forgotten the ref and no archive was in reach. So could a gateway whose state was lost. Silence was taken to mean that the ref was new. `TestADeskThatHasLostItsStampsSendsOnlyWhatIsShownToBeNew`, `TestAGatewayThatHasLostItsStateSendsOnlyWhatIsShownToBeNew`.
- **Faulty stake could sign Ready, start a change at once and fall silent,** and desks then waited 31 s for new relays to fetch the ledger. Relays now refuse so early a start. The attack `false-ready`, in `TestEveryAttackKeepsThePromisedWait`.
- **Old receipts were out of reach once the only archive that had them retired,** since it closed its ledger and lost its links. Seed 828 of the whole simulator showed it. `TestAnArchiveGetsTheHistoryThatOnlyARetiredOneHas`, `TestAnOldReceiptCanBeHadAfterTheOnlyArchiveHasRetired`.
- **A newcomer whose change was withdrawn went on serving desks** from a ledger that stood still. `TestChangesOfTheTableAmongTheFaultsBreakNoPromise`.
- **A backlog fed itself with copies.** Every relay that a desk had sent a copy to batched it again, if the first batch was still unchecked there or three blocks had left it out. On starved machines, up to three-quarters of the instructions in batches were copies. `TestCopiesOfABacklogAreRarelyBatchedAgainByBusyRelays`.
- **A busy relay executed most blocks three times:** the first candidate, then the second as soon as its iteration opened, and the first again when it won. `TestALedgerNodeDoesNotUndoACandidateToExecuteALaterOne`.
- **A relay that had been cut off fetched what it had missed one round trip at a time,** 4 s for 31 blocks. An attacker who let it back just as it cut off others kept desks waiting over 10 s. `TestARelayThatWasCutOffFetchesTheBlocksThatItMissedTogether`.
- **A returning relay spent more time on desks' signatures than on catching up,** though those batches were final before it could vote. On a starved machine it never caught up. `TestOnlyWhatIsNotFinalIsCheckedAfterCatchingUp`.
- **The count of outcomes in the metrics left out closing blocks,** where trades that had been waiting also settle. `TestTradesThatSettleInAClosingBlockAreCounted`.
- **After a power cut, the slowest relays fetched the backlog eight times over.** Requests were slowed only once copies had been read, and those relays were too busy to read. `TestARelayThatIsSlowToReadAsksForFewCopiesOfABacklog`.
- **Faulty relays could bury a desk's instruction among their replays for 12 s.** The rule that keeps a backlog from being batched again compared the member's line with what a block gave other members, and a block full of replays gave them next to nothing. `TestAnInstructionBuriedInReplaysIsBatchedAgain`.
- **New instructions shared a batch with those that a relay batched again,** which count as its replays. In a flood they then missed six blocks. `TestTenMembersThatFloodDelayOnlyThemselves`.
- **A flooder could have its batches checked before everyone else's,** by submitting one instruction of each to every relay. On busy relays others then waited 11 s instead of 4. `TestAFloodIsNotCheckedFirstForBeingSubmittedToo`.
- **A reported final height fell from 141 to 75.** The validator had restarted on a disk from when it was a relay. As a leaf it was soon sure of the chain, while its API still read the old ledger, and so could have given old positions too. The simulator watches the engine and not the API, so only a run on 2,000 validators found it. `TestALedgerNodeIsUnsureOfAHeightThatAnEarlierOneMayHavePassed`.
- **A repayment took every bond though the key that approved it had been revoked.** Revoking cancelled only the payouts that the member had sent. The same key's amendments and requests to cancel also stayed in force. `TestRevokingAKeyCancelsThePayoutsThatItSigned`, `TestRevokingAKeyRetractsTheAmendmentsThatItApproved`, `TestRevokingAKeyWithdrawsItsRequestToCancel`.
- **A dismissed issuer's distant payouts blocked its bond for ever,** since their authority was not looked at again until they were due. `TestAFormerIssuersPayoutsLeaveTheBondToTheNext`, `TestARepaymentEndsWhenItsApproverIsNoLongerAnOperator`.
- **One faulty relay could crash a relay that was filling a gap, or poison an archive for good.** Each part of a record was checked against the root of the outcomes, which fixes neither the number of leaves nor how they are stored. 46 of 70 blocks lost their receipts, and the scrub saw nothing. A block's results now [cover its record](record-digest.md). `TestOnlyOneRecordPassesForABlocks`, `TestTheScrubFindsAFalseRecordWhoseChecksumIsRight`.
- **A record of just over 1 MiB got every honest peer banned.** Its last part had fewer bytes than the block had leaves, which the decoder took for a lie. `TestARecordJustOverOneAnswerGetsNobodyBanned`, `TestARecordOfAnySizeTravelsInPartsThatAreCheckedAlone`.
- **A retired table could sign a statement of any later date, or put its own key in a founder's authorisation.** Only a block's header was held to the table's term, and not the height and time in the statement's leaf. And a key receipt was believed even for a key in the genesis file, or from after the instruction. `TestSharedChanges`, which the TypeScript verifier runs too.
- **A genesis file, a file of handovers or a draft could show a person one value and the program another,** through a name that was repeated, in capitals or unknown. The TypeScript verifier also took amendments that were cut short or had bytes left over. `TestSharedEdits`, `TestSharedChanges`, `TestADraftThatSaysTwoThingsIsRefused`.
- **A stall backdated settlement, and paid a coupon to the wrong holder.** The first blocks after it kept the time from before it, and a faulty proposer could do the same at will. See [backdating](backdating.md). `TestAStallDoesNotBackdateWhatIsSentDuringIt`, `TestNoValidatorRatifiesANewBlockOfADayThatHasEnded`.
- **A hold that was answered "send it again" was then refused as a repeat, and the trade settled.** Its id was noted when it was taken, and never taken back. `TestAHoldThatWasRejectedCanBeSentAgain`.
- **A partly settled trade could end as rejected,** because the status went by the outcome alone, and a suspension both keeps a trade out and ends an open one. `TestATradeThatWasOpenEndsAsCancelledAndKeepsItsTxId`.
- **A rejection by the ledger used up its `TxId`,** though the documents said that it stays free. The corrected message now gets a ref of the gateway's own. `TestATxIdThatTheLedgerRejectedIsFreeForTheCorrectedMessage`.
- **Trades for different clients matched each other.** The common reference and the clients were only information. They are now optional matching terms. `TestAnOptionalTermKeepsTwoSidesApartOnlyIfBothGiveIt`, `TestACorrectedTradeSettlesUnderItsTxIdAndOnlyForItsOwnClient`.
- **One issuer could use up the network's million assets for good,** since none is ever removed and the only limit was the network's. `TestOneIssuerCannotUseUpTheNetworksAssets`.
- **One unit of a bond, passed through many empty accounts, delayed its coupon and took memory outside any quota.** Each account kept a saved quantity of zero. `TestAUnitThatPassesThroughManyAccountsLeavesNothingBehind`, `TestUnitsThatRunAheadOfTheSweepLeaveNothingBehind`.
- **One relay's word that a ref was new got a payment made twice.** So could its word that a payment that was too old "never was" carried out, if the desk had named only that relay; and a liar could choose the reason of a true rejection. Each now takes the desk's own node, or a third of stake. `TestOneRelayCannotPassOffASettledRefAsNew`, `TestOneRelayCannotSayThatASettledPaymentNeverWas`, `TestALiarCannotChooseTheReasonOfATrueRejection`.
- **One relay could show a settled ref as a verified `expired`,** with the true receipt of an earlier copy. `TestACopyThatExpiredIsNotTheEndingOfItsRef`.
- **`status` printed `unknown`, and succeeded, for a settled payment that the nodes had forgotten.** `TestAForgottenRefIsNeverCalledUnknown`.
- **One member could freeze a relay's API for 41 s with many instructions under one ref,** since each leaf was compared with every watch of its ref, under one mutex. Withdrawing a watch walked the same list. Watches are now filed by their terms and expiry, so a leaf meets only those that it answers. `TestManyInstructionsUnderOneRefCostOneComparisonEach`, `TestWatchesThatMayNotReadATradeAreNotComparedWithEachOfItsSteps`. Meanwhile the node said that it was healthy. `TestANodeThatCannotDeliverReceiptsDoesNotClaimHealth`.
- **After a restart, a relay deleted refs that its older checkpoints needed.** It remembered only the checkpoints that it had loaded or saved since it started, so most of the eight on disk were no use to fall back on. It now reads what the oldest needs from that checkpoint. Found while writing the test for a planted fault that had survived. `TestEveryCheckpointThatIsKeptKeepsItsRefs`.
- **Any leaf could download the whole ledger,** and every block. Catch-up put a leaf's requests last, but answered them. It now serves only relays, those of a proposed table included. `TestALeafCannotFetchWhatARelayCan`, `TestALeafIsServedNothingUntilItIsToBeARelay`.
- **The gateway kept 300 bytes of memory for every ended trade, for 92 days.** They are now in an index on disk. `TestWhatHasEndedTakesNoMemoryAndIsStillKnown`.
- **A member could hold up every submission with retries under a replaced key.** Each made the admission check read an old block, in the turn that all submissions wait for, and behind as many other reads as the member cared to make. The turn now covers only the signatures, and members take turns to read old blocks. Found by reading. `TestAMembersReadsOfOldBlocksHoldUpNobodyElse`.
- **The second checker crashed, and gave no verdict, on a receipt whose row had no answer.** `make test-promises`.
- **One silent relay stalled `History`, and so the gateway.** Each call began at the same relay, and silence looked like a stalled chain. It held up a statement for 30 s too. `TestASilentRelayDoesNotStallTheHistory`, `TestASilentRelayHoldsUpNoOtherThatHasTheStatement`.
- **One relay could leave an outcome out of a history, or make up positions, open trades or the state of governance.** `TestNoChangeOfOneFieldByOneRelayChangesAnAnswer`.
- **A slow or paused peer had its links given up and dialled again, over and over.** The timeout that made a healed partition heal at once also ended any connection whose peer had not read for 2 s. The kernel now caps its wait between retransmissions instead, and dials in vain take turns. `TestAPeerThatStopsReadingKeepsItsLinkAndLosesNothing`, `TestDialsInVainAreBoundedHoweverManyPeersAreAway`.
- **A leaf could give up the only uplink that carried its votes, and take up to nine seconds to find it again.** With one uplink each and a bare quorum, 4 seeds of 20 kept a transfer waiting for over 10 s. A leaf that is stuck now first takes back the uplink that it has just given up, and 2 seeds of 60 still do. `TestLeavesWithOneUplinkStayWithTheOnlyGoodRelay`.
- **With short blocks, a lone instruction never left a pool of sixteen relays that all censored it.** Too few of them were stuck at once for any to be replaced. `TestWitnessesJoinThePoolWhenItFails`.
- **A relay that took longer to save a checkpoint than the chain took to reach the next did no other upkeep.** Its ref index was never compacted, and an archive called old instructions too old for good. The indexes now get turns between checkpoints. `TestForgettingRefsAmongTheFaultsBreaksNoPromise`.
- **A ledger node looked for a rare batch among the block's committee, which no longer sees the contents.** A proposer that gave the batch to three honest relays stopped the chain for 40 s in the simulator. The search now goes to the signers of Check, and that certificate is verified for ratified blocks too. `TestABatchThatFewHoldIsSoughtAmongThoseWhoCheckedIt`, and `rare-batch` in `TestEveryAttackOnEqualStakesKeepsThePromisedWait`.
- **The simulator's judge knew only the blocks that some ledger had looked at.** Once votes stopped waiting for ledgers it missed forks, and hundreds of seeds without the Lock or Seal rule broke no promise. It now learns of every validated block. `TestEachSigningRuleIsMissedWhenLeftOut`.
- **A day's ISO statement ran on into the next day,** up to the first checkpoint, and a gateway that had been down wrote one statement for several days. `TestADaysStatementIsAsOfItsEnd`, `TestAGatewayThatWasDownForDaysStatesEachOfThem`.
- **A trade that was open before the gateway's first start could end as rejected,** which also freed its `TxId`. `TestATradeThatWasOpenBeforeTheFirstStartEndsAsCancelled`.
- **A relay that was slow itself fetched what it had missed more than twice,** since all its requests fell overdue together. One that lacked a few of a block's batches also fetched all that lay between them. `TestARelayWithASlowLinkFetchesLittleTwice`, `TestFetchesOnlyTheBatchesThatItLacks`.
- **The console said of an `expired` receipt that it would never settle,** and an account statement listed it as failed beside the movement of its next copy. `TestACopyThatExpiredIsNoFailureIfAnotherGotIn`, `make test-console`.
- **`governance` waited out its whole timeout when the nodes that it was given could never be credible.** `TestOneSmallNodeIsBelievedOnlyAsTheDesksOwn`.
- **In a stall, a relay's console showed the last roll call from before it,** since the validator passed one to its ledger node only with a final block. `TestALedgerNodesConsoleSaysWhoIsLeftInAStall`.
- **Fast clocks with under two-thirds of stake made the chain's time run ahead,** one interval at each quick block. See [clocks](clocks.md#what-we-had-wrong). `TestRightClocksWithAThirdOfStakeKeepTheChainsTimeFromRunningAhead`.
- **A validator that had once sent a garbled vote banned its only relay for ever.** The relay reminded it of that vote after every Sync, and got no newer one. `TestARelayIsBannedOnlyOnceForAFalseReminder`.
- **A stuck leaf that drew a dead relay as its spare waited 3 s for the next.** With one uplink each, a transfer waited over 10 s in 3 seeds of 30, and now in none of 60. `TestLeavesWithOneUplinkStayWithTheOnlyGoodRelay`.
- **In a stall, anchors kept a copy of a leaf's vote from every relay that it had ever used.** Consensus memory grew 16% in three minutes with 400 validators, and now grows 4%. `TestMemoryStaysFlatWhileLeavesRove`.
- **Two builds with 37% of stake each could stop the chain for good,** by certifying two closing blocks. See [a bad upgrade](bad-upgrade.md). `TestTwoHalvesOfTheLedgerNodesWithTwoBuildsStallUntilOneGoesBack`.
- **A ledger node executed an outline as an empty block, and raised a false alarm.** Its validator had stopped keeping contents, and still told it of each block that it ratified. Seed 2311450 with `--changes` found it. `TestALedgerNodeNeverExecutesAnOutline`.
- **A directory could seem to be in use just after its lock was closed,** if the same process was starting a child at that moment. `TestClosingALockReleasesItThoughItsFileHasACopy`.
- **A ledger node that was slow to save checkpoints offered none,** so a newcomer without the opening positions could never start. Only the newest final block could vouch for one, and by the time that each was on disk it vouched for the next. Seed 2314945 with `--changes` found it. `TestACheckpointIsOfferedUntilALaterOneIsOnTheDisk`.
- **An observer could miss the block that suspended its member or replaced its key,** and so never give that block's receipts. For a moment a relay showed the member's new state with the old final height, and ended the stream there. We first took the failure for a race in the test. `TestAMemberIsNeverAheadOfTheFinalBlock`.
- **A retry could be rejected although its transfer had just settled,** if the same block replaced its signer's key. The repair above had covered `Member` alone. Keys, BICs, governance and the admission check could still show a block a moment before its refs did. The replica's view now holds all of them. `TestAMemberIsNeverAheadOfTheFinalBlock`.
- **`GetGovernance` answered from a disk that might be old,** on a node that had restarted during a stall, and so could give a lower final height than before. We found it by reading. `TestANodeThatHasNotSeenTheChainMoveDoesNotSayWhoGoverns`.
- **An observer that was cut off when its member was suspended went on showing that member as active.** [It now answers no desk](observers.md#when-the-permit-has-ended) while relays refuse its permit. `TestAnObserverThatMissedTheEndOfItsPermitAnswersNoDesk`.
- **A batch that came between 0.65 and 0.6 s before a height opened counted against its proposer, but was too young to be offered to it.** So a faulty relay with a member's key could have the relays of the proposer's region refuse any first candidate. We found it by reading. `TestACanvassTurnsUpAllThatIsHeldAgainstItsProposer`.
- **Each canvass made a relay go through every replay that it held.** With a pool full of them that took 7.5 ms on one machine, so 60 faulty relays could take all of its loop's time. We found it by reading. `TestACanvassGoesThroughReplaysOnlyOnceForEachBlock`.
- **A full relay left an honest leaf unread.** A leaf behind a one-way cut never hears that a relay is full, and keeps greeting it. It had only a stranger's quota there, and had used that up after 35 s. The simulator found it in `blackout`. `TestAFullRelayKeepsReadingALeafThatCannotHearItsAnswer`.
- **A relay without stake went on taking desks' instructions for 8 s after its peers had hung up on it,** and a simulated transfer waited 10.2 s. It leaves when the new table has ratified a block, but overlooked that if the closing block's certificate came first. `TestARetiredRelayLeavesThoughItSkipsAHeight`.
- **A Request certificate excused the next wave's tickets from the rule against censorship,** though an attacker can get one without any wave having failed. Only a wave that ran out on the relay's own clock does that now. We found it by reading. `TestATicketIsExcusedOnlyByAWaveThatRanOutHere`.
- **The winner of a ticket didn't repeat its own validated block,** if another collector had made that first. It looked for the proposer in the block's parent. The story `emergency-mode` shows it.
- **A censor could keep a transfer out of every block that it made,** for 35 s in the simulator. A faulty forwarder passed on a copy that was buried in replays, and relays then took the honest batch for replays too. [An attack](attacks.md#attacks-on-fetching-shares-and-requests) found it. `TestACopyThatCameFirstExcusesNoStuffedBlock`.
- **One faulty relay could use up every relay's ration of repeated requests,** and honest candidates then took over 2 s to check. A simulated transfer waited 11.4 s. `TestListingWhatNobodyHasDoesNotSlowAFetchFromFaultyHubs`.
- **A ledger node on one shared core never said that it was short of cores,** though desks waited for 27 s. It had one thread, so no more than one could wait, and it got too little of the core to seem busy. Waiting now counts as wanting the core. `TestAProcessWithOneThreadCanBeShortOfCores`.
