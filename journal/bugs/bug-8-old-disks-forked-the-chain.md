# Bug 8: old disks forked the chain, with no alarm

Two limits are left: [snapshots of whole machines](../limit-snapshots-of-a-machine.md), and [what retired keys hide](../limit-retired-keys.md).

**Found by.** The outside check of the promises.

**How it showed.** 32.5% of stake was cut off. Then 36% was put back from older copies of its disks, and reached only that group. There were two final chains, 2,766 receipts were void, and every node said `healthy`.
After a first fix, copies were noticed. But with snapshots only 3 nodes of 30 raised the alarm, and the rest went on giving receipts.

**Cause.** On a stalled chain a validator trusts its signing record, and an old one looked as sound as the record itself. Only a ledger node of the shorter chain ever held both sides of a conflict, and it told nobody but its own validator.

**Fix.** There are three parts.

*An old record counts as lost.* The log holds its file's identity. A file's name counts its records, and a note outside `data/` names the log in use: [storage.md](../../docs/storage.md) has the details.
We did not use times of change: a change of owner, a relabelling by a container or a write lost in a power cut would each have made a record look old.
A vote of the validator's own that the record lacks, from a peer or its ledger node, now stops it even after it has begun to sign.

*A fork has [a proof](../../docs/specification/protocol.md#a-fork),* which every validator, ledger node and observer checks, halts for and passes on. With snapshots of 36%, on real processes, all 30 validators had halted within 0.1 s of the first.
It is found when only leaves are left of one chain, and when either chain or both have handed over. A validator no longer takes even its own ledger node's word for it.
A true proof would halt the chain that is kept for ever, so operators can declare a fork resolved.

*Retired keys.* The first fixes took no seal of a retired table for a fork, so any handover hid one. Now a seal counts while its signers who still have their keys hold a third of stake.
A ledger node takes a block without such a seal only from a third of stake, or else turns to a checkpoint.

An observer can't do that, since few relays may serve observers, and it takes no checkpoint. So it takes a retired table's block only as [an ancestor of the latest handover's](../../docs/observers.md#retired-keys), and when it is behind it first asks every relay for handovers.
It also shows relays the proof of a fork, since observers may be all that is left of one chain.

The first fixes missed four things. One vote forged with a retired key made a sound record count as lost, so a retired table could keep a stalled chain from resuming after a power cut.
A ledger node kept an alarm that its validator had withdrawn. A backup made of hard links passed for the record after one restart. And a peer could have any number of costly proofs checked, by naming an unknown table in each.
The fix for the first of these went too far: any handover hid a true vote that a record lacked. Now only a vote with a key that has been replaced is ignored.

**Cost.** A validator that is moved to another disk, or whose file system doesn't keep inode numbers, votes again only once the chain has moved. If a third or more come back on copies, the chain [stalls until operators override](../limit-lost-records.md).
After a fork nothing is confirmed until operators have chosen a chain. Each sync of the record also renames a file, and each rewriting writes the note.
A validator that skips blocks sends one more small message to each relay that it talks to. A ledger node that has slept while half of the keys were replaced fetches each proof from many relays, and may wait 8 s.
An observer that is behind a handover fetches the proofs of the blocks up to it twice more, and shows no progress until it has had them once. If any relay is silent, it waits 5 s for it: at each start, every five minutes while it catches up, and after a stall that long.

Formats: the log's first record is 48 bytes longer. There are the messages Landmark and Forked, in consensus and on the link, `fork` in the feed's requests and answers and in introductions, an epoch's id in their questions, and `history.forks_resolved_to`.

One case of `TestRetiredKeysCannotLeadAnObserverOffTheChain` failed in 21 of 48 runs on busy cores. Its forgery is signed with three keys of four that are still in use, which is a true fork, and the test passed only if it looked before the observer had halted. It now allows that halt, with a proof that verifies, and still demands the true blocks.

**Test.** `TestAnOldLogIsNoticedThoughItIsTheSameFile`, `TestACurrentLogIsNotTakenForAnOldOne`, `TestACopyOfTheLogKeepsItsVotesButNothingThatVouchesForThem`, `TestASigningRecordThatIsPutBackFromABackupCountsAsLost`, `TestAValidatorThatIsShownALaterVoteOfItsOwnStopsRelyingOnItsRecord`, `TestAVoteOfARetiredKeyDoesNotMakeASigningRecordCountAsLost`.

`TestEveryNodeOfBothChainsHaltsOnceTheNetworkIsWhole`, `TestAForkHaltsEveryNodeThoughTheChainsHaveHandedOver`, `TestAForkIsFoundWhenOnlyLeavesAreLeftOfTheFirstChain`, `TestValidatorsThatWereAwayAreShownTheForkByOthersThatHaveRestarted`, `TestOneValidatorsProofOfAForkHaltsEveryValidatorAndObserver`, `TestOnlySealsOfTwoChainsProveAFork`, `TestAProofOfAForkThatLacksAQuorumHaltsNobodyElse`, `TestAPeerGetsOneTryAtProvingAForkWhateverTableItNames`, `TestTheProofOfAForkThatOperatorsHaveResolvedHaltsNobodyAgain`.

`TestAValidatorWithdrawsAnAlarmThatRetiredKeysHaveCaused`, `TestALedgerNodeThatRetiredKeysHaveHaltedIsStartedAgain`, `TestRetiredKeysCannotLeadALaggingNodeOffTheChain`, `TestAValidatorFollowsNoBlockThatRetiredKeysCouldHaveSealed`, `TestTheKeysOfARetiredTableCannotHaltAValidator`. `TestAVoteInARetiredTableWithAKeyThatIsStillItsOwnShowsARecordToBeOld`, `TestARelayGetsOneReminderOfARetiredTable`.

`TestRetiredKeysCannotLeadAnObserverOffTheChain`, `TestAnObserverThatHasBeenAwaySurveysTheRelaysAgain`, `TestAnObserverThatIsShownTwoSuccessionsOfTablesBelievesNeither`, `TestAHandoverAtAForgedHeightHidesNoLaterOneFromAnObserver`, `TestARivalHandoverThatLacksAQuorumHaltsNoObserver`, `TestAnObserversProofOfAForkHaltsEveryValidator`, `TestAFalseProofOfAForkIsRefusedAndUsesUpOnlyItsMembersTry`.
