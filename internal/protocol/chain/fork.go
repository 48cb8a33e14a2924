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
	if !f.conflicts() {
		return errors.New("the seals do not conflict")
	}
	for _, seal := range []*Certificate{f.Lower, f.Higher} {
		signers, err := network.For(seal.Electorate)
		if err == nil {
			err = signers.Within(nil).VerifyCertificate(seal)
		}
		if err != nil {
			return err
		}
	}
	if !network.AreCredible(f.Lower, f.Higher) {
		return ErrRetiredKeys
	}
	return nil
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
	return out
}

// ReadFork reads what Fork.Append wrote.
func ReadFork(r *wire.Reader) *Fork {
	fork := &Fork{Lower: ReadCertificate(r), Higher: ReadCertificate(r)}
	for count := r.Count(MaxFinalityHeaders); count > 0 && r.Err() == nil; count-- {
		fork.Between = append(fork.Between, ReadHeader(r))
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

// AreCredible reports whether an honest validator has signed each of these verified seals, even if every key that has
// been replaced or retired is in an attacker's hands. That is so if the seal's table is still in force, or if signers who
// still have the same keys hold a third of the latest table's stake. Most changes leave most keys as they were, so a
// seal stays credible through many of them. A nil seal stands for that of the origin.
func (n *Network) AreCredible(seals ...*Certificate) bool {
	return !slices.ContainsFunc(seals, func(seal *Certificate) bool {
		return seal != nil && n.hasRetired(seal.Electorate) && !n.hasPresentSigners(seal)
	})
}

func (n *Network) hasPresentSigners(seal *Certificate) bool {
	then, err := n.For(seal.Electorate)
	if err != nil {
		return false
	}
	now, held := n.Directory.Current(), uint64(0)
	for signer := range seal.Signers.All() {
		if then.Table.Has(signer) && *then.next.VoteKeys[signer] == *now.next.VoteKeys[signer] {
			held += now.Table.Of(signer)
		}
	}
	return held > now.Table.Total()-stake.Quorum(now.Table.Total())
}
