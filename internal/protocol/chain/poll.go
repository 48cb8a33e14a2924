package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// PollSlack is how far from a poll's time the clock of a validator that votes for it may be.
const PollSlack = time.Second

// pollsters is how many relays may poll for each block of transfers.
const pollsters = 3

// A Poll asks every validator whether its clock shows a time. The nonces of those who want to know are part of the
// question, so no vote for it is older than they are.
type Poll struct {
	// Pollster is the relay that asks, and collects the votes. Height is that of its next block of transfers.
	Pollster   stake.Index
	Electorate Electorate
	Height     uint64
	// Time is in milliseconds, as a block's is.
	Time uint64
	// Nonces is their NoncesHash.
	Nonces Hash
	// Objects is set if it asks only whether a machine's clock has reached that time, however it got there.
	Objects bool
}

// Pollsters returns the relays that may poll at a height, once each. They are few, since each poll is a round of votes.
func (n *Network) Pollsters(height uint64) []stake.Index {
	order := n.Collectors(height)
	return order[:min(len(order), pollsters)]
}

// Statement returns what a validator signs if its clock agrees.
func (p *Poll) Statement() Statement {
	question := wire.AppendBool(binary.BigEndian.AppendUint64([]byte("tidewater/poll"), p.Time), p.Objects)
	return Statement{Kind: Timely, Electorate: p.Electorate, Height: p.Height, Iteration: uint32(p.Pollster), Block: sha256.Sum256(append(question, p.Nonces[:]...))}
}

// Append appends the poll's encoding.
func (p *Poll) Append(out []byte) []byte {
	out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, uint32(p.Pollster)), uint32(p.Electorate))
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, p.Height), p.Time)
	return wire.AppendBool(append(out, p.Nonces[:]...), p.Objects)
}

// ReadPoll reads what Poll.Append wrote.
func ReadPoll(r *wire.Reader) Poll {
	return Poll{Pollster: stake.Index(r.Uint32()), Electorate: Electorate(r.Uint32()), Height: r.Uint64(), Time: r.Uint64(), Nonces: ReadHash(r), Objects: r.Bool()}
}

// A TimeProof shows that the clocks of over a third of stake, or better a quorum's, were near a poll's time at some
// moment after its nonces were drawn. If the poll objects, they may have been later.
type TimeProof struct {
	Poll        Poll
	Nonces      []Nonce
	Certificate *Certificate
}

// OverAThird is the least weight of a TimeProof's signers. It is enough that one of them is honest.
func (n *Network) OverAThird(Statement) stake.Weight {
	return n.Table.Threshold(func(total uint64) uint64 { return total/3 + 1 })
}

// Verify checks the whole proof, which may be short of a quorum.
func (p *TimeProof) Verify(network *Network) error {
	if p.Poll.Nonces != NoncesHash(p.Nonces) || p.Certificate.Statement != p.Poll.Statement() {
		return errors.New("the certificate of the time is of another poll")
	}
	return network.verifyCertificate(p.Certificate, (*Network).OverAThird)
}

// Append appends the proof's encoding.
func (p *TimeProof) Append(out []byte) []byte {
	return p.Certificate.Append(appendNonces(p.Poll.Append(out), p.Nonces))
}

// ReadTimeProof reads what TimeProof.Append wrote.
func ReadTimeProof(r *wire.Reader) *TimeProof {
	return &TimeProof{ReadPoll(r), readNonces(r), ReadCertificate(r)}
}
