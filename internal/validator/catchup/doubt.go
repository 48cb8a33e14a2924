package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

// A block's proof is stored for ever, served on, and part of each of the block's receipts. A peer can pad it from 500 bytes
// to megabytes, and it stays true. Honest proofs can be long too, so nobody is banned for that. Instead the request is also
// put to a panel of peers, and the shortest proof is taken. The panel is drawn by stake, since the faulty are bounded in
// stake and not in number. If they hold a third of it, and the relays three quarters, one panel in 700 has nobody else.
const panelSize = 8

// A doubt is a true answer that has a long proof, and waits for a better one.
type doubt struct {
	// accept takes the best answer so far, which came from source, and whose first proof reaches a height.
	accept func(now time.Time)
	source *source
	reach  uint64
	// panel are the peers that have yet to answer. They have until a time to do so.
	panel []*source
	until time.Time
}

// longReach returns the height that a true listing's first proof reaches if that proof is long, and otherwise 0.
func longReach(listing []byte) uint64 {
	if listed, err := decodeBlocks(listing); err == nil && listed[0].Final.Finality.IsLong() {
		return listed[0].Final.Finality.Reach()
	}
	return 0
}

// withoutPadding cuts a listing before the first long proof that reaches beyond the first block's. That block will begin
// another listing, so only a listing's first proof needs to be doubted.
func withoutPadding(listed []replica.PastBlock) []replica.PastBlock {
	for i, block := range listed {
		if proof := block.Final.Finality; proof.IsLong() && proof.Reach() > listed[0].Final.Finality.Reach() {
			return listed[:i]
		}
	}
	return listed
}

// consider takes a true answer. reach is 0 unless it has a long proof.
func (f *fetcher) consider(now time.Time, r *request, from *source, reach uint64, accept func(time.Time)) {
	switch best := r.doubt; {
	case best == nil:
		r.doubt = &doubt{accept: accept, source: from, reach: reach, until: now.Add(doubtPatience)}
		if reach > 0 {
			r.doubt.panel = f.drawPanel(now, r, from)
		}
	case reach < best.reach:
		best.source.refused(now, unavailableRest)
		best.accept, best.source, best.reach = accept, from, reach
	case reach > best.reach:
		from.refused(now, unavailableRest)
	}
	r.doubt.panel = slices.DeleteFunc(r.doubt.panel, func(each *source) bool { return each == from })
	f.settle(now, r)
}

// drawPanel draws among the peers that have the block, and the relays that have yet to say what they have.
func (f *fetcher) drawPanel(now time.Time, r *request, doubted *source) (panel []*source) {
	draws := map[*source]float64{}
	for i, each := range slices.Concat(f.all, f.guests) {
		mayServe := r.servedBy(each.holdings) || each.holdings == holdings{} && i < len(f.all)
		if mayServe && each != doubted && f.Health.State(each.peer, now).Reachable() {
			panel, draws[each] = append(panel, each), f.random.ExpFloat64()/float64(f.table.Of(each.peer)+1)
		}
	}
	slices.SortStableFunc(panel, func(a, b *source) int { return cmp.Compare(draws[a], draws[b]) })
	return panel[:min(len(panel), panelSize)]
}

// settle accepts a request's best answer, unless a better one may still come.
func (f *fetcher) settle(now time.Time, r *request) {
	if d := r.doubt; d != nil && !r.ended && (d.reach == 0 || len(d.panel) == 0 || r.checking == 0 && !now.Before(d.until)) {
		f.withdraw(r)
		d.accept(now)
	}
}

func (f *fetcher) settleAll(now time.Time) {
	for _, r := range slices.Clone(f.requests) {
		f.settle(now, r)
	}
}

// askPanel puts a request to all of its panel that are free and have not been asked. It returns how many those were.
func (f *fetcher) askPanel(now time.Time, r *request) (asked int) {
	for free := f.free(now, r.doubt.panel); r.checking == 0 && f.attempt(now, r, free); {
		asked++
	}
	return asked
}
