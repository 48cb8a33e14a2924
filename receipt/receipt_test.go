package receipt

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// A fixture is a final block of settled transfers.
type fixture struct {
	*chaintest.Network
	verifier     *Verifier
	leaves       [][]byte
	tree         *merkle.Tree
	block, child *chain.Block
	finality     *chain.Finality
}

// newFixture has six validators of equal stake: four are exactly two-thirds.
func newFixture(t testing.TB, name string, transfers int) *fixture {
	f := &fixture{Network: chaintest.New(t, []uint64{5, 5, 5, 5, 5, 5}, ledgertest.Found, func(file *genesis.File) { file.Name = name })}
	var hashes []merkle.Hash
	for i := range transfers {
		in := instruction.Instruction{
			Kind: instruction.DVP, Ref: fmt.Sprint("ref-", i), Expiry: 1_900_000_000_000,
			From: instruction.Account{Member: 1, ID: "10"}, To: instruction.Account{Member: 2, ID: "20"},
			ISIN: "US0378331005", Quantity: 500, Currency: "USD", Amount: instruction.MaxQuantity,
		}
		in.Sign(f.ID, ledgertest.Signer(1, 0))
		in.Sign(f.ID, ledgertest.Signer(2, 0))
		f.leaves = append(f.leaves, instruction.AppendLeaf(nil, in.AppendBody(nil), instruction.Settled, instruction.Salt{byte(len(f.leaves))}))
		hashes = append(hashes, merkle.Leaf(f.leaves[i]))
	}
	f.tree = merkle.NewTree(hashes)
	f.block = f.Child(f.Origin.Block, chain.Results{}, chain.Hash{1})
	f.child = f.Child(f.block, chain.Results{Outcomes: f.tree.Root()})
	f.finality = f.Finalize(f.block, f.child).Finality
	var err error
	if f.verifier, err = NewVerifier(f.Genesis); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) inclusion(index int) []byte {
	return AppendInclusion(nil, f.leaves[index], index, len(f.leaves), f.tree.Path(index))
}

func (f *fixture) compact(index int) []byte { return Join(f.finality.Append(nil), f.inclusion(index)) }

