package ledgernode

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Status is what a ledger node knows about itself and its validator.
type Status struct {
	Condition condition.Condition
	// Relay is false for an observer, and for an archive that only keeps its history.
	Relay, Observer bool
	// Unsure means that the node may know less than it reported before it started: see isSure.
	Unsure bool
	// HeightStands means that Final is at least any that was reported before. It may be set though the node stands by or has halted.
	HeightStands bool
	// IsReadyStandby means that it stands by, keeps up with a chain that moves, and on an archive has the history.
	IsReadyStandby bool
	// Fetched means that the node has every final block that its validator knows of.
	Fetched bool
	// MayBeRestored means that the node must serve no desk, whatever its condition: see mayBeRestored.
	MayBeRestored bool
	// ArchivedStake is the stake that is known to keep the whole history. LacksArchive means that it has long been too little.
	ArchivedStake uint64
	LacksArchive  bool
	// Final is the newest block on its disk.
	Final chain.FinalBlock
	// Alarm says why it has halted. Fork is the proof, if it has halted for a fork.
	Alarm string
	Fork  *chain.Fork
	// Validator is what the node's validator last said of itself. On an observer, package observer supplies it.
	Validator link.Standing
	// ValidatorSilent is set only by StatusAt.
	ValidatorSilent bool
	// Roster says who is who, and Electorate who votes now.
	Roster     *roster.Roster
	Electorate *chain.Network

	// These are for Reason and Health.
	drought                                   condition.Drought
	gap, unsigned, lacking                    store.Gap
	doubtsBucket, doubtsFiles, becomesArchive bool
	seated, lacksInherited, standsBy          bool
	unreached                                 unreached
}

// unreached counts the relays that answered the last roll call, but whose ledger nodes are out of reach.
type unreached struct {
	count   int
	largest stake.Index
}

// currency is how a ledger node knows whether it is up to date, and so may answer desks.
type currency struct {
	standing link.Standing
	// heard is set once the validator has sent its first Standing. floor is the final height in that Standing.
	heard bool
	floor uint64
	// caughtUp is set once the ledger has reached the validator's final height, until it falls behind again.
	caughtUp bool
	// meshed is set once the node has caught up for the first time. From then on it keeps links to all the relays.
	meshed bool
	// hasFetched is set once the ledger has first reached the validator's final height, whether or not that votes.
	hasFetched bool
}

func (n *Node) takeStanding(now time.Time, standing link.Standing) {
	before := n.standing
	n.standing = standing
	if !n.heard {
		n.heard, n.floor = true, standing.Final
	}
	if standing.Electorate != before.Electorate {
		n.followElectorate(now)
	}
}

// Status returns the status as of the last call or job. It is safe for concurrent use.
func (n *Node) Status() Status { return *n.status.Load() }

func (n *Node) publish() {
	status := n.assess()
	if n.caughtUp && !n.meshed {
		n.meshed = true
		n.keepLinks()
	}
	if !n.hasFetched && n.heard && n.final.Height >= n.standing.Final {
		n.hasFetched = true
		n.pool.BeginWarming(n.now)
	}
	if last := n.status.Load(); last == nil || *last != status {
		n.status.Store(new(status))
	}
}

// isSure reports whether the final height is at least any that an earlier ledger node of this validator has reported.
//
// A ledger node can't tell an old disk from a current one, and its peers may have old disks too. So it relies on its
// validator, in two steps. Any height that was reported before the validator started is at least two below the block
// that holds the validator's nonce. Any height that an earlier ledger node has reported since then is no higher than
// floor, because no ledger node reports a height that its validator doesn't know to be final.
func (n *Node) isSure() bool {
	final, validator := n.final.Height, &n.standing
	return validator.NonceAt > 0 && final+2 >= validator.NonceAt && final >= n.floor && final <= validator.Final
}

// mayBeRestored reports whether the validator has no signing record to go by, and has not seen the chain move. Its ledger may
// then be a backup of a chain that a restart has given up, and the peers that it has reached may be as old. So it serves no desk.
func (n *Node) mayBeRestored() bool {
	return n.relay && !n.standing.Voting && n.standing.NonceAt == 0
}

