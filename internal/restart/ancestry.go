package restart

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// An Ancestry proves that a restart's base was ratified, and that the blocks which it keeps are that one's ancestors.
//
// Halts promise nothing of any other base, and a signed restart certifies whatever results its base names. So those who sign
// check this, and need not trust whoever drafted it.
type Ancestry struct {
	// Certificate shows that the base, or a descendant, is ratified.
	Certificate *chain.Certificate
	// Headers lead from that block down through the base, to the child of the lowest block that is kept.
	Headers []chain.Header
	// Later and Change make the certificate's electorate known, if the restart's own handovers don't.
	Later  []*epoch.Handover
	Change *epoch.Change
}

// verify checks the proof. The history ends with the epoch that the restart replaces, and stays as it is.
func (a *Ancestry) verify(terms *epoch.Restart, history *epoch.History) error {
	if terms.Base == history.First().Origin.Header && len(terms.Kept) == 0 { // The genesis file proves it.
		return nil
	}
	next, kept := a.Certificate.Block, line(nil)
	for i, header := range a.Headers {
		if header.Hash() != next {
			return fmt.Errorf("the header of height %d is not that of the block above", header.Height)
		}
		if next = header.Parent; header == terms.Base {
			kept = a.Headers[i:]
		}
	}
	if kept == nil || !a.Certificate.Kind.ShowsRatified() {
		return errors.New("no certificate leads to it")
	}
	for height := terms.Common() + 1; height < terms.Base.Height; height++ {
		if hash, known := kept.at(height); !known || !terms.Keeps(height, hash) {
			return fmt.Errorf("the block that it keeps at height %d is not its ancestor", height)
		}
	}
	history = history.Fork()
	for _, handover := range a.Later {
		if err := history.Extend(handover); err != nil {
			return err
		}
	}
	if a.Change != nil {
		if err := history.Propose(a.Change); err != nil {
			return err
		}
	}
	return history.First().VerifyCertificate(a.Certificate)
}

// Prove returns the ancestry of the restart that Draft has returned, last among these handovers.
func (s *Survey) Prove(handovers []*epoch.Handover) (*Ancestry, error) {
	terms := handovers[len(handovers)-1].Change.Restart
	history, err := follow(s.origin, handovers[:len(handovers)-1])
	if err != nil {
		return nil, err
	}
	if terms.Base == history.First().Origin.Header {
		return &Ancestry{Certificate: handovers[len(handovers)-1].Seal}, nil
	}
	var certificates []*chain.Certificate
	laters := [][]*epoch.Handover{nil}
	for _, each := range s.sources {
		certificates = append(certificates, each.certificates...)
	}
	for _, other := range s.lines {
		laters = append(laters, other.Handovers(history.Latest().Number, math.MaxInt))
	}
	slices.SortStableFunc(certificates, func(a, b *chain.Certificate) int { return cmp.Compare(a.Height, b.Height) })
	for _, certificate := range certificates {
		if certificate.Height < terms.Base.Height || !s.descends(certificate.Block, terms.Base.Hash()) {
			continue
		}
		headers := slices.DeleteFunc(s.ancestry(certificate.Block), func(header chain.Header) bool { return header.Height <= terms.Common() })
		for _, later := range laters {
			for _, change := range slices.AppendSeq([]*epoch.Change{nil}, maps.Values(s.changes)) {
				if proof := (&Ancestry{certificate, headers, later, change}); proof.verify(terms, history) == nil {
					return proof, nil
				}
			}
		}
	}
	return nil, fmt.Errorf("no report has a certificate that shows the signers block %v of height %d", terms.Base.Hash(), terms.Base.Height)
}

func (a *Ancestry) append(out []byte) []byte {
	out = appendList(a.Certificate.Append(out), a.Headers, func(header chain.Header, out []byte) []byte { return header.Append(out) })
	return appendOptional(appendList(out, a.Later, (*epoch.Handover).Append), a.Change, (*epoch.Change).Append)
}

func decodeAncestry(data []byte) (*Ancestry, error) {
	r := wire.NewReader(data)
	proof := &Ancestry{chain.ReadCertificate(r), readList(r, chain.ReadHeader), readList(r, epoch.ReadHandover), readOptional(r, epoch.ReadChange)}
	return proof, r.Finish()
}
