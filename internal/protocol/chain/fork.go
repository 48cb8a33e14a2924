package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

var (
	// ErrFork means that the promise of finality is broken: a third of stake or more is malicious, or has forgotten its votes.
	ErrFork = errors.New("two final blocks conflict")
	// ErrRetiredKeys means that a seal shows nothing, since keys that are no longer in use could have forged it.
	ErrRetiredKeys = errors.New("the keys of a retired table could have forged it")
	// ErrForkResolved means that the operators have chosen between the chains of a fork.
	ErrForkResolved = errors.New("that fork has been resolved")
	errNoConflict   = errors.New("the seals do not conflict")
)

// A Lineage is a seal, with the headers that are known of its block and of that block's nearest ancestors, lowest first.
type Lineage struct {
	Seal    *Certificate
	Headers []Header
}

// Lineage returns what a block's proof shows to be irrevocable. The origin's is empty.
func (b FinalBlock) Lineage() Lineage {
	if b.Finality == nil {
		return Lineage{}
	}
	return Lineage{b.Finality.Seal, b.Finality.Headers}
}

// A Fork proves that two blocks are sealed, of which neither descends from the other. Anyone who has the handovers can
// check it, whichever chain they are on. As an error it is an ErrFork.
type Fork struct {
	Lower, Higher *Certificate
	// Between are the headers from the height above Lower's up to Higher's. There are none if Higher is of an earlier
	// electorate, since no block's descendant is.
	Between []Header
	// Changes are there if the chains have replaced one table in two ways, so that neither knows the other's electorate.
	// The seals are then those of the two handovers, in any order of height, and these are their changes, encoded.
	// If only Lower's chain has replaced the table, there may be one: Lower is then that handover's seal.
	Changes [][]byte
}

// FindFork returns the fork that two lineages show if their seals are true, or nil.
func FindFork(a, b Lineage) *Fork {
	if a.Seal == nil || b.Seal == nil {
		return nil
	}
	if a.Seal.Height > b.Seal.Height {
		a, b = b, a
	}
	fork := &Fork{Lower: a.Seal, Higher: b.Seal}
	if b.Seal.Electorate >= a.Seal.Electorate {
		outside := func(header Header) bool { return header.Height <= a.Seal.Height || header.Height > b.Seal.Height }
		fork.Between = slices.DeleteFunc(slices.Clone(b.Headers), outside)
	}
	if !fork.conflicts() {
		return nil
	}
	return fork
}

func (f *Fork) conflicts() bool {
	lower, higher := f.Lower, f.Higher
	switch {
	case lower.Kind != Seal || higher.Kind != Seal || higher.Height < lower.Height:
		return false
	case len(f.Between) == 0:
		return higher.Block != lower.Block && (higher.Height == lower.Height || higher.Electorate < lower.Electorate)
	case uint64(len(f.Between)) != higher.Height-lower.Height || f.Between[0].Parent == lower.Block:
		return false
	}
	hash := higher.Block
	for i, header := range slices.Backward(f.Between) {
		if header.Hash() != hash || header.Height != lower.Height+1+uint64(i) {
			return false
		}
		hash = header.Parent
	}
	return true
}

// Verify checks the proof. It doesn't hold a seal to its table's term, since the two chains may have handed over at
// different heights.
func (f *Fork) Verify(network *Network) error {
	if f.IsResolved(network) {
		return ErrForkResolved
	}
	lower, higher, err := f.electorates(network)
	if err != nil {
		return err
	}
	if err := errors.Join(lower.Within(nil).VerifyCertificate(f.Lower), higher.Within(nil).VerifyCertificate(f.Higher)); err != nil {
		return err
	}
	if !network.hasPresentSigners(lower, f.Lower) || !network.hasPresentSigners(higher, f.Higher) {
		return ErrRetiredKeys
	}
	return nil
}

// IsResolved reports whether either seal is from before a restart, or is no higher than a chain that was given up without one.
// A proof stays true for ever, so any one peer could otherwise halt the chain that was kept, again and again.
func (f *Fork) IsResolved(network *Network) bool {
	return network.IsBeforeRestart(min(f.Lower.Electorate, f.Higher.Electorate)) ||
		network.Directory != nil && min(f.Lower.Height, f.Higher.Height) <= network.Directory.ResolvedTo()
}

