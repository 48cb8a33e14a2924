package format1

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// An Amendment is one of format 1, with its terms as today's format has them.
type Amendment struct {
	Terms     epoch.Terms
	Serial    uint64
	Approvals []epoch.Approval
	// Signed is the old bytes of its serial and terms, which all copies share.
	Signed string
}

// The kinds of amendment.
const (
	setStakes = iota + 1
	setOperators
	upgrade
	rotateKeys
	replaceOperatorKey
	convict
)

// ParseAmendment checks no signature.
func ParseAmendment(data []byte) (*Amendment, error) {
	r := wire.NewReader(bytes.Clone(data))
	kind, a := r.Byte(), &Amendment{Serial: r.Uint64()}
	terms := wire.NewReader(r.Bytes(len(data)))
	a.Terms, a.Signed = readTerms(kind, terms), string(data[:len(data)-r.Remaining()])
	a.Approvals = ReadList(r, func() (approval epoch.Approval) {
		approval.Member = r.Uint64()
		r.Fill(approval.Signature[:])
		return approval
	})
	if kind == rotateKeys {
		r.Take(len(bls.Signature{}))
	}
	return a, cmp.Or(terms.Finish(), r.Finish())
}

// ReadList reads a count, and then that many elements.
func ReadList[Element any](r *wire.Reader, read func() Element) (list []Element) {
	for count := r.Count(math.MaxInt); count > 0 && r.Err() == nil; count-- {
		list = append(list, read())
	}
	return list
}

func readTerms(kind byte, r *wire.Reader) epoch.Terms {
	operator := func() epoch.Operator { return epoch.Operator{Member: r.Uint64(), Key: genesis.Key(chain.ReadHash(r))} }
	switch kind {
	case setStakes:
		return &epoch.SetStakes{
			Newcomers: ReadList(r, func() epoch.Newcomer { return readKeys(r, epoch.Newcomer{Name: text(r), Stake: r.Uvarint()}) }),
			Stakes:    ReadList(r, func() epoch.Stake { return epoch.Stake{Validator: stake.Index(r.Uvarint()), Amount: r.Uvarint()} }),
		}
	case setOperators:
		return &epoch.SetOperators{Operators: ReadList(r, operator), Threshold: r.Uint32()}
	case upgrade:
		terms := &epoch.Upgrade{Version: max(r.Uint32(), genesis.NewestVersion), Height: r.Uint64()}
		var parameters genesis.Format1Parameters
		_, _ = binary.Decode(r.Take(binary.Size(parameters)), binary.BigEndian, &parameters) // The reader keeps the error.
		terms.Parameters = parameters.Convert()
		return terms
	case rotateKeys:
		validator, n := stake.Index(r.Uvarint()), readKeys(r, epoch.Newcomer{})
		return &epoch.RotateKeys{Validator: validator, VoteKey: n.VoteKey, Proof: n.Proof, NetworkKey: n.NetworkKey, Addresses: n.Addresses}
	case replaceOperatorKey:
		replaced := operator()
		return &epoch.ReplaceOperatorKey{Member: replaced.Member, Key: replaced.Key}
	case convict:
		return &epoch.Convict{Evidence: chain.ReadEvidence(r), Epochs: [2]chain.Hash{chain.ReadHash(r), chain.ReadHash(r)}}
	}
	r.Fail("unknown kind of amendment")
	return nil
}

func readKeys(r *wire.Reader, n epoch.Newcomer) epoch.Newcomer {
	r.Fill(n.VoteKey[:])
	r.Fill(n.Proof[:])
	r.Fill(n.NetworkKey[:])
	n.Addresses = epoch.Addresses{Peer: text(r), API: text(r), Region: text(r), Ledger: text(r)}
	return n
}

// IsApprovedBy reports whether an approval of the amendment was made with a key.
func (a *Amendment) IsApprovedBy(chainID chain.Hash, key genesis.Key, approval epoch.Approval) bool {
	return isSignature(key, slices.Concat([]byte("tidewater/amendment"), chainID[:], []byte(a.Signed)), approval.Signature[:])
}

// A Change makes one table from another.
type Change struct {
	Number     uint32
	Base       chain.Hash
	Amendments []*Amendment
}

// ReadChange reads a change.
func ReadChange(r *wire.Reader) Change {
	return Change{r.Uint32(), chain.ReadHash(r), ReadList(r, func() *Amendment { return ReadAmendment(r) })}
}

// ReadAmendment reads an amendment after its length.
func ReadAmendment(r *wire.Reader) *Amendment {
	amendment, err := ParseAmendment(r.Bytes(MaxSize))
	if err != nil {
		r.FailWith(err)
	}
	return amendment
}
