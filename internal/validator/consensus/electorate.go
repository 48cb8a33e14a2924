package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// electorates are those that matter just now. Outside a change of the table there is only one.
//
// A change needs no pause because they overlap. The relays of a proposed table join the others
// before it has any say, and those of a retired one stay until its last block is sealed.
type electorates struct {
	names electorateNames
	// latest is the newest table that a handover proves, and active has it along with the others.
	latest *chain.Network
	active []*chain.Network
	// relays are those of any of them. They are replaced, never modified.
	relays   []stake.Index
	relaySet stake.Set
	// validators is the length of the longest table.
	validators int
	// needsLedger is set if this validator is a relay in one of them, other than one that is on its way out.
	needsLedger bool
}

// electorateNames says what the electorates were worked out from. The last two are on their way out.
type electorateNames struct {
	latest, attempt, proposed, tip, final chain.Electorate
	// seated is set if the attempt's electorate is known.
	seated bool
}

// followElectorate has the attempt go by the electorate that the tip names. It may differ between
// rival tips, since only one of them may have started a change. While it is unknown, or has long retired,
// the latest table stands in for it in choosing peers, and nothing is signed.
func (c *Core) followElectorate() {
	if electorate := c.forest.childElectorate(); electorate != c.height.electorate {
		c.height.restart(electorate)
	}
	latest := chain.Alone(c.history.Latest().Number)
	names := electorateNames{latest, c.height.electorate, latest, latest, latest, true}
	if joint := c.proposal.joint; joint != nil && joint.Electorate > latest {
		names.proposed = joint.Electorate
	}
	if f := &c.forest; f.tip != nil {
		names.tip = f.tip.Electorate
		if f.sealedHeight() <= f.final.Height+1 {
			names.final = f.final.Electorate
		}
	}
	if names != c.electorates.names {
		c.seat(names)
	}
}

// childElectorate is a guess at a closing block whose header has yet to arrive.
func (f *forest) childElectorate() chain.Electorate {
	if tip := f.tipBlock(); tip != nil {
		return tip.ChildElectorate()
	}
	return f.tip.Electorate
}

func (c *Core) seat(names electorateNames) {
	e := electorates{latest: c.history.Current()}
	e.add(c.history, e.latest.Electorate, names.attempt, names.proposed)
	e.needsLedger = e.relaySet.Has(c.self)
	e.add(c.history, names.tip, names.final)
	c.electorates = e
	c.network, names.seated = c.Active(names.attempt)
	if !names.seated {
		c.network = e.latest
	}
	c.electorates.names = names
	if c.network.Parameters != c.timers.parameters {
		c.timers = newTimers(c.network.Parameters)
	}
}

// add takes in the electorates that are known, and that no handover has left behind.
func (e *electorates) add(history *epoch.History, names ...chain.Electorate) {
	for _, name := range names {
		if name.Epoch() < e.latest.Electorate.Epoch() {
			continue
		}
		network, err := history.Network(name)
		if err != nil || slices.Contains(e.active, network) {
			continue
		}
		e.active, e.validators = append(e.active, network), max(e.validators, network.Table.Len())
		e.relays = slices.Concat(e.relays, slices.DeleteFunc(slices.Clone(network.Relays()), e.relaySet.Has))
		e.relaySet = stake.SetOf(e.relays...)
	}
}

// Network returns the electorate of the height above the tip.
func (c *Core) Network() *chain.Network { return c.network }

// Latest returns the newest table that a handover proves.
func (c *Core) Latest() *chain.Network { return c.electorates.latest }

// Active returns an electorate if its votes are of any use now.
func (c *Core) Active(electorate chain.Electorate) (*chain.Network, bool) {
	for _, network := range c.electorates.active {
		if network.Electorate == electorate {
			return network, true
		}
	}
	return nil, false
}

// Relays returns the relays of every active electorate. Don't modify the slice.
func (c *Core) Relays() []stake.Index { return c.electorates.relays }

// IsRelay reports whether a validator is one of Relays. It may still be acting as a leaf, for want of a ledger.
func (c *Core) IsRelay(validator stake.Index) bool { return c.electorates.relaySet.Has(validator) }

// IsValidator reports whether an active electorate has a place for the validator, with or without stake.
func (c *Core) IsValidator(validator stake.Index) bool {
	return uint64(validator) < uint64(c.electorates.validators)
}

// needsLedger lets a relay finish its work for a retired table, but has no leaf start on any.
func (c *Core) needsLedger() bool {
	return c.electorates.needsLedger || c.relay && c.IsRelay(c.self)
}

// Promote makes a leaf a relay. Its host has executed the chain up to a final block, from which
// Final reports then continue. What it has signed, and its right to sign, stay as they are.
func (c *Core) Promote(host Host, final chain.FinalBlock) {
	outlines := c.forest
	c.relay, c.host, c.forest = true, host, newForest(final)
	f := &c.forest
	f.tip, f.attested, f.seal, f.source = outlines.tip, outlines.attested, outlines.seal, outlines.source
	for hash, block := range outlines.blocks {
		if block.Height > final.Height && block.HasItsContents() {
			f.blocks[hash] = block
		}
	}
	c.height.restart(c.height.electorate)
	if final.Finality != nil {
		c.adoptFinality(final.Finality)
	}
}

// Demote makes a relay a leaf. Its host is not called again.
func (c *Core) Demote() {
	f := &c.forest
	c.relay, c.host = false, nil
	f.branch, f.whole, f.closed, f.closing = nil, false, nil, nil
	if final := f.final; final.Finality != nil {
		c.save(Record{Final: &final})
	}
}