// electorates returns those who should have signed the two seals. It fails if the seals would prove nothing even so.
func (f *Fork) electorates(network *Network) (lower, higher *Network, err error) {
	var errs [2]error
	switch {
	case len(f.Changes) == 0 && f.conflicts():
		lower, errs[0] = network.For(f.Lower.Electorate)
		higher, errs[1] = network.For(f.Higher.Electorate)
	case len(f.Changes) == 1 && f.conflicts() && network.Directory != nil:
		lower, errs[0] = network.Directory.Joint(f.Changes[0])
		higher, errs[1] = network.For(f.Higher.Electorate)
	case len(f.Changes) == 2 && f.Lower.Kind == Seal && f.Higher.Kind == Seal && network.Directory != nil:
		lower, errs[0] = network.Directory.Joint(f.Changes[0])
		higher, errs[1] = network.Directory.Joint(f.Changes[1])
		if errs == [2]error{} && (lower.old.ID != higher.old.ID || lower.Epoch == higher.Epoch) {
			errs[0] = errNoConflict
		}
	default:
		errs[0] = errNoConflict
	}
	return lower, higher, errors.Join(errs[:]...)
}

func (f *Fork) Error() string {
	return fmt.Sprintf("%v: block %v of height %d, and block %v of height %d", ErrFork, f.Lower.Block, f.Lower.Height, f.Higher.Block, f.Higher.Height)
}

func (f *Fork) Unwrap() error { return ErrFork }

// Append appends the proof's encoding.
func (f *Fork) Append(out []byte) []byte {
	out = binary.AppendUvarint(f.Higher.Append(f.Lower.Append(out)), uint64(len(f.Between)))
	for i := range f.Between {
		out = f.Between[i].Append(out)
	}
	out = binary.AppendUvarint(out, uint64(len(f.Changes)))
	for _, change := range f.Changes {
		out = wire.AppendBytes(out, change)
	}
	return out
}

// ReadFork reads what Fork.Append wrote.
func ReadFork(r *wire.Reader) *Fork {
	fork := &Fork{Lower: ReadCertificate(r), Higher: ReadCertificate(r)}
	for count := r.Count(MaxFinalityHeaders); count > 0 && r.Err() == nil; count-- {
		fork.Between = append(fork.Between, ReadHeader(r))
	}
	for count := r.Count(2); count > 0 && r.Err() == nil; count-- {
		fork.Changes = append(fork.Changes, slices.Clone(r.Bytes(r.Remaining())))
	}
	return fork
}

// DecodeFork reads exactly one proof.
func DecodeFork(data []byte) (*Fork, error) {
	r := wire.NewReader(data)
	fork := ReadFork(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("not the proof of a fork: %w", err)
	}
	return fork, nil
}

// AreCredible reports whether an honest validator has signed each of these verified certificates, even if every key that
// has been replaced or retired is in an attacker's hands. That is so if its table is still in force, or if signers who
// still have the same keys hold a third of the latest table's stake. Most changes leave most keys as they were, so a
// seal stays credible through many of them. Nil stands for the seal of the origin.
func (n *Network) AreCredible(certificates ...*Certificate) bool {
	return !slices.ContainsFunc(certificates, func(certificate *Certificate) bool {
		if certificate == nil || !n.HasRetired(certificate.Electorate) {
			return false
		}
		if certificate.isUnsigned() {
			return false // The operators vouch for it.
		}
		then, err := n.For(certificate.Electorate)
		return err != nil || !n.hasPresentSigners(then, certificate)
	})
}

// StillHasKey reports whether a validator has a key with which it voted in an electorate, so that retired keys can't forge
// its vote.
func (n *Network) StillHasKey(validator stake.Index, electorate Electorate) bool {
	if !n.HasRetired(electorate) {
		return true
	}
	then, err := n.For(electorate)
	return err == nil && n.Directory.Current().sharesKey(then, validator)
}

// hasPresentSigners reports whether a third of the latest table's stake signed a certificate of an electorate, with the
// keys that it has now.
func (n *Network) hasPresentSigners(then *Network, certificate *Certificate) bool {
	now, held := n, uint64(0)
	if n.Directory != nil {
		now = n.Directory.Current()
	}
	for signer := range certificate.Signers.All() {
		if now.sharesKey(then, signer) {
			held += now.Table.Of(signer)
		}
	}
	return held > now.Table.Total()-stake.Quorum(now.Table.Total())
}

func (n *Network) sharesKey(then *Network, validator stake.Index) bool {
	isIn := func(table *Membership) bool {
		return int(validator) < min(len(table.VoteKeys), len(n.next.VoteKeys)) && *table.VoteKeys[validator] == *n.next.VoteKeys[validator]
	}
	return isIn(then.old) || isIn(then.next)
}
