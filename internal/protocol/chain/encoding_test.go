package chain_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// These are the bytes of docs/specification/protocol.md. A change here forks the network.
func TestWhatIsHashedAndSigned(t *testing.T) {
	fromHex := func(fields ...string) []byte {
		data, _ := hex.DecodeString(strings.Join(fields, ""))
		return data
	}
	hash := func(first byte) string { return chain.Hash{first}.String() }
	header := chain.Header{
		Height: 1, Iteration: 2, Parent: chain.Hash{3}, ParentIteration: 4, Time: 5,
		Contents: chain.Hash{6}, Results: chain.Results{Outcomes: chain.Hash{7}, State: chain.Hash{8}, Change: chain.Hash{9}},
		Next: 11,
	}
	encoded := fromHex("0000000000000001", "00000002", hash(3), "00000004", "0000000000000005", hash(6), hash(7), hash(8),
		"00000000", "0000000b", "01", hash(9))
	if header.Hash() != sha256.Sum256(append([]byte("tidewater/header"), encoded...)) {
		t.Error("the header's hash has changed")
	}
	if chain.ContentsHash([]chain.Hash{{9}}) != sha256.Sum256(append([]byte("tidewater/contents"), fromHex("01", hash(9))...)) {
		t.Error("the contents' hash has changed")
	}
	network := fourValidators(t)
	signed := fromHex(network.ID.String(), network.Epoch.String(), "05", "0000000000000001", "00000002", header.Hash().String(), "00000004", "00000000")
	if !bytes.Equal(network.Message(header.Statement(chain.Seal)), slices.Concat([]byte("tidewater/vote"), signed)) {
		t.Error("what a vote signs has changed")
	}
}

// fuzz checks that example reads back, and that whatever reads has one encoding
// and can be used without a panic.
func fuzz[Value interface{ Append([]byte) []byte }](f *testing.F, example Value, read func(*wire.Reader) Value, use func(Value)) {
	if got := read(wire.NewReader(example.Append(nil))); !reflect.DeepEqual(got, example) {
		f.Fatalf("wrote %+v, read %+v", example, got)
	}
	f.Add(example.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		value := read(r)
		if r.Finish() != nil {
			return
		}
		if !bytes.Equal(value.Append(nil), data) {
			t.Errorf("%+v has two encodings", value)
		}
		use(value)
	})
}

func FuzzReadBlock(f *testing.F) {
	l := newLine(f)
	fuzz(f, l.block, chain.ReadBlock, func(block *chain.Block) { _ = l.VerifyValidation(&block.Header, block.Validation) })
}

func FuzzReadCertificate(f *testing.F) {
	l := newLine(f)
	fuzz(f, l.block.Validation, chain.ReadCertificate, func(certificate *chain.Certificate) { _ = l.VerifyCertificate(certificate) })
}

func FuzzReadEvidence(f *testing.F) {
	l := newLine(f)
	example := chain.Evidence{First: l.Vote(l.block.Statement(chain.Seal), 1), Second: l.Vote(l.child.Statement(chain.Ratify), 1)}
	fuzz(f, example, chain.ReadEvidence, func(evidence chain.Evidence) { _, _ = evidence.Verify(l.Network.Network) })
}

func FuzzReadFinalBlock(f *testing.F) {
	l := newLine(f)
	example := l.Finalize(l.block, l.child)
	fuzz(f, example, chain.ReadFinalBlock, func(final chain.FinalBlock) {
		if final.Verify(l.Network.Network) == nil && !reflect.DeepEqual(final, example) {
			panic("an altered proof verifies")
		}
	})
}
