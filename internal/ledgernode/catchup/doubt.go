package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A block's proof is stored for ever, served on, and part of each of the block's receipts. A peer can pad it from 500 bytes
// to megabytes, and it stays true. Honest proofs can be long too, so nobody is banned for that. Instead the request is also
// put to a panel of peers, and the shortest proof is taken. The panel is drawn by stake, since the faulty are bounded in
// stake and not in number. If they hold a third of it, and the relays three quarters, one panel in 700 has nobody else.
const panelSize = 8

// A block's seal may also be by keys that have since been replaced, which an attacker may have gathered. A ledger that took
// a block which they had forged could never follow the true chain. So such a block counts once relays with a third of the
// present stake have sent it. If they don't, it waits long enough for a checkpoint to be tried instead.

// An answer has been verified.
type answer struct {
	accept func(now time.Time)
	source *source
	// reach is the height that its first proof reaches if that proof is long, and otherwise 0.
	reach uint64
	// forgeable are its blocks that retired keys could have sealed.
	forgeable []chain.Hash
}

// A doubt is the answers to a request, while they wait for a better one.
type doubt struct {
	answers []answer
	// senders are the peers that have sent each forgeable block.
	senders map[chain.Hash]stake.Set
	// panel are the peers that have yet to answer.
	panel []*source
	since time.Time
}

// examine finds what is doubtful in the body of a true answer. Repairs are spared the wait for a third of stake, since few
// have old blocks, and what they fetch is replaced if the next block doesn't name it.
func (a *answer) examine(network *chain.Network, query message, body []byte) {
	var proofs []*chain.Finality
	switch query.kind {
	case askBlocks:
		listing, _ := splitRange(query, body)
		listed, _ := decodeBlocks(listing)
		if first := listed[0].Final.Finality; first.IsLong() {
			a.reach = first.Reach()
		}
		for _, block := range withoutPadding(listed) {
			proofs = append(proofs, block.Final.Finality)
		}
	case askManifest:
		proofs = replica.ManifestProofs(body)
	}
	for _, proof := range proofs {
		if !query.patient && !network.AreCredible(proof.Seal) {
			a.forgeable = append(a.forgeable, proof.Headers[1].Hash()) // The child's hash covers the block and its results.
		}
	}
}

// withoutPadding cuts a listing before the first long proof that reaches beyond the first block's. That block will begin
// another listing, so only a listing's first proof needs to be doubted.
func withoutPadding(listed []replica.PastBlock) []replica.PastBlock {
	for i, block := range listed {
		if isPadded(block.Final, listed[0].Final) {
			return listed[:i]
		}
	}
	return listed
}

func isPadded(block, first chain.FinalBlock) bool {
	return block.Finality.IsLong() && block.Finality.Reach() > first.Finality.Reach()
}

// consider takes a true answer.
func (f *fetcher) consider(now time.Time, r *request, next answer) {
	if r.doubt == nil {
		r.doubt = &doubt{senders: map[chain.Hash]stake.Set{}, since: now}
		if next.reach > 0 || len(next.forgeable) > 0 {
			r.doubt.panel = f.drawPanel(now, r, next)
		}
	} else if best := f.best(r.doubt); next.reach < best.reach {
		r.demote(now, best.source)
	} else if next.reach > best.reach {
		r.demote(now, next.source)
	}
	d := r.doubt
	for _, block := range next.forgeable {
		senders := d.senders[block]
		senders.Add(next.source.peer)
		d.senders[block] = senders
	}
	d.answers, d.panel = append(d.answers, next), slices.DeleteFunc(d.panel, func(each *source) bool { return each == next.source })
	f.settle(now, r)
}

// demote is for a peer whose proof was longer than another's. For a repair it doesn't rest, since the next height's panel would
// wait for it: after a stall, honest peers may differ so for thousands of heights.
func (r *request) demote(now time.Time, peer *source) {
	if r.query.patient {
		peer.slowBy(unavailableRest)
	} else {
		peer.refused(now, unavailableRest)
	}
}

// lack returns how much more stake must send an answer's blocks, for an honest relay to be among the senders of each.
func (f *fetcher) lack(d *doubt, of answer) (most uint64) {
	for _, block := range of.forgeable {
		enough := f.table.Total() - stake.Quorum(f.table.Total()) + 1
		most = max(most, enough-min(enough, f.table.Sum(d.senders[block])))
	}
	return most
}

func (f *fetcher) best(d *doubt) answer {
	return slices.MinFunc(d.answers, func(a, b answer) int {
		return cmp.Or(cmp.Compare(f.lack(d, a), f.lack(d, b)), cmp.Compare(a.reach, b.reach))
	})
}

// drawPanel draws among the peers that have the block, and the relays that have yet to say what they have. For a forgeable
// block it draws a quorum if it can, half of which is honest.
func (f *fetcher) drawPanel(now time.Time, r *request, doubted answer) (panel []*source) {
	draws := map[*source]float64{}
	for i, each := range slices.Concat(f.all, f.guests) {
		mayServe := r.servedBy(each.holdings) || each.holdings == holdings{} && i < len(f.all)
		if mayServe && each != doubted.source && f.Health.State(each.peer, now).Reachable() {
			panel, draws[each] = append(panel, each), f.random.ExpFloat64()/float64(f.table.Of(each.peer)+1)
		}
	}
	slices.SortStableFunc(panel, func(a, b *source) int { return cmp.Compare(draws[a], draws[b]) })
	size, held := panelSize, uint64(0)
	for i := 0; len(doubted.forgeable) > 0 && i < len(panel) && held < stake.Quorum(f.table.Total()); i++ {
		size, held = max(size, i+1), held+f.table.Of(panel[i].peer)
	}
	return panel[:min(len(panel), size)]
}

// settle accepts a request's best answer, unless a better one may still come.
func (f *fetcher) settle(now time.Time, r *request) {
	d := r.doubt
	if d == nil || r.ended {
		return
	}
	best, waited := f.best(d), now.Sub(d.since)
	settled := best.reach == 0 || len(d.panel) == 0 || r.checking == 0 && waited >= doubtPatience
	if f.lack(d, best) > 0 {
		settled = r.checking == 0 && waited >= forgeablePatience
	}
	if settled {
		f.withdraw(r)
		best.accept(now)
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
