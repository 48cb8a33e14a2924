package chain

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxFinalityHeaders bounds the headers in a proof of finality. A proof needs two headers, and one more for each height
// in a row that went unsealed.
const MaxFinalityHeaders = 1 << 14

// usualFinalityHeaders is enough for a proof unless several heights in a row went unsealed.
const usualFinalityHeaders = 6

// Finality proves that a block is final, and what executing it did.
type Finality struct {
	// Headers are the final block's header, and then those of one or more of its descendants, in order.
	Headers []Header
	// Validation is the final block's: see Block.Validation.
	Validation *Certificate
	// Seal makes the block irrevocable. Usually it is a seal of the last header. It then seals the block as an
	// ancestor, and also serves as the attestation of a later block, which finality needs.
	Seal *Certificate
	// Attestation attests the second and last header. It is there only if Seal is of the first header, and is nil otherwise.
	Attestation *Certificate
}

// Header returns the final block's header.
func (f *Finality) Header() *Header { return &f.Headers[0] }

// Results returns what executing the final block did, as its child records it.
func (f *Finality) Results() Results { return f.Headers[1].Results }

// Sealed returns the header that Seal is of.
func (f *Finality) Sealed() *Header {
	if f.Attestation != nil {
		return f.Header()
	}
	return &f.Headers[len(f.Headers)-1]
}

// IsLong reports whether the proof has more headers than is usual. Any later seal makes a true proof, with the headers in
// between, so a peer can pad one without forging anything. Whoever is to store a long proof should look for a shorter.
func (f *Finality) IsLong() bool { return len(f.Headers) > usualFinalityHeaders }

// Reach returns the height of the last header.
func (f *Finality) Reach() uint64 { return f.Headers[len(f.Headers)-1].Height }

// Latest returns the certificate of the last header.
func (f *Finality) Latest() *Certificate {
	if f.Attestation != nil {
		return f.Attestation
	}
	return f.Seal
}

// Verify checks the whole proof against nothing but the genesis and the handovers since.
func (f *Finality) Verify(network *Network) error {
	if err := f.verifyShape(network); err != nil {
		return err
	}
	if f.isGivenUp(network) {
		return fmt.Errorf("the block of height %d: %w", f.Header().Height, ErrGivenUp)
	}
	f = f.asRestarted(network)
	for i := range f.Headers {
		// Every header is checked with the final block's time, since that is the only time that the proof is shown for.
		if err := network.verifyTerm(f.Headers[i].Electorate, f.Headers[i].Height, f.Header().Time); err != nil {
			if errors.Is(err, ErrOutOfTerm) && !network.Keeps(&f.Headers[i]) { // The block may stand: see Fate.
				return fmt.Errorf("the block of height %d, by which it is proven: %w", f.Headers[i].Height, ErrGivenUp)
			}
			return err
		}
	}
	if err := network.verifyValidation(f.Header(), f.Validation, (*Network).proofThreshold); err != nil {
		return err
	}
	if f.Attestation != nil {
		if err := network.verifyCertificate(f.Attestation, (*Network).Threshold); err != nil {
			return err
		}
	}
	return network.verifyCertificate(f.Seal, (*Network).Threshold)
}

func (f *Finality) verifyShape(network *Network) error {
	if len(f.Headers) < 2 {
		return errors.New("not final: there is no later block")
	}
	for i, child := range f.Headers[1:] {
		if parent := &f.Headers[i]; child.Parent != parent.Hash() || child.Height != parent.Height+1 {
			return fmt.Errorf("the header of height %d does not follow the one before it", child.Height)
		} else if !network.hasVotedAfter(parent, child.Electorate) {
			_, unknown := network.For(child.Electorate) // It may be that of a restart.
			return errors.Join(fmt.Errorf("the header of height %d does not follow the one before it", child.Height), unknown)
		}
	}
	last, sealed := &f.Headers[len(f.Headers)-1], f.Sealed()
	if f.Attestation != nil && f.Attestation.Statement != last.Statement(Attest) {
		return errors.New("not final: the later block is not attested")
	}
	if f.Attestation != nil && (len(f.Headers) > 2 || !IsFirstChild(f.Attestation.Statement)) {
		return errors.New("not final: the block that records its results can still be replaced")
	}
	if f.Seal == nil || f.Seal.Statement != sealed.Statement(Seal) {
		return errors.New("not final: the block is not sealed")
	}
	return nil
}

// IsFirstChild reports whether a block has the lowest iteration that a child of its parent can have. If its parent is
// irrevocable, an attestation then makes it so too, since only a lower iteration can replace an attested block.
//
// A proof takes its results from the final block's child. Two builds may give two children different results, so a
// child that can still be replaced proves nothing.
func IsFirstChild(block Statement) bool {
	return block.Iteration == 0 || IsClosing(block.Height) && block.Iteration == block.ParentIteration
}

// Append appends the proof's encoding.
func (f *Finality) Append(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(f.Headers)))
	for i := range f.Headers {
		out = f.Headers[i].Append(out)
	}
	return AppendOptional(f.Seal.Append(f.Validation.Append(out)), f.Attestation)
}

// ReadFinality reads what Finality.Append wrote.
func ReadFinality(r *wire.Reader) *Finality {
	finality := new(Finality)
	for count := r.Count(MaxFinalityHeaders); count > 0 && r.Err() == nil; count-- {
		finality.Headers = append(finality.Headers, ReadHeader(r))
	}
	if len(finality.Headers) < 2 {
		r.Fail("not final: there is no later block")
	}
	finality.Validation, finality.Seal, finality.Attestation = ReadCertificate(r), ReadCertificate(r), ReadOptional(r)
	return finality
}

// A FinalBlock is a block with the proof that it is final. Only the origin, the block of height 0, has no proof.
type FinalBlock struct {
	*Block
	Finality *Finality
}

// Seal returns the seal in the block's proof, or nil for the origin.
func (b FinalBlock) Seal() *Certificate {
	if b.Finality == nil {
		return nil
	}
	return b.Finality.Seal
}

// Verify checks the proof, and that it is of this block.
func (b FinalBlock) Verify(network *Network) error {
	if err := b.Finality.Verify(network); err != nil {
		return err
	}
	if b.Header != *b.Finality.Header() || !b.HasItsContents() {
		return errors.New("the proof is of another block")
	}
	return nil
}

// Append appends the encoding of any final block but the origin.
func (b FinalBlock) Append(out []byte) []byte {
	return b.appendContents(b.Finality.Append(out))
}

// ReadFinalBlock reads what FinalBlock.Append wrote.
func ReadFinalBlock(r *wire.Reader) FinalBlock {
	finality := ReadFinality(r)
	block := &Block{Validation: finality.Validation}
	block.readContents(r)
	if r.Err() == nil {
		block.Header = *finality.Header()
	}
	return FinalBlock{block, finality}
}
