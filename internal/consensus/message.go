package consensus

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/bls"
	"github.com/tidewater-clearing/tidewater/internal/chain"
	"github.com/tidewater-clearing/tidewater/internal/stake"
	"github.com/tidewater-clearing/tidewater/internal/wire"
)

// A Message passes between cores. Nothing in one is trusted until it is checked.
type Message interface {
	// Append appends the message's encoding, which Decode reads.
	Append(out []byte) []byte
}

// A Candidate is a proposer's block, on its way to the relays and the committee.
type Candidate struct {
	Block     *chain.Block
	Signature bls.Signature
	// Parent shows the parent ratified, to a relay that may not have heard yet.
	Parent *chain.Certificate
}

// Warranted is a block with its warrant.
type Warranted struct{ Block *chain.Block }

// Certified carries a certificate.
type Certified struct {
	Certificate *chain.Certificate
	// Spread asks a relay to tell all the others, if it is news.
	Spread bool
}

// Votes are signatures of one statement: a leaf's own, or those that a relay
// has checked and answers for.
type Votes struct {
	Statement chain.Statement
	Ballots   []Ballot
}

// A Ballot is one signer's part of Votes.
type Ballot struct {
	Signer    stake.Index
	Signature bls.Signature
}

// A BlockRequest asks for a block with its warrant.
type BlockRequest struct{ Block chain.Hash }

// A CheckIn says that the proposer of an iteration that is about to open is ready.
type CheckIn struct {
	Height    uint64
	Iteration uint32
}

// A Roll lists those whom a collector has heard vote at a height.
type Roll struct {
	Height  uint64
	Present stake.Set
}

// An Outlook is a relay's advice to its leaves.
type Outlook struct {
	Height uint64
	// Hopeful is the lowest iteration that may still succeed.
	Hopeful uint32
	// Present is the stake that answered the last roll call.
	Present uint64
}

// A Position says how far its sender has got, so that the receiver can send
// what it lacks.
type Position struct {
	Tip, Attested Place
	Sealed        uint64
	// Wave and Lowest are the wave and the lowest validated iteration above the tip.
	Wave, Lowest uint32
	// Returning asks for a Reminder.
	Returning bool
	// Reply is set on an answer, which gets none.
	Reply bool
}

// A Reminder shows a returning validator the last vote of its own that a relay saw.
type Reminder struct{ Vote chain.Vote }

// A Place is a height and an iteration.
type Place struct {
	Height    uint64
	Iteration uint32
}

// Beats is the fork choice: the higher height, and within it the lower iteration.
func (p Place) Beats(other Place) bool {
	return p.Height > other.Height || p.Height == other.Height && p.Iteration < other.Iteration
}

const (
	candidateTag byte = iota + 1
	warrantedTag
	certifiedTag
	votesTag
	blockRequestTag
	checkInTag
	rollTag
	outlookTag
	positionTag
	reminderTag
)

func (m *Candidate) Append(out []byte) []byte {
	return chain.AppendOptional(append(m.Block.Append(append(out, candidateTag)), m.Signature[:]...), m.Parent)
}

func (m *Warranted) Append(out []byte) []byte { return m.Block.Append(append(out, warrantedTag)) }

func (m *Certified) Append(out []byte) []byte {
	return wire.AppendBool(m.Certificate.Append(append(out, certifiedTag)), m.Spread)
}

func (m *Votes) Append(out []byte) []byte {
	out = binary.AppendUvarint(m.Statement.Append(append(out, votesTag)), uint64(len(m.Ballots)))
	for _, ballot := range m.Ballots {
		out = append(binary.BigEndian.AppendUint32(out, uint32(ballot.Signer)), ballot.Signature[:]...)
	}
	return out
}

func (m *BlockRequest) Append(out []byte) []byte {
	return append(append(out, blockRequestTag), m.Block[:]...)
}

func (m *CheckIn) Append(out []byte) []byte {
	return Place(*m).append(append(out, checkInTag))
}

func (m *Roll) Append(out []byte) []byte {
	return m.Present.Append(binary.BigEndian.AppendUint64(append(out, rollTag), m.Height))
}

func (m *Outlook) Append(out []byte) []byte {
	return binary.BigEndian.AppendUint64(Place{m.Height, m.Hopeful}.append(append(out, outlookTag)), m.Present)
}

func (m *Position) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(m.Attested.append(m.Tip.append(append(out, positionTag))), m.Sealed)
	out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, m.Wave), m.Lowest)
	return wire.AppendBool(wire.AppendBool(out, m.Returning), m.Reply)
}

func (m *Reminder) Append(out []byte) []byte { return m.Vote.Append(append(out, reminderTag)) }

func (p Place) append(out []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, p.Height), p.Iteration)
}

// Decode reads a message. The result doesn't refer to data.
func Decode(data []byte) (Message, error) {
	r := wire.NewReader(data)
	message := readMessage(r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return message, nil
}

func readMessage(r *wire.Reader) Message {
	switch r.Byte() {
	case candidateTag:
		return &Candidate{Block: chain.ReadBlock(r), Signature: readSignature(r), Parent: chain.ReadOptional(r)}
	case warrantedTag:
		return &Warranted{Block: chain.ReadBlock(r)}
	case certifiedTag:
		return &Certified{Certificate: chain.ReadCertificate(r), Spread: r.Bool()}
	case votesTag:
		return readVotes(r)
	case blockRequestTag:
		return &BlockRequest{Block: chain.ReadHash(r)}
	case checkInTag:
		return &CheckIn{Height: r.Uint64(), Iteration: r.Uint32()}
	case rollTag:
		return &Roll{Height: r.Uint64(), Present: stake.ReadSet(r)}
	case outlookTag:
		return &Outlook{Height: r.Uint64(), Hopeful: r.Uint32(), Present: r.Uint64()}
	case positionTag:
		return &Position{
			Tip: Place{r.Uint64(), r.Uint32()}, Attested: Place{r.Uint64(), r.Uint32()}, Sealed: r.Uint64(),
			Wave: r.Uint32(), Lowest: r.Uint32(), Returning: r.Bool(), Reply: r.Bool(),
		}
	case reminderTag:
		return &Reminder{Vote: chain.ReadVote(r)}
	}
	r.Fail("unknown kind of message")
	return nil
}

func readVotes(r *wire.Reader) *Votes {
	votes := &Votes{Statement: chain.ReadStatement(r)}
	for count := r.Count(stake.MaxValidators); count > 0 && r.Err() == nil; count-- {
		votes.Ballots = append(votes.Ballots, Ballot{stake.Index(r.Uint32()), readSignature(r)})
	}
	return votes
}

func readSignature(r *wire.Reader) (signature bls.Signature) {
	r.Fill(signature[:])
	return signature
}
