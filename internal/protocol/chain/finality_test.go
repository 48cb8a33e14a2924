package chain_test

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
)

// A line is a block, its child and its grandchild.
type line struct {
	*chaintest.Network
	block, child, grandchild *chain.Block
}

func newLine(t testing.TB) line {
	l := line{Network: fourValidators(t)}
	l.block = l.Child(l.Origin.Block, chain.Results{}, chain.Hash{1})
	l.child = l.Child(l.block, chain.Results{Outcomes: chain.Hash{2}})
	l.grandchild = l.Child(l.child, chain.Results{Outcomes: chain.Hash{3}})
	return l
}

func (l line) certify(kind chain.Kind, block *chain.Block) *chain.Certificate {
	return l.Certify(block.Statement(kind))
}

// emergency returns a final emergency block that names these batches.
func (l line) emergency(batches ...chain.Hash) chain.FinalBlock {
	block := l.Child(l.Origin.Block, chain.Results{}, batches...)
	block.Iteration = l.EmergencyIteration(0)
	block.Validation = l.Certify(chain.RequestFor(0, 1, block.Iteration))
	return l.Finalize(block, l.Child(block, chain.Results{}))
}

func TestWhatIsFinal(t *testing.T) {
	l := newLine(t)
	for name, change := range map[string]func(*chain.FinalBlock){
		"a sealed child": func(*chain.FinalBlock) {},
		"a sealed grandchild": func(b *chain.FinalBlock) {
			b.Finality.Headers, b.Finality.Seal = append(b.Finality.Headers, l.grandchild.Header), l.certify(chain.Seal, l.grandchild)
		},
		"sealed, with an attested child": func(b *chain.FinalBlock) {
			b.Finality.Seal, b.Finality.Attestation = l.certify(chain.Seal, l.block), l.certify(chain.Attest, l.child)
		},
		"an emergency block": func(b *chain.FinalBlock) { *b = l.emergency() },
	} {
		final := l.Finalize(l.block, l.child)
		change(&final)
		if err := final.Verify(l.Network.Network); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if results := l.Finalize(l.block, l.child).Finality.Results(); results != l.child.Results {
		t.Errorf("the results are %v, not those that the child records", results)
	}
}

func TestForgedFinality(t *testing.T) {
	l := newLine(t)
	rival := l.Child(l.Origin.Block, chain.Results{}, chain.Hash{9})
	stuffed := l.Child(l.block, chain.Results{}, chain.Hash{9})
	short := func(kind chain.Kind, block *chain.Block) *chain.Certificate {
		return l.Certify(block.Statement(kind), 0, 1)
	}
	for name, forge := range map[string]func(*chain.Finality){
		"no headers":                 func(f *chain.Finality) { f.Headers = nil },
		"sealed, but no later block": func(f *chain.Finality) { f.Headers, f.Seal = f.Headers[:1], l.certify(chain.Seal, l.block) },
		"sealed, child uncertified":  func(f *chain.Finality) { f.Seal = l.certify(chain.Seal, l.block) },
		"no seal":                    func(f *chain.Finality) { f.Seal = nil },
		"a ratification for a seal":  func(f *chain.Finality) { f.Seal = l.certify(chain.Ratify, l.child) },
		"an attestation for a seal":  func(f *chain.Finality) { f.Seal = l.certify(chain.Attest, l.child) },
		"a relabelled attestation":   func(f *chain.Finality) { f.Seal.Sum = l.certify(chain.Attest, l.child).Sum },
		"a seal short of a quorum":   func(f *chain.Finality) { f.Seal = short(chain.Seal, l.child) },
		"other results":              func(f *chain.Finality) { f.Headers[1].Results.Outcomes[0]++ },
		"a rival under the seal":     func(f *chain.Finality) { f.Headers[0], f.Validation = rival.Header, rival.Validation },
		"a skipped header": func(f *chain.Finality) {
			f.Headers[1], f.Seal = l.grandchild.Header, l.certify(chain.Seal, l.grandchild)
		},
		"no validation":          func(f *chain.Finality) { f.Validation = nil },
		"a rival's validation":   func(f *chain.Finality) { f.Validation = rival.Validation },
		"a short validation":     func(f *chain.Finality) { f.Validation = short(chain.Validate, l.block) },
		"a full emergency block": func(f *chain.Finality) { *f = *l.emergency(chain.Hash{1}).Finality },
		"a closing block with contents, on a third's word": func(f *chain.Finality) {
			*f = *l.Finalize(stuffed, l.Child(stuffed, chain.Results{})).Finality
			f.Validation = l.certify(chain.Execute, stuffed)
		},
		"attested twice, unsealed": func(f *chain.Finality) {
			f.Seal, f.Attestation = l.certify(chain.Attest, l.block), l.certify(chain.Attest, l.child)
		},
		"sealed, child only ratified": func(f *chain.Finality) {
			f.Seal, f.Attestation = l.certify(chain.Seal, l.block), l.certify(chain.Ratify, l.child)
		},
		"sealed, attestation short": func(f *chain.Finality) {
			f.Seal, f.Attestation = l.certify(chain.Seal, l.block), short(chain.Attest, l.child)
		},
	} {
		proof := l.Finalize(l.block, l.child).Finality
		forge(proof)
		if proof.Verify(l.Network.Network) == nil {
			t.Errorf("accepted: %s", name)
		}
	}
}

func TestAProofIsOfOneBlockOnOneChain(t *testing.T) {
	l := newLine(t)
	final := l.Finalize(l.block, l.child)
	if final.Verify(chaintest.New(t, []uint64{1, 1, 1, 2}).Network) == nil {
		t.Error("accepted on another chain with the same keys")
	}
	for name, block := range map[string]*chain.Block{"another block": l.child, "other batches": {Header: l.block.Header, Batches: []chain.Hash{{9}}}} {
		if (chain.FinalBlock{Block: block, Finality: final.Finality}).Verify(l.Network.Network) == nil {
			t.Errorf("accepted for %s", name)
		}
	}
}
