package gateway

import (
	"context"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// A listedSide is what the member's open trades say of one of its instructions.
type listedSide struct {
	// Instruction is zero if it was not open.
	instruction.Instruction
	// matchedWith is the ref of the other side, if that is the member's too.
	matchedWith string
	// askedAt is the height that was final when the nodes were asked.
	askedAt uint64
}

// lookUpTrades finds the terms of the trades that requests are about, and which of the member's sides have matched each
// other. Until then a side may belong with many, so that releasing and then holding each of a hundred would take two
// hundred receipts, one after the other. It runs beside the turns, since no hold may wait for it.
func (g *Gateway) lookUpTrades(ctx context.Context) {
	if !g.anyWaitsForOtherSide() {
		return
	}
	targets, height := map[*entry]string{}, g.final.Height
	for _, e := range g.unanswered {
		if g.needsListing(e) {
			targets[e] = e.instruction().Target
		}
	}
	if len(targets) == 0 || g.listing.Swap(true) {
		return
	}
	g.start(func() {
		defer g.listing.Store(false)
		open, err := g.Network.OpenTrades(ctx, g.Signer, nil)
		if err != nil {
			pause(ctx, listingRetry)
			return
		}
		own := sidesOf(g.Signer.Member, open.Trades)
		for e, ref := range targets {
			listed := own[ref]
			listed.askedAt = height
			e.listed.Store(&listed)
		}
	})
}

func (g *Gateway) anyWaitsForOtherSide() bool {
	for e, ahead := range g.unsent {
		if ahead.otherSideHoldsUp(g.subjectOf(e)) {
			return true
		}
	}
	return false
}

// needsListing reports whether a listing could say more about an entry's trade. Its terms are asked for once. Its match
// is asked for after each block, since it may have only just been made, but only for a request that could wait for it.
func (g *Gateway) needsListing(e *entry) bool {
	switch about, listed := g.subjectOf(e), e.listed.Load(); {
	case about.side == side{}:
		return listed == nil
	case !about.twoSided, about.matchedWith != "", about.kind.IsTrade(), about.kind == instruction.Hold, e.sending != nil:
		return false
	default:
		return listed == nil || listed.askedAt < g.final.Height
	}
}

// sidesOf returns a member's own instructions by ref. Where both sides of a matched trade are its own, they are listed
// one after the other, the deliverer's first.
func sidesOf(member uint64, trades []client.OpenTrade) map[string]listedSide {
	own := map[string]listedSide{}
	for i, trade := range trades {
		in := trade.Instruction
		if in.Sender() != member {
			continue
		}
		own[in.Ref] = listedSide{Instruction: in}
		if i == 0 || !in.Kind.Receives() || in.From.Member != member || trade.Step == instruction.Unmatched {
			continue
		}
		if delivery := trades[i-1].Instruction; sideOf(&delivery) == sideOf(&in).other() {
			own[in.Ref] = listedSide{Instruction: in, matchedWith: delivery.Ref}
			own[delivery.Ref] = listedSide{Instruction: delivery, matchedWith: in.Ref}
		}
	}
	return own
}
