package votes

import (
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A poll is a tally among nine equal validators, of which seven are a quorum.
type poll struct {
	*Tally
	keys *chaintest.Network
}

func newPoll(t *testing.T) poll {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 9))
	return poll{NewTally(chain.Statement{Kind: chain.Ratify, Height: 1, Block: chain.Hash{1}}, network.Network), network}
}

func (p poll) send(source stake.Index, signers ...stake.Index) {
	p.Open(source)
	for _, signer := range signers {
		p.Add(source, Ballot{signer, p.keys.Vote(p.statement, signer).Signature})
	}
}

func (p poll) forge(source, signer stake.Index) {
	p.Open(source)
	p.Add(source, Ballot{signer, p.keys.Vote(p.statement, source).Signature})
}

func TestAVoteThatComesFromTwoPeersCountsOnce(t *testing.T) {
	p := newPoll(t)
	p.Weigh()
	p.send(0, 0, 3, 4, 5)
	p.send(1, 1, 4, 5, 6)
	if p.HasQuorum() {
		t.Fatal("six votes are a quorum")
	}
	p.send(2, 2)
	if certificate, _ := p.AddUp(); !p.HasQuorum() || certificate == nil || p.network.VerifyCertificate(certificate) != nil {
		t.Errorf("seven votes make %v", certificate)
	}
}

// Made-up votes can have a relay remove a part with each message, while the other parts hold 100,000 ballots.
func TestRemovingAPartReadsNoOtherPartsBallots(t *testing.T) {
	p := newPoll(t)
	p.Weigh()
	p.send(0, 0, 2, 3, 4, 5, 6, 7)
	p.send(1, 1, 2)
	p.parts[0].ballots = nil
	if p.Remove(1); !p.HasQuorum() || p.Signers().Len() != 7 {
		t.Errorf("the signers are %v", p.Signers())
	}
}

func TestVotesThatCameBeforeTheWeighingCountFromThen(t *testing.T) {
	p := newPoll(t)
	p.send(0, 0, 1, 2, 3, 4, 5, 6)
	before := p.HasQuorum()
	if p.Weigh(); before || !p.HasQuorum() {
		t.Errorf("there is a quorum before: %t, and after: %t", before, p.HasQuorum())
	}
}

func TestLiarsAreFoundAndTheVotesThatTheyForgedAreNotLost(t *testing.T) {
	p := newPoll(t)
	p.Weigh()
	p.forge(7, 3)
	p.send(0, 0, 3, 4)
	p.forge(8, 5)
	p.send(1, 1, 2, 5, 6)
	certificate, liars := p.AddUp()
	if certificate != nil || !slices.Equal(liars, []stake.Index{7, 8}) {
		t.Fatalf("the sum is %v, and the liars are %v", certificate, liars)
	}
	for _, liar := range liars {
		p.Remove(liar)
	}
	if certificate, _ = p.AddUp(); certificate == nil || p.network.VerifyCertificate(certificate) != nil {
		t.Errorf("without them the sum is %v", certificate)
	}
}

func TestAStrangersBallotIsNotTaken(t *testing.T) {
	p := newPoll(t)
	if p.Open(0); p.Add(0, Ballot{Signer: 9}) || p.Signers().Len() > 0 {
		t.Error("it is taken")
	}
}

func TestOnlyCopiesThatAnotherPeerStillRepeatsAreDropped(t *testing.T) {
	p := newPoll(t)
	p.send(0, 3, 4)
	p.send(1, 4)
	p.Refresh(1, 4)
	p.DropStaleCopies()
	if kept := p.SentBy(0); len(kept) != 1 || kept[0].Signer != 3 {
		t.Errorf("the peer that fell silent keeps %d ballots", len(kept))
	}
	if vote, source := p.VoteOf(4); source != 1 || !p.network.VerifyVote(vote) {
		t.Error("the vote that moved is lost")
	}
}

// Four faulty leaves hold the keys x, -x, y and -y, each with a true proof of possession. Every vote here is right, so
// the honest relays 0 and 1 would pass them on.
func TestTwoPairsOfKeysThatCancelDoNotFrameARelay(t *testing.T) {
	const x, y, minusY, minusX, signFlag = 2, 3, 4, 5, 0x20
	network := chaintest.New(t, []uint64{48, 48, 1, 1, 1, 1}, func(file *genesis.File) {
		for opposite, key := range map[int]int{minusX: x, minusY: y} {
			file.Validators[opposite].VoteKey = file.Validators[key].VoteKey
			file.Validators[opposite].VoteKey[0] ^= signFlag
		}
	})
	statement := chain.Statement{Kind: chain.Ratify, Height: 1}
	ballot := func(signer stake.Index) Ballot { return Ballot{signer, network.Vote(statement, signer).Signature} }
	opposite := func(signer stake.Index, of Ballot) Ballot {
		return Ballot{signer, bls.Signature(new(blst.P1).Sub(new(blst.P1Affine).Deserialize(of.Signature[:])).Serialize())}
	}
	minus := func() Ballot { return opposite(minusY, ballot(y)) }
	for _, parts := range [][][]Ballot{
		{{opposite(minusX, ballot(x))}, {ballot(x), ballot(y), minus()}},
		{{opposite(minusX, ballot(x)), ballot(x), ballot(y), minus()}},
	} {
		tally := NewTally(statement, network.Network)
		for relay, ballots := range parts {
			if !tally.VerifyEach(ballots) {
				t.Fatal("an honest relay would not pass these on")
			}
			tally.Open(stake.Index(relay))
			for _, each := range ballots {
				tally.Add(stake.Index(relay), each)
			}
		}
		if _, liars := tally.AddUp(); len(liars) > 0 {
			t.Errorf("the honest relays %v are taken for liars", liars)
		}
	}
}

// A relay's parts are bounded by their ballots. Two faulty relays could otherwise have each part emptied, and fill the next.
func TestCopiesThatAreDroppedTakeNoMemory(t *testing.T) {
	p := newPoll(t)
	p.send(0, 2, 3, 4)
	p.send(1, 2, 3, 4)
	for signer := range p.Signers().All() {
		p.Refresh(1, signer)
	}
	if p.DropStaleCopies(); cap(p.SentBy(0)) > 0 {
		t.Errorf("there is still room for %d ballots", cap(p.SentBy(0)))
	}
}
