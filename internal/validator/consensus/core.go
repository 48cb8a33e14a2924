// Package consensus decides which blocks are attested and final.
//
// A Core is a pure state machine: it has no goroutines, clock, randomness or
// I/O. Its driver, a node or the simulator, hands it one event at a time and
// carries out the Effects that come back.
//
// A height goes like this; docs/protocol.md has the whole of it.
//
//	proposer  --Candidate-->  committee  --Validate-->  validated
//	all stake --Ratify-->     ratified: the next height may build on it
//	all stake --Attest-->     attested
//	all stake --Seal-->       sealed: irrevocable, and its ancestors are final
//
// Safety rests on signing.go and on verifying certificates (forest.go), and on
// nothing else. The other files only choose when to sign and whom to tell, so a
// mistake there, or a lie that they believe, costs time and no more.
//
// Start at Core.advance, which lists every step. The steps are in:
//
//	height, pace, rollcall, benched   when an iteration opens, and when it has failed
//	propose, blocks, voting           making blocks, receiving them, and voting on them
//	forest, want                      certificates, the tip and finality; missing blocks
//	signing, record, admission        the signing rules, across restarts too
//	leaf, relay, forward, preview     how votes, certificates and blocks travel
//	tally, collect, evidence          adding votes up, and catching liars
//	resend                            repairing losses, and ending a stall
package consensus

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// banTime is how long a peer caught with a wrong signature is ignored, which
// bounds the verifying that liars can make us do.
const banTime = 10 * time.Minute

// A Host answers for the blocks' contents, which the core never sees. Its
// methods don't block; when an answer may have changed, the driver calls Tick.
type Host interface {
	// Results returns what executing a block did, if it has been executed.
	Results(block chain.Hash) (chain.Results, bool)
	Holds(block *chain.Block) chain.Holding
	// Select picks batches for a child of the branch, which isn't final yet.
	Select(branch []*chain.Block) []chain.Hash
	// Censors reports whether a child of the branch has room and still leaves
	// out what has been waiting since before the given time.
	Censors(candidate *chain.Block, branch []*chain.Block, heldBefore time.Time) bool
}

// A Config starts a Core.
type Config struct {
	Network *chain.Network
	Self    stake.Index
	Signer  chain.Signer
	Host    Host
	// Final is the newest final block on disk, or the network's origin.
	Final chain.FinalBlock
	// Records are what earlier runs saved, in order. A validator that has never
	// run starts with FirstRecord; without a Floor the record counts as lost.
	Records []Record
	// Near lists the validators of this one's region, if known. Only speed depends on it.
	Near stake.Set
	// Breach stands in for chain.Breach, so that tests can show each rule is needed.
	Breach func(a, b chain.Statement) (chain.Rule, bool)
}

// A Core is one validator's part in consensus. It is not safe for concurrent use.
type Core struct {
	network *chain.Network
	self    stake.Index
	signer  chain.Signer
	host    Host

	forest    forest    // blocks and certificates
	height    *height   // the attempt at the height above the tip
	memory    memory    // what this validator has signed
	admission admission // whether it may sign at all
	pace      pace      // how long to wait
	benched   benched   // proposers that have failed lately
	relay     *relay    // nil on a leaf
	leaf      *leaf     // nil on a relay
	banned    map[stake.Index]time.Time

	now      time.Time
	deadline time.Time
	effects  Effects
}

// New restores a core from what its driver kept. Call Tick next.
func New(config Config, now time.Time) *Core {
	c := &Core{
		network: config.Network, self: config.Self, signer: config.Signer, host: config.Host,
		forest:  newForest(config.Final),
		pace:    newPace(config.Network.Parameters),
		benched: benched{},
		banned:  map[stake.Index]time.Time{},
		now:     now, deadline: now,
	}
	if c.network.IsRelay(c.self) {
		c.relay = newRelay()
	} else {
		c.leaf = newLeaf(c.network, c.self, config.Near)
	}
	c.restore(config)
	return c
}

// Tick lets the core act on the time and on the host's answers. Call it by
// Deadline, and whenever those answers may have changed.
func (c *Core) Tick(now time.Time) Effects {
	c.now = now
	c.advance()
	return c.takeEffects()
}

// Deadline returns when the core next needs a Tick. Any call may change it.
func (c *Core) Deadline() time.Time { return c.deadline }

// Receive takes a message from an authenticated peer, and may keep it.
func (c *Core) Receive(now time.Time, from stake.Index, message Message) Effects {
	c.now = now
	newcomer := c.relay != nil && !c.relay.serves(from)
	if c.listensTo(from) && c.dispatch(from, message) {
		c.advance()
	}
	if newcomer && c.relay.serves(from) {
		c.welcome(from)
	}
	return c.takeEffects()
}

