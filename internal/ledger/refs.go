package ledger

import (
	"cmp"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// RefKey stands for a sender's ref.
type RefKey = instruction.RefKey

// Why an instruction can't use its ref. It then gets no outcome.
var (
	ErrCheckedAhead = instruction.CheckedAhead.At("checked", "is a height that this node has yet to reach; send it again")
	ErrUsed         = instruction.Used.At("ref", "has been used, perhaps by this very instruction; its sender's history has the receipt")
	ErrCheckHistory = instruction.CheckHistory.At("checked", "is too low, since the ledger may have forgotten a use of the ref; look for it in the sender's history")
)

// checkRef returns why the block of some height, if it began with this state, would not let an instruction use its ref.
func (r *registry) checkRef(name refs.Name, checked, height uint64) error {
	switch {
	case checked >= height:
		return ErrCheckedAhead
	case r.isUsed(name):
		return ErrUsed
	case checked < r.refs.Bar(name):
		return ErrCheckHistory
	}
	return nil
}

// checkCosigners is checkRef for an instruction's cosigners. first is the chain's first protocol version, and now the block's time.
func (r *registry) checkCosigners(in *instruction.Instruction, first, protocol uint32, now int64, height uint64) error {
	if err := cmp.Or(in.CheckPledgeLength(protocol), in.CheckCosigners(protocol, now), checkUndated(in, first, protocol, now)); err != nil {
		return err
	}
	for i := 1; i < len(in.Signatures); i++ {
		s := &in.Signatures[i]
		if s.Ref == "" {
			continue
		}
		switch r.checkRef(refs.NameOf(s.Member, s.Ref), r.Believed(s.Checked), height) {
		case ErrCheckedAhead:
			return ErrCheckedAhead
		case ErrUsed:
			return instruction.CosignAgain.At("signatures", "member %d has voided or used %q, the ref under which it cosigned", s.Member, s.Ref)
		case ErrCheckHistory:
			return instruction.CosignAgain.At("signatures", "the ledger may have forgotten a use of member %d's ref %q, so it must cosign again, online", s.Member, s.Ref)
		}
	}
	return nil
}

func (r *registry) checkedOf(in *instruction.Instruction) uint64 {
	checked := r.Believed(in.Checked)
	if r.users.VouchesFor(in) {
		return max(checked, r.refs.Horizon(in.By))
	}
	return checked
}

// Believed returns the height up to which a signer's claim to have checked its ref holds on this chain.
func (r *registry) Believed(checked uint64) uint64 {
	return instruction.CheckedHeight(checked, int(r.amendments.Epoch.Restarts), r.amendments.Epoch.CommonHeight)
}

func (r *registry) isUsed(name refs.Name) bool {
	return r.refs.Has(name) || r.openUnder(name.Key) != nil
}

// IsTaken implements trades.Rest.
func (r *registry) IsTaken(sender uint64, ref string) bool {
	name := refs.NameOf(sender, ref)
	return r.isUsed(name) && r.users.OpenUnder(name.Key) == nil
}

// FinalRefs is what the state knew of refs after a committed block. It never changes, and reading it takes no lock.
type FinalRefs struct {
	Height uint64
	state  *registry
	// firstProtocol is the Ledger's.
	firstProtocol uint32
}

// FinalRefs describes the last committed block.
func (l *Ledger) FinalRefs() FinalRefs {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	final := l.layers[l.final]
	return FinalRefs{final.Height, new(final.registry), l.firstProtocol}
}

// CheckedLead is how far above its final height a node admits a Checked. A desk may have seen a block or two at another
// node that are about to be final at this one.
const CheckedLead = 4

// Check is the admission check of a ref, with a height from CheckedOf. It returns nil, ErrCheckedAhead, ErrUsed or ErrCheckHistory.
func (f FinalRefs) Check(name refs.Name, checked uint64) error {
	return f.state.checkRef(name, checked, f.Height+CheckedLead+1)
}

// CheckCosigners is the admission check of an instruction's cosignatures and their refs, and of what its form needs
// a later protocol version for.
func (f FinalRefs) CheckCosigners(in *instruction.Instruction) error {
	if len(in.Signatures) < 2 && !in.Kind.IsPledging() {
		return nil
	}
	return f.state.checkCosigners(in, f.firstProtocol, f.state.amendments.Epoch.Version, f.state.Time, f.Height+CheckedLead+1)
}

// CheckedOf returns the height by which to judge an instruction: that of its Checked, or a higher one that the ledger vouches for.
func (f FinalRefs) CheckedOf(in *instruction.Instruction) uint64 { return f.state.checkedOf(in) }

// Believed returns the height that a Checked stands for on this chain.
func (f FinalRefs) Believed(checked uint64) uint64 { return f.state.Believed(checked) }

// IsUsed reports whether the ledger remembers a use of a ref.
func (f FinalRefs) IsUsed(name refs.Name) bool { return f.state.isUsed(name) }

// Bar returns the last height at which a ref can have had a use that the ledger has forgotten, or 0 if it had none.
func (f FinalRefs) Bar(name refs.Name) uint64 { return f.state.refs.Bar(name) }

// Open returns the body and the newest leaf of the open instruction under a ref. The body is nil if there is none.
func (f FinalRefs) Open(key RefKey) (body []byte, newest Ref) {
	if open := f.state.openUnder(key); open != nil {
		return open.Body, open.Newest
	}
	return nil, Ref{}
}

// PendingUse returns the height of the block that uses a ref, if that block is not committed.
func (l *Ledger) PendingUse(name refs.Name) (height uint64, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := l.final + 1; i < len(l.layers); i++ {
		if l.layers[i].refs.Has(name) && !l.layers[i-1].refs.Has(name) {
			return l.layers[i].Height, true
		}
	}
	return 0, false
}

func encodeRefs(e codec.Encoder, memory *refs.Memory) {
	for part := range memory.Parts() {
		e.Sized(part)
	}
}

// OpenUnder returns the open instruction that has a ref, or nil.
func (r *registry) openUnder(key RefKey) *state.OpenInstruction {
	return cmp.Or(r.payouts.OpenUnder(key), r.register.OpenUnder(key), r.users.OpenUnder(key))
}
