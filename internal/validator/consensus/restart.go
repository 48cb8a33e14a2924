package consensus

import (
	"cmp"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A restart begins a new *era*, in which validators sign the heights above its base afresh. So the signing rules hold within
// an era only, and a record needs to be complete only for the present one. A core lives in one era: a validator that learns
// of a restart starts again.

// StillBinding returns the records that a restart has not made void: votes and certificates of the present era, and the
// blocks that are kept. It may modify the slice.
func StillBinding(records []Record, network *chain.Network) []Record {
	return slices.DeleteFunc(records, func(r Record) bool {
		switch {
		case r.Signed != nil:
			return network.IsBeforeRestart(r.Signed.Electorate)
		case r.Tip != nil:
			return network.IsBeforeRestart(r.Tip.Electorate)
		case r.Block != nil:
			return !network.Keeps(&r.Block.Header)
		}
		return r.Final != nil && !r.Final.Finality.IsKept(network)
	})
}

// floorNow returns what a record's Floor means in the present era, and whether the validator has halted in that.
//
// A validator saves a restart before it signs under it. So a record that was complete in an earlier era is complete for the
// whole of this one. So is a record that was begun by a halt, if a restart has its nonce, and so was signed later.
func floorNow(record Record, history *epoch.History) (floor uint64, halted bool) {
	switch era := history.Latest().Restarted; {
	case record.Era == era:
		return *record.Floor, record.Halted != nil
	case record.Era > era: // The restart's file is lost, and has to be fetched again.
		return never, true
	}
	isComplete := *record.Floor != never
	if nonce := record.Halted; nonce != nil {
		isComplete = *nonce == chain.Nonce{} || slices.ContainsFunc(history.Restarts(), func(restart *epoch.Handover) bool {
			return slices.Contains(restart.Change.Restart.Nonces, *nonce)
		})
	}
	if isComplete {
		return 0, false
	}
	return never, false
}

// adoptBase makes the last restart's base the tip, unless the chain has gone on from there.
func (c *Core) adoptBase() {
	if cuts := c.network.Cuts(); len(cuts) > 0 && c.forest.Final().Height <= cuts[len(cuts)-1].Base.Height {
		last := cuts[len(cuts)-1]
		c.adoptRatified(c.self, last.Seal())
		c.AdoptBlock(c.self, last.Block())
	}
}

// Halt returns the record that keeps a stopped validator from signing until a restart, and its best certificate, if it has one.
// The records must be StillBinding.
//
// If they may lack a vote, there is no Halt to sign. The new record then has the given nonce, or that of an earlier halt.
func Halt(records []Record, history *epoch.History, nonce chain.Nonce) (halted Record, tip *chain.Certificate, halt *epoch.Halt) {
	last := Record{Floor: new(uint64(never))}
	known := forest.New(history.First().Origin)
	if restart := history.LastRestart(); restart != nil {
		known.Certify(restart.Seal)
	}
	for _, record := range records {
		switch {
		case record.Floor != nil:
			last = record
		case record.Tip != nil:
			known.Certify(record.Tip)
		case record.Final != nil && !history.First().GivesUp(record.Final.Finality.Latest().Statement):
			known.Certify(record.Final.Finality.Latest())
		}
	}
	tip, halt = known.Tip(), &epoch.Halt{Epoch: history.Latest().Number, Height: history.First().Origin.Height}
	if tip != nil {
		halt.Height, halt.Iteration, halt.ParentIteration = tip.Height, tip.Iteration, tip.ParentIteration
	}
	// Votes that the record lacks are below its floor. The tip covers those only if it is as high.
	floor, hasHalted := floorNow(last, history)
	switch {
	case last.Era > history.Latest().Restarted: // That restart's file is lost. It must not end this halt when it is back.
		return Record{Floor: new(uint64(never)), Era: last.Era, Halted: cmp.Or(last.Halted, &nonce)}, tip, nil
	case hasHalted:
		nonce = *last.Halted
	case floor <= halt.Height && !last.Override:
		nonce = chain.Nonce{}
	}
	if nonce != (chain.Nonce{}) {
		halt = nil
	}
	return Record{Floor: new(uint64(never)), Era: history.Latest().Restarted, Halted: &nonce}, tip, halt
}