// Disconnected says that the connection to a peer has just broken, which saves
// waiting for its silence.
func (c *Core) Disconnected(now time.Time, peer stake.Index) Effects {
	c.now = now
	if c.leaf != nil {
		c.dropUplink(peer)
	} else {
		c.relay.unsubscribe(peer)
		c.noteUnreachable(peer)
	}
	return c.Tick(now)
}

// CaughtUp says that the driver has verified and applied the chain up to a
// final block that it fetched by itself.
func (c *Core) CaughtUp(now time.Time, final chain.FinalBlock) Effects {
	c.now = now
	if final.Height > c.forest.final.Height {
		c.setFinal(final)
		c.adoptFinality(final.Finality)
		if c.leaf != nil && c.connected() {
			c.addUplink() // An uplink may say enough to look alive, and too little to keep up by.
		}
	}
	return c.Tick(now)
}

// listensTo notes that a peer is alive, and reports whether it has any business with us.
func (c *Core) listensTo(from stake.Index) bool {
	if !c.network.Table.Has(from) || from == c.self || c.now.Before(c.banned[from]) {
		return false
	}
	switch {
	case c.leaf != nil:
		c.leaf.heard(from)
		return c.network.IsRelay(from)
	case !c.network.IsRelay(from):
		c.relay.subscribe(from, c.now)
	default:
		delete(c.relay.unreachable, from)
	}
	return true
}

// dispatch reports whether the message taught the core anything. Most don't,
// since everything arrives several times over.
func (c *Core) dispatch(from stake.Index, message Message) (news bool) {
	switch message := message.(type) {
	case *Candidate:
		return c.receiveCandidate(from, message)
	case *Warranted:
		return c.receiveWarranted(from, message)
	case *Certified:
		return c.receiveCertificate(from, message.Certificate, message.Spread)
	case *Votes:
		return c.relay != nil && c.receiveVotes(from, message)
	case *BlockRequest:
		c.serveBlock(from, message.Block)
	case *CheckIn:
		return c.relay != nil && c.receiveCheckIn(from, message)
	case *Roll:
		return c.relay != nil && c.receiveRoll(from, message)
	case *Outlook:
		return c.leaf != nil && c.receiveOutlook(from, message)
	case *Position:
		return c.receivePosition(from, message)
	case *Reminder:
		return c.receiveReminder(from, message.Vote)
	case *PreviewRequest:
		if c.relay != nil {
			c.receivePreviewRequest(from, message.Height)
		}
	case *Preview:
		return c.leaf != nil && c.receivePreview(from, message.Block)
	}
	return false
}

// advance does everything that has become possible. Each step looks at the
// state rather than at what changed, so no order of events can skip one.
func (c *Core) advance() {
	for again := true; again; {
		c.deadline = c.now.Add(c.pace.interval)
		c.followTip()
		c.noteExecution()
		c.finalize()
		c.decideAdmission()
		c.attest()
		c.checkIn()
		c.openIterations()
		c.buildEmergencyBlock()
		c.propose()
		c.fetchCandidates()
		c.validate()
		c.announce()
		c.ratify()
		again = c.relay != nil && c.collect()
	}
	c.greet()
	c.requestBlocks()
	c.resend()
	if c.relay != nil {
		c.forwardVotes()
		c.callRoll()
		c.preview()
	} else {
		c.tendUplinks()
		c.ensurePreviews()
	}
}

// due reports whether a time has come, and otherwise asks for a Tick then.
func (c *Core) due(at time.Time) bool {
	if !c.now.Before(at) {
		return true
	}
	c.wakeAt(at)
	return false
}

// after returns a time so long from now, and asks for a Tick then.
func (c *Core) after(wait time.Duration) time.Time {
	at := c.now.Add(wait)
	c.wakeAt(at)
	return at
}

func (c *Core) wakeAt(at time.Time) {
	if at.Before(c.deadline) {
		c.deadline = at
	}
}

// ban is for a peer that sent what no honest one could have.
func (c *Core) ban(peer stake.Index, reason string) {
	if peer == c.self || c.now.Before(c.banned[peer]) {
		return
	}
	c.banned[peer] = c.now.Add(banTime)
	c.effects.Offences = append(c.effects.Offences, Offence{peer, reason})
	if c.leaf != nil {
		c.replaceUplink(peer)
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// appendBounded adds an item to a list, after dropping all but its newest keep.
func appendBounded[Item any](list []Item, keep int, item Item) []Item {
	return append(list[max(0, len(list)-keep):], item)
}
