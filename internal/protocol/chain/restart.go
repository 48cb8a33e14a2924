package chain

import (
	"fmt"
	"slices"
)

// ErrGivenUp means that a block or a handover is not of the chain that a restart has kept. It is an ErrOutOfTerm, so it
// doesn't show that whoever sent it is at fault.
var ErrGivenUp error = givenUpError{}

type givenUpError struct{}

func (givenUpError) Error() string { return "it is of a chain that was given up" }
func (givenUpError) Unwrap() error { return ErrOutOfTerm }

// A Cut is where a restart ends the say of all earlier tables. Their blocks count only up to the base, and a new table
// goes on from there, at the same heights as any blocks that are given up.
type Cut struct {
	// Epoch is the one that the restart makes.
	Epoch uint32
	// Base is the last block that is kept. It is a closing block, so its header is all there is to it.
	Base Header
	// Kept are the hashes of the blocks just below the base, lowest first. They tell the kept chain from a rival. Below
	// them there is taken to be no rival.
	Kept []Hash
}

// Common returns the last height that the kept chain is taken to share with any other.
func (c *Cut) Common() uint64 { return max(c.Base.Height, 1) - 1 - uint64(len(c.Kept)) }

// Keeps reports whether a block of an earlier table stays on the chain.
func (c *Cut) Keeps(height uint64, block Hash) bool {
	switch {
	case height >= c.Base.Height:
		return height == c.Base.Height && block == c.Base.Hash()
	case height > c.Common():
		return block == c.Kept[height-c.Common()-1]
	}
	return true
}

// Seal returns the base's seal. It has no signers: the restart vouches for it.
func (c *Cut) Seal() *Certificate { return &Certificate{Statement: c.Base.Statement(Seal)} }

// Block returns the base. The restart vouches for its validation too, which may have been lost.
func (c *Cut) Block() *Block {
	return &Block{Header: c.Base, Validation: &Certificate{Statement: c.Base.Statement(Execute)}}
}

// Cuts returns those of the known restarts, oldest first. Don't modify them.
func (n *Network) Cuts() []Cut {
	if n.Directory == nil {
		return nil
	}
	return n.Directory.Cuts()
}

// IsBeforeRestart reports whether a restart has ended an electorate's say.
func (n *Network) IsBeforeRestart(electorate Electorate) bool {
	cuts := n.Cuts()
	return len(cuts) > 0 && electorate < Alone(cuts[len(cuts)-1].Epoch)
}

// Keeps reports whether no known restart has given up a block.
func (n *Network) Keeps(header *Header) bool {
	return !n.IsBeforeRestart(header.Electorate) || !n.GivesUp(header.Statement(Seal))
}

// GivesUp reports whether a known restart has given up the block that a statement is about.
func (n *Network) GivesUp(statement Statement) bool {
	return slices.ContainsFunc(n.Cuts(), func(cut Cut) bool {
		return statement.Electorate < Alone(cut.Epoch) && !cut.Keeps(statement.Height, statement.Block)
	})
}

// ElectorateAfter returns who votes on a block's children. That is what its header says, unless it is the base of a restart.
func (n *Network) ElectorateAfter(parent *Header) Electorate {
	for _, cut := range slices.Backward(n.Cuts()) {
		if cut.Base == *parent {
			return Alone(cut.Epoch)
		}
	}
	return parent.ChildElectorate()
}

// hasVotedAfter reports whether an electorate has ever had the vote on a block's children. A proof of finality that was made
// before a restart stays true of a block that is kept, though its later headers may be given up.
func (n *Network) hasVotedAfter(parent *Header, electorate Electorate) bool {
	return electorate == parent.ChildElectorate() ||
		slices.ContainsFunc(n.Cuts(), func(cut Cut) bool { return cut.Base == *parent && Alone(cut.Epoch) == electorate })
}

// RestsOn returns the latest epoch on whose word a verified proof rests. That may be later than its block's: a new table can
// seal an old block, and a restart vouches for its own base, with the results in it.
func (f *Finality) RestsOn(network *Network) uint32 {
	f = f.asRestarted(network)
	latest := f.Headers[len(f.Headers)-1].Electorate.Epoch()
	for _, certificate := range []*Certificate{f.Validation, f.Seal} {
		if cut := network.vouching(certificate); cut != nil {
			latest = max(latest, cut.Epoch)
		}
	}
	return latest
}

// vouching returns the first restart that vouches for a certificate in place of signers, or nil.
func (n *Network) vouching(certificate *Certificate) *Cut {
	for _, cut := range n.Cuts() {
		if certificate.isUnsigned() && cut.Base.Statement(certificate.Kind) == certificate.Statement {
			return &cut
		}
	}
	return nil
}

// isUnsigned reports whether a certificate has the form of those that a restart vouches for.
func (c *Certificate) isUnsigned() bool {
	return (c.Kind == Seal || c.Kind == Execute) && c.Signers.Len() == 0 && c.Sum == Certificate{}.Sum
}

// verifyUnsigned checks that a restart vouches for a certificate that has no signers.
func (n *Network) verifyUnsigned(certificate *Certificate) error {
	if n.vouching(certificate) != nil {
		return nil
	}
	return fmt.Errorf("the %s certificate has no signers, and no known restart vouches for it: %w", certificate.Kind, ErrUnknownElectorate)
}
