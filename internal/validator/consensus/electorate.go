package consensus

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Electorates are the electorates that matter just now, which are called active. Outside a change of the table there
// is only one.
//
// A change needs no pause because the electorates overlap. The relays of a proposed table join the other relays
// before that table has any say, and the relays of a retired table stay until its last block is sealed.
type Electorates struct {
	history *epoch.History
	// network is the electorate of the height above the tip: see followElectorate.
	network *chain.Network
	names   electorateNames
	// latest is the newest table that a handover proves. active is every electorate that matters now, latest
	// included.
	latest *chain.Network
	active []*chain.Network
	// relays are the relays of all active electorates. The slice is replaced, never modified.
	relays   []stake.Index
	relaySet stake.Set
	// validators is the length of the longest table.
	validators int
}

// electorateNames are the inputs from which the active electorates were last worked out. attempt is the electorate of
// the height above the tip. tip and final voted on the tip and on the final block, and may be about to retire.
type electorateNames struct {
	latest, attempt, proposed, tip, final chain.Electorate
	// seated is set if the attempt's electorate is known.
	seated bool
}

// followElectorate makes the open height use the electorate that the tip names, and updates the active electorates.
// Rival tips may name different electorates, since only one of them may have started a change. While the tip's choice
// is unknown here, or has long retired, the latest table stands in for it in choosing peers, and nothing is signed.
func (c *Core) followElectorate() {
	if electorate := c.childElectorate(); electorate != c.height.electorate {
		c.height.restart(electorate)
	}
	latest := chain.Alone(c.history.Latest().Number)
	names := electorateNames{latest, c.height.electorate, latest, latest, latest, true}
	if joint := c.changes.proposal.joint; joint != nil && joint.Electorate > latest {
		names.proposed = joint.Electorate
	}
	if f := c.forest; f.Tip() != nil {
		names.tip = f.Tip().Electorate
		if f.SealedHeight() <= f.Final().Height+1 {
			names.final = f.Final().Electorate
		}
	}
	if names != c.names {
		c.seat(names)
		c.waits.Follow(c.network.Parameters, len(c.network.Relays()))
		c.waits.AllowGap(c.network.LongestGap())
	}
}

// childElectorate returns the electorate of the height above the tip. Until the tip's header arrives it guesses the
// tip's own electorate. That can be wrong only if the tip is a closing block.
func (v *view) childElectorate() chain.Electorate {
	if tip := v.forest.TipBlock(); tip != nil {
		return v.history.First().ElectorateAfter(&tip.Header)
	}
	return v.forest.Tip().Electorate
}

func (e *Electorates) seat(names electorateNames) {
	*e = Electorates{history: e.history, latest: e.history.Current()}
	e.add(e.latest.Electorate, names.attempt, names.proposed, names.tip, names.final)
	e.network, names.seated = e.Active(names.attempt)
	if !names.seated {
		e.network = e.latest
	}
	e.names = names
}

// add takes in the electorates that are known, and that no handover has left behind.
func (e *Electorates) add(names ...chain.Electorate) {
	for _, name := range names {
		if name.Epoch() < e.latest.Electorate.Epoch() {
			continue
		}
		network, err := e.history.Network(name)
		if err != nil || slices.Contains(e.active, network) {
			continue
		}
		e.active, e.validators = append(e.active, network), max(e.validators, network.Table.Len())
		e.relays = slices.Concat(e.relays, slices.DeleteFunc(slices.Clone(network.Relays()), e.relaySet.Has))
		e.relaySet = stake.SetOf(e.relays...)
	}
}

// Network returns the electorate of the height above the tip.
func (e *Electorates) Network() *chain.Network { return e.network }

// Latest returns the newest table that a handover proves.
func (e *Electorates) Latest() *chain.Network { return e.latest }

// Active returns an electorate if its votes are of any use now.
func (e *Electorates) Active(electorate chain.Electorate) (*chain.Network, bool) {
	for _, network := range e.active {
		if network.Electorate == electorate {
			return network, true
		}
	}
	return nil, false
}

// Relays returns the relays of every active electorate. Don't modify the slice.
func (e *Electorates) Relays() []stake.Index { return e.relays }

// IsRelay reports whether a validator is one of Relays.
func (e *Electorates) IsRelay(validator stake.Index) bool {
	return e.relaySet.Has(validator)
}

// IsValidator reports whether an active electorate has a place for the validator, with or without stake.
func (e *Electorates) IsValidator(validator stake.Index) bool {
	return uint64(validator) < uint64(e.validators)
}