func (f *fixture) file(t testing.TB, index int) []byte {
	r, err := f.verifier.Verify(f.compact(index))
	if err != nil {
		t.Fatal(err)
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestEveryLeafOfEveryShapeVerifiesInBothForms(t *testing.T) {
	for count := 1; count <= 13; count++ {
		f := newFixture(t, "test", count)
		for index := range count {
			r, err := f.verifier.Verify(f.file(t, index))
			if err != nil {
				t.Fatalf("leaf %d of %d: %v", index, count, err)
			}
			if r.Instruction.Ref != fmt.Sprint("ref-", index) || r.Outcome != instruction.Settled || r.Height != 1 ||
				r.BlockHash != f.block.Hash() || !bytes.Equal(r.Compact(), f.compact(index)) {
				t.Fatalf("leaf %d of %d is %+v", index, count, r)
			}
		}
	}
}

// The good receipt is verified first, so a cache that is too trusting fails too.
func TestNoByteCanChange(t *testing.T) {
	f := newFixture(t, "test", 5)
	for form, good := range map[string][]byte{"compact": f.compact(4), "file": f.file(t, 2)} {
		for i := range good {
			for _, flip := range []byte{0x01, 0x80} {
				changed := bytes.Clone(good)
				changed[i] ^= flip
				if _, err := f.verifier.Verify(changed); err == nil {
					t.Fatalf("%s: byte %d of %d can be changed by %#x", form, i, len(good), flip)
				}
			}
		}
	}
}

func TestOnlyAFinalBlockOfThisChainVerifies(t *testing.T) {
	f, other := newFixture(t, "test", 3), newFixture(t, "other", 3)
	attest, seal := f.child.Statement(chain.Attest), f.child.Statement(chain.Seal)
	for _, test := range []struct {
		name, complaint string
		change          func(*chain.Finality)
	}{
		{"the least quorum", "", func(p *chain.Finality) { p.Seal = f.Certify(seal, 0, 1, 2, 3, 4) }},
		{"sealed, with an attested child", "", func(p *chain.Finality) {
			p.Seal, p.Attestation = f.Certify(f.block.Statement(chain.Seal)), f.Certify(attest)
		}},
		{"only attested", "not final", func(p *chain.Finality) {
			p.Seal, p.Attestation = f.Certify(f.block.Statement(chain.Attest)), f.Certify(attest)
		}},
		{"a child that is only attested", "not final", func(p *chain.Finality) { p.Seal = f.Certify(attest) }},
		{"sealed, with no later block", "not final", func(p *chain.Finality) {
			p.Headers, p.Seal = p.Headers[:1], f.Certify(f.block.Statement(chain.Seal))
		}},
		{"sealed, with a child that nobody signed", "not final", func(p *chain.Finality) { p.Seal = f.Certify(f.block.Statement(chain.Seal)) }},
		{"exactly two-thirds of stake", "short of a quorum", func(p *chain.Finality) { p.Seal = f.Certify(seal, 0, 1, 2, 3) }},
		{"half of the committee", "short of a quorum", func(p *chain.Finality) { p.Validation = f.Certify(p.Validation.Statement, 0, 1, 2) }},
		{"a signer who did not sign", "wrong signature", func(p *chain.Finality) {
			p.Seal = f.Certify(seal, 0, 1, 2, 3)
			p.Seal.Signers.Add(4)
		}},
		{"the same validators on another chain", "another chain", func(p *chain.Finality) { *p = *other.finality }},
	} {
		proof := *f.finality
		test.change(&proof)
		_, err := f.verifier.Verify(Join(proof.Append(nil), f.inclusion(0)))
		if (err == nil) != (test.complaint == "") || err != nil && !strings.Contains(err.Error(), test.complaint) {
			t.Errorf("%s: got %v, want %q", test.name, err, test.complaint)
		}
	}
	if _, err := f.verifier.Verify(other.file(t, 0)); err == nil || !strings.Contains(err.Error(), "another chain") {
		t.Errorf("another chain's file: %v", err)
	}
}

func TestAFileSaysOnlyWhatItProves(t *testing.T) {
	f := newFixture(t, "test", 3)
	good := string(f.file(t, 0))
	for _, test := range []struct{ old, new, complaint string }{
		{`"quantity": "500"`, `"quantity": "5000"`, "quantity:"},
		{`"outcome": "settled",`, ``, "outcome:"},
		{`"outcome"`, `"outcome": "expired", "outcome"`, `"outcome" must appear once`},
		{`"outcome"`, `"Outcome": "expired", "outcome"`, `"Outcome": the proof says nothing`},
		{`"outcome"`, `"note": {"paid": "yes"}, "outcome"`, `"note" must appear once, as a string`},
		{"\n}", "}{}", "not a receipt"},
	} {
		if _, err := f.verifier.Verify([]byte(strings.Replace(good, test.old, test.new, 1))); err == nil || !strings.Contains(err.Error(), test.complaint) {
			t.Errorf("with %s: got %v, want %s", test.new, err, test.complaint)
		}
	}
	var fields map[string]string
	json.Unmarshal([]byte(good), &fields)
	sorted, _ := json.Marshal(fields)
	if _, err := f.verifier.Verify(sorted); err != nil {
		t.Errorf("another layout of the same file: %v", err)
	}
}

type countingKeys struct {
	chain.Keys
	checks atomic.Int32
}

func (k *countingKeys) VerifySums(claims []bls.Claim) bool {
	k.checks.Add(int32(len(claims)))
	return k.Keys.VerifySums(claims)
}

func TestCertificatesAreCheckedOncePerBlock(t *testing.T) {
	f := newFixture(t, "test", 32)
	keys := &countingKeys{Keys: f.Keys}
	f.verifier.network.Keys = keys
	var all sync.WaitGroup
	for index := range f.leaves {
		all.Go(func() {
			if _, err := f.verifier.Verify(f.compact(index)); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if keys.checks.Load() != 2 {
		t.Errorf("%d checks for a validation and a seal", keys.checks.Load())
	}
}

// Whatever verifies must be one of the receipts that the validators made.
func FuzzVerify(f *testing.F) {
	fixture := newFixture(f, "test", 3)
	genuine := map[string]bool{}
	for index := range fixture.leaves {
		genuine[string(fixture.compact(index))] = true
		f.Add(fixture.compact(index))
		f.Add(fixture.file(f, index))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := fixture.verifier.Verify(data); err == nil && !genuine[string(r.Compact())] {
			t.Fatalf("a forgery verifies: %+v", r)
		}
	})
}

func BenchmarkOpen(b *testing.B) {
	f := newFixture(b, "test", 6000)
	block, _ := f.verifier.VerifyBlock(f.finality.Append(nil))
	inclusion := f.inclusion(1234)
	for b.Loop() {
		if _, err := block.Open(inclusion); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(inclusion)), "bytes")
}

var update = flag.Bool("update", false, "write testdata afresh")

// Receipts are kept for years, and other verifiers follow docs/specification/receipts.md. If
// this fails, the format has changed: bring that page up to date, then -update.
func TestThePublishedExampleStillVerifies(t *testing.T) {
	const genesisPath, receiptPath = "testdata/genesis.json", "testdata/receipt.json"
	if *update {
		f := newFixture(t, "example", 11)
		if err := errors.Join(f.Genesis.Save(genesisPath), os.WriteFile(receiptPath, append(f.file(t, 9), '\n'), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	file, err := genesis.Load(genesisPath)
	if err != nil {
		t.Fatal(err)
	}
	verifier, _ := NewVerifier(file)
	text, _ := os.ReadFile(receiptPath)
	if _, err := verifier.Verify(text); err != nil {
		t.Fatal(err)
	}
}
