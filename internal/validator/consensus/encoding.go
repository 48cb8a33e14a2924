package consensus

import (
	"encoding/binary"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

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
	previewRequestTag
	previewTag
)

func (m *Candidate) Append(out []byte) []byte {
	out = m.Block.Append(append(out, candidateTag))
	out = append(out, m.Signature[:]...)
	return chain.AppendOptional(out, m.Parent)
}

func (m *Warranted) Append(out []byte) []byte {
	return m.Block.Append(append(out, warrantedTag))
}

func (m *Certified) Append(out []byte) []byte {
	out = m.Certificate.Append(append(out, certifiedTag))
	return wire.AppendBool(out, m.Spread)
}

func (m *Votes) Append(out []byte) []byte {
	out = m.Statement.Append(append(out, votesTag))
	out = binary.AppendUvarint(out, uint64(len(m.Ballots)))
	for _, ballot := range m.Ballots {
		out = binary.BigEndian.AppendUint32(out, uint32(ballot.Signer))
		out = append(out, ballot.Signature[:]...)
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
	out = binary.BigEndian.AppendUint64(append(out, rollTag), m.Height)
	return m.Present.Append(out)
}

func (m *Outlook) Append(out []byte) []byte {
	out = Place{m.Height, m.Hopeful}.append(append(out, outlookTag))
	return binary.BigEndian.AppendUint64(out, m.Present)
}

func (m *Position) Append(out []byte) []byte {
	out = m.Tip.append(append(out, positionTag))
	out = m.Attested.append(out)
	out = binary.BigEndian.AppendUint64(out, m.Sealed)
	out = binary.BigEndian.AppendUint32(out, m.Wave)
	out = binary.BigEndian.AppendUint32(out, m.Lowest)
	out = wire.AppendBool(out, m.Returning)
	return wire.AppendBool(out, m.Reply)
}

func (m *Reminder) Append(out []byte) []byte {
	return m.Vote.Append(append(out, reminderTag))
}

func (m *PreviewRequest) Append(out []byte) []byte {
	return binary.BigEndian.AppendUint64(append(out, previewRequestTag), m.Height)
}

func (m *Preview) Append(out []byte) []byte {
	return m.Block.Append(append(out, previewTag))
}

func (p Place) append(out []byte) []byte {
	out = binary.BigEndian.AppendUint64(out, p.Height)
	return binary.BigEndian.AppendUint32(out, p.Iteration)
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
	case previewRequestTag:
		return &PreviewRequest{Height: r.Uint64()}
	case previewTag:
		return &Preview{Block: chain.ReadBlock(r)}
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
