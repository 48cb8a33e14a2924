package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Kind is what a signer says of a block.
type Kind byte

const (
	// Propose: this is my candidate.
	Propose Kind = iota + 1
	// Validate, from a committee: the block builds on my tip, and its time is right.
	Validate
	// Ratify: the block is validated, ledger nodes have checked it, it builds on my tip, and its time is right.
	Ratify
	// Attest: I saw the block ratified, and will never build on a higher iteration of its height.
	Attest
	// Seal: I attest the block, and have never ratified, nor will ratify, a lower iteration of its height.
	Seal
	// Request: this wave has failed, and I ask for its emergency block.
	Request
	// Execute, from a ledger node, of a closing block: I executed its parent, and got these results.
	Execute
	// Ready, from the joint electorate of a proposed change: I have checked the change, and can serve under it.
	Ready
	// Check, from a ledger node, of any other block: I hold its contents on disk, every signature
	// in them is right, and its header agrees with my ledger.
	Check
	// Timely: my clock is near the time of this poll.
	Timely
)

var kindNames = map[Kind]string{
	Propose: "propose", Validate: "validate", Ratify: "ratify", Attest: "attest", Seal: "seal", Request: "request",
	Execute: "execute", Ready: "ready", Check: "check", Timely: "timely",
}

func (k Kind) String() string { return kindNames[k] }

// Attests reports whether the kind includes an attestation.
func (k Kind) Attests() bool { return k == Attest || k == Seal }

// NeedsLedger reports whether a validator signs this kind only on its ledger node's word.
func (k Kind) NeedsLedger() bool { return k == Check || k == Execute }

// ShowsRatified reports whether a certificate of this kind proves its block ratified.
func (k Kind) ShowsRatified() bool { return k == Ratify || k.Attests() }

// A Statement is what a vote signs. A Request names the iteration of the
// emergency block that it asks for, and no block or parent. A Ready
// names a change in place of a block, and a recent height. A Timely names a poll in place of a block, and its
// pollster in place of an iteration.
type Statement struct {
	Kind Kind
	// Electorate lets a collector or a verifier weigh the votes without the block.
	Electorate      Electorate
	Height          uint64
	Iteration       uint32
	Block           Hash
	ParentIteration uint32
}

// As returns another kind of statement about the same block.
func (s Statement) As(kind Kind) Statement {
	s.Kind = kind
	return s
}

func (s Statement) String() string {
	if s.Kind == Ready {
		return fmt.Sprintf("ready %d for change %d", s.Height, s.Electorate.Epoch())
	}
	if s.Kind == Request {
		return fmt.Sprintf("request %d.%d", s.Height, s.Iteration)
	}
	return fmt.Sprintf("%s %d.%d %x", s.Kind, s.Height, s.Iteration, s.Block[:3])
}

// Append appends the statement's encoding.
func (s Statement) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(append(out, byte(s.Kind)), s.Height)
	out = append(binary.BigEndian.AppendUint32(out, s.Iteration), s.Block[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, s.ParentIteration), uint32(s.Electorate))
}

// ReadStatement reads what Statement.Append wrote.
func ReadStatement(r *wire.Reader) Statement {
	statement := Statement{
		Kind: Kind(r.Byte()), Height: r.Uint64(), Iteration: r.Uint32(), Block: ReadHash(r),
		ParentIteration: r.Uint32(), Electorate: Electorate(r.Uint32()),
	}
	if statement.Kind < Propose || statement.Kind > Timely {
		r.Fail("unknown kind of statement")
	}
	return statement
}

// A Vote is one validator's signature of a statement.
type Vote struct {
	Statement
	Signer    stake.Index
	Signature bls.Signature
}

// Append appends the vote's encoding.
func (v Vote) Append(out []byte) []byte {
	return append(binary.BigEndian.AppendUint32(v.Statement.Append(out), uint32(v.Signer)), v.Signature[:]...)
}

// ReadVote reads what Vote.Append wrote.
func ReadVote(r *wire.Reader) Vote {
	vote := Vote{Statement: ReadStatement(r), Signer: stake.Index(r.Uint32())}
	r.Fill(vote.Signature[:])
	return vote
}

// A Certificate is votes for one statement, added up. Network.Threshold says how many it needs.
type Certificate struct {
	Statement
	Signers stake.Set
	Sum     bls.Sum
}

// Append appends the certificate's encoding.
func (c *Certificate) Append(out []byte) []byte {
	return append(c.Signers.Append(c.Statement.Append(out)), c.Sum[:]...)
}

// ReadCertificate reads what Certificate.Append wrote.
func ReadCertificate(r *wire.Reader) *Certificate {
	certificate := &Certificate{Statement: ReadStatement(r), Signers: stake.ReadSet(r)}
	r.Fill(certificate.Sum[:])
	return certificate
}

// AppendOptional appends a certificate that may be nil.
func AppendOptional(out []byte, certificate *Certificate) []byte {
	out = wire.AppendBool(out, certificate != nil)
	if certificate == nil {
		return out
	}
	return certificate.Append(out)
}

// ReadOptional reads what AppendOptional wrote.
func ReadOptional(r *wire.Reader) *Certificate {
	if !r.Bool() {
		return nil
	}
	return ReadCertificate(r)
}
