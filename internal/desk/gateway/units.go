package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Messages give face amounts, and the ledger counts a bond in the unit that the register has for it. So nothing is sent or
// reported in a bond until that unit is known.

// unitLife is how long a unit is taken to hold. To change one takes the operators.
const unitLife = time.Minute

type units struct {
	facts[string, []client.Asset]
	read map[string]unit
	// retryAt ends the pause in which reports wait for no unit that was known, since the nodes have failed to give one again.
	retryAt time.Time
}

type unit struct {
	decimals int
	readAt   time.Time
	// isDoubted says that it is old, and could not be read again in time. Replies then count in the ledger's units.
	isDoubted bool
}

func (u *units) note(assets []client.Asset, now time.Time) {
	for _, asset := range assets {
		read := unit{readAt: now}
		if asset.Terms != nil {
			read.decimals = int(asset.Terms.FaceDecimals)
		}
		u.read[asset.Name] = read
	}
}

func (g *Gateway) hasRecentUnit(isin string) bool {
	read, has := g.units.read[isin]
	return has && g.now().Sub(read.readAt) < unitLife
}

// faceDecimalsOf asks the register unless it has just done so.
func (g *Gateway) faceDecimalsOf(isin string) (int, error) {
	if !g.hasRecentUnit(isin) {
		found, err := g.units.answer(g, isin, g.Network.Assets)
		if err != nil {
			return 0, err
		} else if len(found) == 0 {
			return 0, iso20022.ErrNoSuchBond
		}
		g.units.note(found, g.now())
	}
	return g.units.read[isin].decimals, nil
}

var errOldUnit = errors.New("the bond's unit may have changed")

// lastFaceDecimalsOf is for what must not wait, such as the reply to a hold. Before it is asked, an old unit must have been
// learnt again or doubted.
func (g *Gateway) lastFaceDecimalsOf(isin string) (int, error) {
	switch read, has := g.units.read[isin]; {
	case !has:
		return g.faceDecimalsOf(isin)
	case read.isDoubted:
		return 0, errOldUnit
	default:
		return read.decimals, nil
	}
}

func (g *Gateway) hasOldUnit(isin string) bool {
	_, has := g.units.read[isin]
	return has && !g.hasRecentUnit(isin)
}

func (g *Gateway) doubtOldUnit(isin string) {
	if g.hasOldUnit(isin) {
		read := g.units.read[isin]
		read.isDoubted = true
		g.units.read[isin] = read
	}
}

// learnUnit fails until an asset can be reported on.
func (g *Gateway) learnUnit(asset string) (trouble error) {
	_, isKnown := g.units.read[asset]
	if instruction.CheckISIN(asset) != nil || isKnown && g.now().Before(g.units.retryAt) {
		g.doubtOldUnit(asset)
		return nil
	}
	switch _, err := g.faceDecimalsOf(asset); {
	case err == nil, errors.Is(err, iso20022.ErrNoSuchBond):
		return nil
	case errors.Is(err, errWait):
		return err
	case isKnown:
		g.doubtOldUnit(asset)
		g.units.retryAt = g.now().Add(unitLife)
		return nil
	default:
		return fmt.Errorf("the register's unit for %s: %w", asset, err)
	}
}

// learnNextUnit is learnUnit for the first of some outcomes. If that must wait, it asks for those of the others meanwhile.
func (g *Gateway) learnNextUnit(outcomes []receipt.FeedOutcome) (trouble error) {
	if trouble = g.learnUnit(outcomes[0].Instruction.ISIN); errors.Is(trouble, errWait) {
		for _, o := range outcomes[:min(len(outcomes), turnSize)] {
			_ = g.learnUnit(o.Instruction.ISIN)
		}
	}
	return trouble
}

// learnUnitOfNearMiss is learnUnit for the member's own trade that an allegement nearly matches, which may be in another bond.
func (g *Gateway) learnUnitOfNearMiss(r *receipt.Receipt) (trouble error) {
	if r.Outcome != instruction.Unmatched || g.isOwn(&r.Instruction) {
		return nil
	}
	if miss := g.desk.Unmatched.Nearest(&r.Instruction); miss != nil {
		return g.learnUnit(miss.Instruction.ISIN)
	}
	return nil
}

// A unitsCheck is the search for the units of one list of positions. A unit that was recent when it began serves to the end,
// since it may take longer than unitLife to learn or to state them all.
type unitsCheck struct {
	began  time.Time
	isDone bool
}

// knowsUnitsOf reports whether some positions can be stated, with the postings.
func (g *Gateway) knowsUnitsOf(positions []receipt.Position, check *unitsCheck) bool {
	if check.began = cmp.Or(check.began, g.now()); check.isDone {
		return true
	}
	knowsAll := true
	learn := func(asset string) {
		if read, has := g.units.read[asset]; !has || check.began.Sub(read.readAt) >= unitLife {
			knowsAll = g.learnUnit(asset) == nil && knowsAll
		}
	}
	for _, position := range positions {
		learn(position.Asset)
	}
	for _, p := range g.Postings.rows {
		learn(p.Asset)
	}
	check.isDone = knowsAll
	return knowsAll
}

// readAllUnits is for a new gateway, which gives notice of all that is alleged in one turn.
func (g *Gateway) readAllUnits(ctx context.Context) (trouble error) {
	const patience = 2 * time.Minute // The register may be very long.
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	all, err := g.Network.Assets(ctx, "")
	if err != nil {
		return fmt.Errorf("reading the register: %w", err)
	}
	g.units.note(all, g.now())
	return nil
}
