package epoch

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// If the chain forks, each side may replace the table in its own way. Neither can then check the other's seals. But the
// two handovers prove the fork, to anyone who knows the table that both replace.

// Knows reports whether a handover proves the epoch with this id, or it is that of the genesis.
func (h *History) Knows(id Hash) bool {
	_, known := h.numberOf(id)
	return known
}

func (h *History) numberOf(id Hash) (number uint32, known bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if place := slices.IndexFunc(h.entries, func(e entry) bool { return e.id == id }); place >= 0 {
		return h.entries[place].number, true
	}
	return 0, false
}

// ForkWith returns the proof that the chain has forked, if a handover for which Extend gave ErrConflict is a true one.
func (h *History) ForkWith(rival *Handover) *chain.Fork {
	base, _ := h.numberOf(rival.Change.Base)
	own := h.Handovers(base, 1)[0]
	return &chain.Fork{Lower: own.Seal, Higher: rival.Seal, Changes: [][]byte{own.Change.Append(nil), rival.Change.Append(nil)}}
}

// ForkPast returns the proof that the chain has forked, if a seal is a true one of a table that had retired by its height,
// or else nil. The proof holds the change, since the seal's own chain has never heard of it.
func (h *History) ForkPast(seal *chain.Certificate) *chain.Fork {
	next := h.Handovers(seal.Electorate.Epoch(), 1)
	if len(next) == 0 || h.first.IsBeforeRestart(seal.Electorate) || seal.Height < next[0].Seal.Height {
		return nil
	}
	return &chain.Fork{Lower: next[0].Seal, Higher: seal, Changes: [][]byte{next[0].Change.Append(nil)}}
}

// Joint implements chain.Directory.
func (h *History) Joint(encoded []byte) (*chain.Network, error) {
	r := wire.NewReader(encoded)
	change := ReadChange(r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	number, known := h.numberOf(change.Base)
	if !known {
		return nil, chain.ErrUnknownElectorate
	}
	base, _ := h.Epoch(number)
	next, err := base.amend(h.scheme, change, (*Draft).prove)
	if err != nil {
		return nil, err
	}
	return h.jointly(base, next)
}

// ResolveForks takes the operator's word that every chain but one has been given up, and that those ended by a height. That
// is how forks were resolved before there were restarts, and they must stay resolved.
func (h *History) ResolveForks(height uint64) { h.resolvedTo.Store(height) }

// ResolvedTo implements chain.Directory.
func (h *History) ResolvedTo() uint64 { return h.resolvedTo.Load() }

// IsGivenUp reports whether a final block of the chain that was kept shows a handover to be of another, which ended by
// resolvedTo. That block is no lower, and yet of an earlier table.
func (h *Handover) IsGivenUp(kept *chain.Header, resolvedTo uint64) bool {
	return h.Header.Height <= min(kept.Height, resolvedTo) && kept.Electorate < h.Header.Electorate
}

// Keep takes a final block of the chain that was kept. From then on Extend refuses the handovers that it shows to be given up.
func (h *History) Keep(final chain.Header) { h.kept.Store(&final) }
