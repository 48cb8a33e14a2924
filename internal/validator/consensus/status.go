package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Status is the core's view, for the driver and for people.
type Status struct {
	// Final, Sealed and Ratified are the highest heights known to be so.
	Final, Sealed, Ratified uint64
	// Behind is set when a relay should catch up in bulk, and call CaughtUp.
	Behind bool
	// Connected is set once a peer has told its progress.
	Connected bool
	// NonceAt is the height of a block that was ratified after this start, or 0.
	NonceAt uint64
	// Opening is when the next block of transfers opens, or opened.
	Opening time.Time
	// Timeout is the iteration timeout, as it has stretched.
	Timeout            time.Duration
	Emergency, Stalled bool
	Standing           Standing

	// Electorate votes on the height above the tip.
	Electorate chain.Electorate
	// Peers is the newest electorate that is known, which is a joint one from when a change is proposed.
	Peers *chain.Network
	// Relays are to be connected to each other: those of Peers, and of a table that has yet to finish its work.
	Relays []stake.Index
	// NeedsLedger says whether the validator should be a relay: see Promote and Demote.
	NeedsLedger bool
	Readiness   Readiness
}

// Status describes the core as of its last call.
func (c *Core) Status() Status {
	h := c.height
	status := Status{
		Final: c.forest.final.Height, Sealed: c.forest.sealedHeight(), Ratified: h.number - 1,
		Behind: c.behind(), Connected: c.Connected(), NonceAt: c.admission.nonceAt,
		Opening:   h.opening,
		Timeout:   c.timers.timeout,
		Emergency: h.open > c.network.Parameters.SequentialIterations,
		Stalled:   c.clock.Now.Sub(h.opening) > c.timers.stallTime(),
		Standing:  c.standing(),

		Electorate: h.electorate, Peers: c.network, Relays: c.Relays(), NeedsLedger: c.needsLedger(), Readiness: c.readiness(),
	}
	if c.isProposed() {
		status.Peers = c.proposal.joint
	}
	if chain.IsClosing(h.number) {
		status.Opening = c.nextSlot()
	}
	return status
}

// An Attempt is the height above the tip.
type Attempt struct {
	Height             uint64
	Wave               uint32
	EnteredAt, Opening time.Time
	// Validated is set once any of its blocks is.
	Validated bool
}

// Attempt returns the height that the core is working on.
func (c *Core) Attempt() Attempt {
	h := c.height
	return Attempt{h.number, h.wave, h.enteredAt, h.opening, len(h.validated) > 0}
}

// Timeout returns the iteration timeout, which stretches on a slow network.
func (c *Core) Timeout() time.Duration { return c.timers.timeout }

// BusyTimeout is the same, but stretched only by this validator's own work, and never by the network.
func (c *Core) BusyTimeout() time.Duration { return c.timers.busyTimeout() }

// Tip returns the certificate of the best ratified block, or nil at the origin.
func (c *Core) Tip() *chain.Certificate { return c.forest.tip }

// Missing returns the hashes of the ratified blocks and the change that the core needs,
// and the peer that showed it the way to them.
func (c *Core) Missing() (hashes []chain.Hash, source stake.Index) {
	f := &c.forest
	if len(f.missing) == 0 || f.tip == nil {
		return f.missing, f.source
	}
	if _, active := c.Active(f.tip.Electorate); active {
		return f.missing, f.source
	}
	// After a restart the tip's electorate may have to be learnt again, and until then its block can't be checked.
	return slices.DeleteFunc(slices.Clone(f.missing), func(hash chain.Hash) bool { return hash == f.tip.Block }), f.source
}

// Gap returns how many heights lie between a missing block and those that a relay has executed.
func (c *Core) Gap(missing chain.Hash) uint64 {
	f := &c.forest
	known := max(f.final.Height, f.executed)
	if !c.relay || missing != f.gapTop || f.gapHeight <= known {
		return 0
	}
	return f.gapHeight - known - 1
}

// Block returns a validated block that is not final or only lately so, or else nil.
func (c *Core) Block(hash chain.Hash) *chain.Block {
	if block := c.forest.blocks[hash]; block != nil {
		return block
	}
	for _, recent := range c.forest.recent {
		if recent.Validation != nil && recent.Hash() == hash {
			return recent
		}
	}
	return nil
}

// Knows reports whether a statement is about something real, rather than made up.
func (c *Core) Knows(statement chain.Statement) bool {
	h, tip := c.height, c.forest.tip
	switch statement.Kind {
	case chain.Validate:
		candidate := h.candidates.find(statement.Block)
		return candidate != nil && statement == candidate.proposal.As(chain.Validate)
	case chain.Request:
		return statement == chain.RequestFor(h.electorate, h.number, c.network.EmergencyIteration(h.wave))
	case chain.Execute:
		return slices.Contains(h.vouched, statement)
	case chain.Ready:
		return c.knowsReady(statement)
	}
	if tip != nil && statement == tip.As(statement.Kind) {
		return true
	}
	block := c.forest.blocks[statement.Block]
	return block != nil && statement == block.Statement(statement.Kind)
}

// Progress says how far a validator has got, so that another can send what it lacks.
type Progress struct {
	Tip, Attested Place
	Sealed        uint64
	// Wave and Lowest are the wave and the lowest validated iteration above the tip.
	Wave, Lowest uint32
	// Epoch is the latest whose handover it has.
	Epoch uint32
}

// Progress returns this validator's own.
func (c *Core) Progress() Progress {
	f := &c.forest
	progress := Progress{placeOf(f.tip), placeOf(f.attested), f.sealedHeight(), c.height.wave, math.MaxUint32, c.Latest().Electorate.Epoch()}
	if lowest := c.lowestValidated(); lowest != nil {
		progress.Lowest = lowest.Iteration
	}
	return progress
}

func (c *Core) lowestValidated() *chain.Block {
	for _, offer := range c.height.validated {
		if offer.Parent == c.forest.tipHash() {
			return offer.Block
		}
	}
	return nil
}

// Beyond returns the certificates that a peer lacks, and then the block that it should ratify, if any.
func (c *Core) Beyond(theirs Progress) (certificates []*chain.Certificate, block *chain.Block) {
	f, h := &c.forest, c.height
	share := func(certificate *chain.Certificate, lacks bool) {
		if lacks {
			certificates = append(certificates, certificate)
		}
	}
	share(f.seal, f.sealedHeight() > theirs.Sealed)
	share(f.attested, f.attested != f.seal && placeOf(f.attested).Beats(theirs.Attested))
	share(f.tip, f.tip != f.attested && placeOf(f.tip).Beats(theirs.Tip))
	if theirs.Tip.Height >= h.number {
		return certificates, nil
	}
	share(h.request, h.request != nil && (theirs.Tip.Height+1 < h.number || theirs.Wave < h.wave))
	if h.request != nil {
		if emergency := h.validated.at(h.request.Iteration); len(emergency) > 0 {
			vouched := f.execution(emergency[len(emergency)-1].Statement(chain.Execute))
			share(vouched, vouched != nil)
		}
	}
	if lowest := c.lowestValidated(); lowest != nil && (theirs.Tip != placeOf(f.tip) || lowest.Iteration < theirs.Lowest) {
		block = lowest
	}
	return certificates, block
}