func (n *Node) assess() Status {
	// A validator that is joining the table serves no desk before the handover. If the change that adds it is
	// withdrawn, nobody tells it so, and its ledger goes stale.
	seated := n.config.Observer || int(n.self) < len(n.roster.Latest.Validators)
	usable := n.heard && !n.standsBy() && seated && !n.isBehind() && !n.replica.IsBlank()
	fetched := usable && n.final.Height >= n.standing.Final
	n.caughtUp = usable && (n.caughtUp || fetched && n.standing.Condition != condition.CatchingUp)
	status := Status{
		Condition: n.standing.Condition, Relay: n.relay, Observer: n.config.Observer, standsBy: n.standsBy(), Unsure: !n.isSure() || n.standsBy() || n.halted(), Fetched: fetched && n.standing.Connected && !n.mayBeRestored(),
		Final: n.final, Alarm: n.alarm, Fork: n.fork, Validator: n.standing, Roster: n.roster, Electorate: n.electorate(), lacking: n.lackingInStall(), seated: seated,
		ArchivedStake: n.catchUp.ArchivedStake(), LacksArchive: n.catchUp.LacksArchive(), unreached: n.unreachedInStall(),
	}
	status.HeightStands, status.IsReadyStandby = n.isSure(), n.isReadyStandby()
	status.gap, status.unsigned = n.firstRepairs()
	status.MayBeRestored, status.drought = n.mayBeRestored(), n.drought
	status.becomesArchive, status.doubtsFiles = n.becomesArchive, n.catchUp.MayLackFiles()
	status.lacksInherited, status.doubtsBucket = n.replica.LacksInherited(), n.replica.DoubtsBucket()
	switch {
	case n.halted():
		status.Condition = condition.Halted
	case !n.relay && !n.config.Observer:
		status.Condition = condition.Retired
	case !n.caughtUp:
		status.Condition = condition.CatchingUp
	case n.mayLackHistory() && (status.Condition == condition.Healthy || status.Condition == condition.Emergency):
		status.Condition = condition.Repairing
	}
	return status
}

// firstRepairs returns the lowest heights of which an archive lacks the blocks, and the lowest that may lack signatures.
func (n *Node) firstRepairs() (gap, unsigned store.Gap) {
	if n.config.Store.Archive { // The gaps come first, since a repair marks a block as unsigned before it closes the gap.
		gap = n.store.FirstGap()
		unsigned = n.store.FirstUnsigned(n.final.Height)
	}
	return gap, unsigned
}

// mayLackHistory reports whether this is an archive that is not known to be whole.
func (n *Node) mayLackHistory() bool {
	if n.standsBy() { // It is never caught up, and has always yet to check the signatures of its newest blocks.
		return n.config.Store.Archive && (n.store.FirstGap() != store.Gap{} || n.catchUp.MayLackFiles())
	}
	return n.becomesArchive || n.config.Store.Archive && (!n.caughtUp || n.catchUp.MayLackHistory(n.final.Height))
}

// lackingInStall returns the ratified blocks that a relay's ledger has yet to execute while the chain stands still, or
// zero. They may be what the chain is waiting for.
func (n *Node) lackingInStall() store.Gap {
	if !n.relay || n.standing.Condition != condition.Stalled || n.executed >= n.tipHeight() {
		return store.Gap{}
	}
	return store.Gap{First: n.executed + 1, Last: n.tipHeight()}
}

// unreachedInStall returns zero unless the chain stands still.
func (n *Node) unreachedInStall() (u unreached) {
	if !n.relay || n.standing.Condition != condition.Stalled {
		return u
	}
	table := n.electorate().Table
	for _, relay := range n.roster.Relays {
		if n.rollCall.Present.Has(relay) && n.unlinked[relay] {
			if u.count++; u.count == 1 || table.Of(relay) > table.Of(u.largest) {
				u.largest = relay
			}
		}
	}
	return u
}

// standingLife is how long a ledger node relies on its validator's last word. That speaks every second.
const standingLife = 4 * time.Second

