package consensus

import (
	"math"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// never is a height that no chain reaches.
const never = math.MaxUint64

// admission decides when a validator that has just started may sign. It can't
// tell an old disk from a current one by itself, so it first assumes the worst.
//
// If the chain is moving, the driver gets a fresh nonce into a block. That block
// was ratified after this start, by a quorum that hadn't seen its height h
// ratified, so nothing above h had been. Whatever this key signed before is
// then at h+1 or lower, and signing from h+2 is safe whatever the disk says.
//
// If the chain has stalled it may be waiting for this very validator. Then it
// relies on its record, unless that is missing or a peer has shown it a vote of
// its own that the record lacks.
type admission struct {
	// from is the height from which it signs.
	from uint64
	// floor is the height from which the record claims to be complete.
	floor uint64
	// overridden is set from an operator's override until the validator signs again.
	overridden bool
	// remembered is what the record held at the start, for heights above start.
	remembered  map[chain.Statement]bool
	start       uint64
	connectedAt time.Time
	greetAt     time.Time
}

func newAdmission(start uint64) admission {
	return admission{from: never, floor: never, remembered: map[chain.Statement]bool{}, start: start}
}

// Standing says whether a validator votes, and if not, why.
type Standing int

const (
	Voting Standing = iota
	// SittingOut lasts a few heights after every start, or until the chain stalls.
	SittingOut
	// WithoutRecord is SittingOut with a signing record that is missing, corrupt
	// or contradicted. On a stalled chain it lasts until an operator overrides it.
	WithoutRecord
)

func (c *Core) standing() Standing {
	switch {
	case c.admitted(c.height.number):
		return Voting
	case c.admission.floor > c.height.number:
		return WithoutRecord
	}
	return SittingOut
}

func (c *Core) admitted(height uint64) bool { return height >= c.admission.from }

// NonceRatified says that a ratified block of this height holds a nonce which
// the driver drew at random since it started.
func (c *Core) NonceRatified(now time.Time, height uint64) Effects {
	c.now = now
	a := &c.admission
	a.from = min(a.from, height+2)
	if a.from < a.floor || a.overridden {
		c.setFloor(a.from)
	}
	return c.Tick(now)
}

func (c *Core) setFloor(floor uint64) {
	c.admission.floor, c.admission.overridden = floor, false
	c.save(Record{Floor: &floor})
}

// connected needs no answer if the validator is a quorum by itself.
func (c *Core) connected() bool {
	table := c.network.Table
	return !c.admission.connectedAt.IsZero() || table.Of(c.self) >= stake.Quorum(table.Total())
}

// greet asks what has happened meanwhile, until someone answers. A relay asks all
// the others, since any may remember its votes, and its leaves, who may be all there is.
func (c *Core) greet() {
	a := &c.admission
	if !a.connectedAt.IsZero() || !c.due(a.greetAt) {
		return
	}
	a.greetAt = c.after(c.pace.resendInterval())
	if c.broadcast(c.position(false)); c.relay != nil {
		c.send(c.position(false), c.relay.subscribers...)
	}
}

// decideAdmission falls back on the record once the chain has stalled.
func (c *Core) decideAdmission() {
	a := &c.admission
	if c.admitted(c.height.number-1) || a.floor >= a.from || !c.connected() || !c.isLevel() {
		return
	}
	if c.due(later(a.connectedAt, c.height.enteredAt).Add(c.pace.interval + c.pace.timeout)) {
		if a.from = a.floor; a.overridden {
			c.setFloor(a.floor)
		}
	}
}

// noticeOwn takes a verified signature of this validator's key. After an override
// gaps are expected, and what peers remember is the best record there is.
func (c *Core) noticeOwn(statement chain.Statement) {
	switch {
	case !c.contradicts(statement):
	case c.admission.overridden:
		c.admission.remembered[statement] = true
		c.memory.signed = append(c.memory.signed, statement)
		c.save(Record{Signed: &statement})
	default:
		c.setFloor(c.admission.from)
	}
}

func (c *Core) contradicts(statement chain.Statement) bool {
	a := &c.admission
	return isRecorded(statement.Kind) && statement.Height > a.start &&
		statement.Height >= a.floor && statement.Height < a.from && !a.remembered[statement]
}

func (c *Core) receiveReminder(from stake.Index, vote chain.Vote) bool {
	if vote.Signer != c.self || !c.contradicts(vote.Statement) {
		return false
	}
	if !c.network.VerifyVote(vote) {
		c.ban(from, "a reminder with a wrong signature")
		return false
	}
	c.noticeOwn(vote.Statement)
	return true
}
