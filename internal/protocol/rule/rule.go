// Package rule names each rule that a protocol version from 5 on has brought in. Code asks whether a rule holds, and
// never compares a version with a number. A released version's results may not change, so a new rule goes in the newest.
package rule

// A Rule is the first protocol version in which it holds.
type Rule uint32

// HoldsIn reports whether a version has the rule.
func (r Rule) HoldsIn(version uint32) bool { return version >= uint32(r) }

// Version 5: votes.

// WholeTableValidatesAfterEmergency makes all stake the committee of a block that follows an emergency block.
const WholeTableValidatesAfterEmergency Rule = 5

// DigestsAreGathered has a few relays pass the digests of nonces on, in a message of their own. Before, each went to every relay.
const DigestsAreGathered Rule = 5

// OffendersAreShed keeps a faulty peer out for longer than 7 s. Before, it may be repaired with a build that never says that it has started.
const OffendersAreShed Rule = 5

// EveryWaveHasTickets has at least eight relays win a ticket, on average. Before, a low parallel_iterations left waves with no proposer.
const EveryWaveHasTickets Rule = 5

// Version 5: signatures, refs and rights.

// AliasesHaveNoInitials lets no pattern of accounts fit an alias by its first letters. Before, A* fitted them all.
const AliasesHaveNoInitials Rule = 5

// NewKeysKeepWhatAwaitsApproval lets a member's own key answer for what an earlier version has signed, unless that was revoked.
// Before, such an instruction was not permitted once it had its approvals.
const NewKeysKeepWhatAwaitsApproval Rule = 5

// StrangersHaveNoStake judges a request about others' instruction as if that were not there. Before, a stranger's user could measure a
// change of supply that awaited its turn against its own limit.
const StrangersHaveNoStake Rule = 5

// ReceiversFreezeComesLast tells a FOP or a PAY that another member's account is frozen only if it would otherwise move something there.
// Before, a member that held nothing could tell which of another's accounts were frozen.
const ReceiversFreezeComesLast Rule = 5

// AVoidCoversJointSignatures has a Void speak for what its member signs together with another sender of the same ref. Before, such a
// trade could settle after the Void, and only the whole history showed whether one had before.
const AVoidCoversJointSignatures Rule = 5

// AnOperationIsDoneOnce refuses the operators' second instruction with the same ref and terms. Before, it was new if another sent it.
const AnOperationIsDoneOnce Rule = 5

// Version 5: settlement.

// CloseOutIsAReview ends a defaulter's trades at the close-out's own place in the chain, before the settlement clock goes on, and
// with them those that await approval. Before, they were only marked, and could raise claims until they got their endings.
const CloseOutIsAReview Rule = 5

// HeldLocksMayEnd has a transfer await its turn behind the end of a lock that a revocation or a close-out has held. Before, it
// was refused for lack of the bonds that this would bring.
const HeldLocksMayEnd Rule = 5

// OnlyAHoldOvertakes refuses any other request that finds no room to await its turn. Before, each was carried out at once, and
// releases could have a run begin again for ever.
const OnlyAHoldOvertakes Rule = 5

// NoReleaseLiftsALaterHold cancels a release that a hold, a revocation or a failed link has overtaken. Before, it lifted their
// hold when it arrived, or when its turn or its approval came.
const NoReleaseLiftsALaterHold Rule = 5

// RevocationsFinishTheirPass lets the pass through a member's trades go on when it revokes another key, and then go round once more.
// Before, each revocation began it afresh, and so could put off the newer trades' outcomes for ever.
const RevocationsFinishTheirPass Rule = 5

// LinksCoverInnerLegs has a linked trade need cover for a leg that stays within one position, as it does alone. Before, that netted to nothing.
const LinksCoverInnerLegs Rule = 5

// CutOffsPrecedeTheDayChange refuses a cut-off that is not within its date in the genesis file's zone too. Before, only another zone's was.
const CutOffsPrecedeTheDayChange Rule = 5

// AModifiedTradeStillFails keeps the step that a cut-off gave a trade in listings and books. Before, a MODIFY made it "awaiting date"
// with no outcome, so that a statement's reason depended on which day's books it started from.
const AModifiedTradeStillFails Rule = 5

// FreezeCoversPledges keeps a taker from what a frozen account has pledged.
const FreezeCoversPledges Rule = 5

// OnlyARepaymentThaws wakes a frozen bond's trades when a repayment ends. Before, a coupon did too, which its issuer can send at will.
const OnlyARepaymentThaws Rule = 5

// SweepsCountLinkedTrades spaces the netting of old short trades by all that a linked group has. Before, a group counted as one.
const SweepsCountLinkedTrades Rule = 5

// EarlyTurnsGoInOrder lets a waiting transfer go on whatever those behind it need. Before, they could hold it until the night's end.
const EarlyTurnsGoInOrder Rule = 5

// AWindowHasRoomToWait lets as many instructions await their turn as relays may have on the way. Before, a backlog that began
// without notice could find a block with more than there was room for.
const AWindowHasRoomToWait Rule = 5

// TransfersGoFirst has the settlement clock put off a night for a backlog of transfers. Before, the first closing block after a
// stall had the largest budget of all.
const TransfersGoFirst Rule = 5

// PaceAllowsForVotes lets the clock's budget grow though the votes are slow. Before, an outage kept it at its least.
const PaceAllowsForVotes Rule = 5

// CheckpointsShareTheAgenda keeps the clock's events in pieces that later checkpoints list again. Before, each wrote all of them.
const CheckpointsShareTheAgenda Rule = 5

// Version 5: locks and the register.

// LocksTakeAllAccounts has a lock's buyer and its agent sign for all their accounts, since neither acts for any one of them.
const LocksTakeAllAccounts Rule = 5

// InterestMovesNoBonds leaves the holding out of the progress of an INTEREST that is paid into another account.
const InterestMovesNoBonds Rule = 5

// Version 5: governance and restarts.

// SetRelaysAwaitsNewRelays keeps a list of approved relays from taking effect until its new relays have the ledger. Before, it
// waited for them only as long as for stragglers.
const SetRelaysAwaitsNewRelays Rule = 5

// LargestStakesGetKeysFirst orders the new keys that wait by their validators' stakes. Before, they went in order of arrival.
const LargestStakesGetKeysFirst Rule = 5

// RestartsOverruleStakes withdraws a waiting amendment that sets a stake which a restart sets. Before, it was made afterwards.
const RestartsOverruleStakes Rule = 5

// ALossEndsOldDrafts refuses a list of operators or an upgrade that was made before a restart that may have lost receipts. Before, anyone
// could hand in again one that the lost chain had made and then undone.
const ALossEndsOldDrafts Rule = 5

// ALossHoldsBackDueTimes puts off trades, payouts and notices after a restart that may have lost receipts. Before, the first block settled
// what had been held or cancelled on the lost chain.
const ALossHoldsBackDueTimes Rule = 5

// LedgersNameBarredOperators has a ledger node tell its validator which operators may sign no restart. It goes by the versions
// that their two builds support, and not by the chain's.
const LedgersNameBarredOperators Rule = 5

// TwinsShareTheWork has a ledger node on a machine of its own keep a pulse, and as a standby execute what its twin does, and pass desks
// on to that. It too goes by the builds.
const TwinsShareTheWork Rule = 5