// StatusAt is Status, unless the validator has by then been silent for too long. The chain may have gone on, or stalled,
// and the node can't tell. It takes the time, since a node that was frozen may be asked before its next Tick. It is
// safe for concurrent use.
func (n *Node) StatusAt(now time.Time) Status {
	s, toldAt := n.Status(), n.toldAt.Load()
	if toldAt != nil && now.Sub(*toldAt) > standingLife && s.Relay && !s.standsBy && s.Condition != condition.Halted {
		s.ValidatorSilent, s.Condition, s.Unsure, s.Fetched, s.lacking = true, condition.CatchingUp, true, false, store.Gap{}
		s.Validator.Voting, s.Validator.Present, s.Validator.Reason = false, 0, "its validator has fallen silent, so this ledger node can't tell how far the chain is"
	}
	return s
}

// Health returns the condition that desks and operators are shown, and why all is not well.
func (s Status) Health(now time.Time) (condition.Condition, string) {
	return s.drought.Qualify(s.Condition, s.Reason(), now)
}

// StandsBy reports whether the node only follows its twin.
func (s Status) StandsBy() bool { return s.standsBy }

// repairs says what an archive is fetching.
func (s Status) repairs() string {
	if s.becomesArchive {
		return "its stake has made it an archive, and it will fetch the history once its ledger node has restarted"
	}
	if s.lacksInherited {
		return "the archive lacks some of the history from before the migration, and is asking its peers for it"
	}
	if s.gap != (store.Gap{}) {
		return fmt.Sprintf("blocks %d to %d of the archive are damaged or missing, and it is asking its peers for them", s.gap.First, s.gap.Last)
	} else if s.doubtsBucket {
		return "the archive has yet to check or mend its bucket"
	} else if s.doubtsFiles && s.unsigned == (store.Gap{}) {
		return "the archive is checking its days' books and other files, and asking its peers for any that it lacks"
	} else if s.unsigned == (store.Gap{}) {
		return "the archive is indexing the refs of its blocks, and the members' histories"
	}
	return fmt.Sprintf("blocks %d to %d of the archive may lack desks' signatures, or be an unchecked copy: it is reading them, and asking its peers for what they lack", s.unsigned.First, s.unsigned.Last)
}

// Reason says in words why all is not well, or is empty.
func (s Status) Reason() string {
	theirs := s.Validator.Reason
	switch {
	case s.Fork != nil:
		return "ALARM: this node has halted, because " + s.Alarm
	case s.Alarm != "":
		return "ALARM: this ledger node has halted, because the chain and its own ledger disagree: " + s.Alarm
	case !s.Relay && !s.Observer && s.Condition == condition.Retired:
		return "its validator is no relay, so this ledger node follows the chain no further, and only serves its old blocks"
	case s.standsBy:
		return fmt.Sprintf("this ledger node stands by, at height %d of %d", s.Final.Height, s.Validator.Final)
	case s.lacking != store.Gap{}:
		return fmt.Sprintf("%s; this ledger node lacks blocks %d to %d, and if no other has them, one must be given a copy: see \"Lost blocks\" in docs/recovery.md",
			theirs, s.lacking.First, s.lacking.Last)
	case s.Condition == condition.Stalled && s.unreached.count > 0:
		return fmt.Sprintf("%s; relays that answered the last roll call, but whose ledger nodes are out of reach: %d, of which validator %d is the largest",
			theirs, s.unreached.count, s.unreached.largest)
	case s.Condition == condition.Repairing:
		return strings.TrimSuffix(s.repairs()+"; "+theirs, "; ")
	case s.LacksArchive && s.Condition == condition.Healthy && theirs == "":
		return "no more than a third of stake has shown that it keeps the whole history, so old blocks and their receipts may be lost for good"
	case s.Condition != condition.CatchingUp || s.Observer && theirs != "":
		return theirs
	case s.Validator.Final > s.Final.Height:
		return fmt.Sprintf("fetching the chain: at height %d of %d", s.Final.Height, s.Validator.Final)
	case !s.seated:
		return cmp.Or(theirs, "this validator is not in the table yet")
	}
	return cmp.Or(theirs, "its ledger is behind the chain")
}
