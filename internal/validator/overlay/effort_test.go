package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// These are about messages that earn no ban, and so must cost their receiver next to nothing.

// countingKeys counts the signatures that are verified.
type countingKeys struct {
	chain.Keys
	checks *int
}

func (k countingKeys) VerifySum(signers []uint32, message []byte, sum bls.Sum) bool {
	*k.checks++
	return k.Keys.VerifySum(signers, message, sum)
}

func (k countingKeys) VerifySums(claims []bls.Claim) bool {
	*k.checks++
	return k.Keys.VerifySums(claims)
}

func (k countingKeys) VerifyEach(signers []uint32, message []byte, signatures []bls.Signature) bool {
	*k.checks++
	return k.Keys.VerifyEach(signers, message, signatures)
}

// The block starts a change that does not exist, which its receiver can't tell from one that it has missed.
func TestABlockThatIsRepeatedIsNotVerifiedAgain(t *testing.T) {
	c := newUsualCluster(t)
	candidate := c.ticketedBlock(relayD, 0)
	candidate.Validation, candidate.Check, candidate.Next = nil, nil, chain.Jointly(999)
	candidate.Transition = &chain.Transition{Certificate: &chain.Certificate{Statement: chain.ReadyFor(999, chain.Hash{}, 4)}}
	validated := *candidate
	c.validate(&validated)
	messages := []Message{
		&Candidate{Candidate: consensus.Candidate{Block: candidate, Signature: c.Vote(candidate.Statement(chain.Propose), relayD).Signature}},
		&Validated{&validated},
	}
	for _, self := range []stake.Index{relayA, leafE} {
		victim, checks := c.validators[self].router, 0
		victim.network().Keys = countingKeys{victim.network().Keys, &checks}
		for _, message := range messages {
			checks = 0
			for range 100 {
				victim.Receive(c.now, relayD, message)
			}
			if checks > 3 {
				t.Errorf("100 copies of one %T cost %s %d pairing checks", message, nameOf(self), checks)
			}
		}
	}
}

// Each new statement is compared with every tally. Even in a stall, the quotas of 150 relays admit 3,000 a second.
func TestACrowdOfRelaysOpensFewTallies(t *testing.T) {
	const honest, faulty, most = 50, 150, 2000
	network := chaintest.New(t, append(slices.Repeat([]uint64{12}, honest), slices.Repeat([]uint64{1}, faulty)...), func(file *genesis.File) {
		file.Parameters.MinimumRelays = honest + faulty
	})
	now := time.UnixMilli(int64(network.Genesis.Time))
	for _, kind := range []chain.Kind{chain.Execute, chain.Ratify} {
		for _, together := range []stake.Index{1, 2} {
			relay := New(Config{Config: consensus.Config{History: network.History, Keyring: network.Keyring}, Health: new(health.View)}, now)
			request := chain.RequestFor(0, 1, network.EmergencyIteration(0))
			relay.Receive(now, honest, &Votes{Statement: request, Ballots: []Ballot{{Signer: honest}}})
			for round := range uint64(40) {
				for from := stake.Index(honest); from < honest+faulty; from++ {
					header := &chain.Header{Height: 2, Iteration: 7, Time: round<<16 | uint64(from/together)}
					message := &Votes{Statement: header.Statement(kind), Ballots: []Ballot{{Signer: from}}}
					if kind == chain.Execute {
						message.Header = header
					}
					relay.Receive(now, from, message)
				}
			}
			if count := len(relay.relay.tallies.all); count > most {
				t.Errorf("%d tallies of made-up %s votes, each from %d relays", count, kind, together)
			}
			if relay.relay.tallies.byStatement[request] == nil {
				t.Error("a vote that matters was withdrawn")
			}
		}
	}
}

// stuffedRelay returns a relay to which another has sent, for as many blocks as it may, a made-up vote of every leaf.
// The blocks are made up too, unless they are real.
func stuffedRelay(t *testing.T, real bool) *Router { return stuffedAmong(t, 40, real) }

func stuffedAmong(t *testing.T, relays int, real bool) *Router {
	const leaves, liar = 300, 1
	network := chaintest.New(t, append(slices.Repeat([]uint64{1000}, relays), slices.Repeat([]uint64{1}, leaves)...), func(file *genesis.File) {
		file.Parameters.MinimumRelays = uint32(relays)
	})
	now := time.UnixMilli(int64(network.Genesis.Time))
	relay := New(Config{Config: consensus.Config{History: network.History, Keyring: network.Keyring}, Health: new(health.View)}, now)
	ballots := make([]Ballot, leaves)
	for i := range ballots {
		ballots[i].Signer = stake.Index(relays + i)
	}
	for _, count := range []int{1, leaves} { // All the tallies are open before any is filled.
		for n := range byte(maxTalliesPerPeer) {
			statement := chain.Statement{Kind: chain.Ratify, Height: 1, Block: chain.Hash{n}}
			if real {
				block := &chain.Block{Header: chain.Header{Height: 1, Iteration: uint32(n), Parent: network.Origin.Hash()}}
				relay.core.AdoptBlock(liar, block)
				statement = block.Statement(chain.Ratify)
			}
			relay.Receive(now, liar, &Votes{Statement: statement, Ballots: ballots[:count]})
		}
	}
	return relay
}

func TestARelayKeepsFewMadeUpBallots(t *testing.T) {
	if kept := stuffedRelay(t, false).relay.tallies.ballotsFrom(1); kept == 0 || kept > manyBallots {
		t.Errorf("it keeps %d", kept)
	}
}

// A long stall can leave a relay with that many blocks of one height.
func TestARelayKeepsFewMadeUpBallotsForRealBlocks(t *testing.T) {
	if kept := stuffedRelay(t, true).relay.tallies.ballotsFrom(1); kept == 0 || kept > manyBallots {
		t.Errorf("it keeps %d", kept)
	}
}

// Each of 22 relays has 54 leaves as a rule.
func TestARelayWithManyLeavesHasRoomForMoreBallots(t *testing.T) {
	if kept := stuffedAmong(t, 22, true).relay.tallies.ballotsFrom(1); kept <= manyBallots || kept > 2*54*maxTalliesPerPeer {
		t.Errorf("it keeps %d", kept)
	}
}

// Each search goes through a tally, so 1,800 ballots in one message would take milliseconds.
func TestNoVoteIsLookedForOnceNoAccusationWouldBeChecked(t *testing.T) {
	relay := stuffedRelay(t, false)
	for _, rival := range relay.relay.tallies.all {
		rival.Tally, rival.suspect = nil, true // so that a search panics
	}
	relay.relay.accuser.accusations = maxAccusations
	relay.relay.accuser.seekEvidence()
}

func TestForgedAccusationsCostOneCheckAndABan(t *testing.T) {
	relay, checks := stuffedRelay(t, false), 0
	relay.network().Keys = countingKeys{relay.network().Keys, &checks}
	if effects := relay.Tick(relay.Deadline()); checks != 1 || len(effects.Offences) != 1 || len(effects.Evidence) > 0 {
		t.Errorf("%d checks, the offences %v and the evidence %v", checks, effects.Offences, effects.Evidence)
	}
}

func TestATicketCostsNoPairingOfItsOwnAndYetIsChecked(t *testing.T) {
	c := newUsualCluster(t)
	block := c.ticketedBlock(relayD, 0)
	block.Validation, block.Check = nil, nil
	validated, proposal := *block, c.Vote(block.Statement(chain.Propose), relayD).Signature
	c.validate(&validated)
	core, checks := c.validators[relayA].router.core, 0
	core.Network().Keys = countingKeys{core.Network().Keys, &checks}
	if _, err := core.AddCandidate(relayD, consensus.Candidate{Block: block, Signature: block.Ticket.Signature}); err == nil {
		t.Error("the ticket has passed for the proposal")
	}
	if news, err := core.AddCandidate(relayD, consensus.Candidate{Block: block, Signature: proposal}); !news || checks != 2 {
		t.Errorf("two candidates took %d checks (%v)", checks, err)
	}
	forged := validated
	forged.Ticket = &chain.Ticket{Proposer: relayC, Signature: block.Ticket.Signature} // Their stakes are equal, so it wins the same iteration.
	if _, err := core.AddBlock(relayD, &forged); err == nil {
		t.Error("another ticket has passed for the candidate's")
	}
	checks = 0
	if news, err := core.AddBlock(relayD, &validated); !news || checks != 1 {
		t.Errorf("the block took %d checks (%v)", checks, err)
	}
}

func TestTwoVotesFromOneCarrierAreEvidenceAfterOneCheckAndOnlyIfBothAreTrue(t *testing.T) {
	const carrier, leaf = 1, 31
	for forged := range byte(3) {
		s, checks := newScreening(t), 0
		s.Router.network().Keys = countingKeys{s.Router.network().Keys, &checks}
		var offences, evidence int
		for block := byte(1); block <= 2; block++ {
			statement, signer := chain.Statement{Kind: chain.Ratify, Height: 1, Block: chain.Hash{block}}, stake.Index(leaf)
			if block == forged {
				signer = carrier
			}
			ballots := []Ballot{{Signer: leaf, Signature: s.network.Vote(statement, signer).Signature}}
			for _, effects := range []Effects{s.Receive(s.now, carrier, &Votes{Statement: statement, Ballots: ballots}), s.Tick(s.now)} {
				offences, evidence = offences+len(effects.Offences), evidence+len(effects.Evidence)
			}
		}
		if checks != 1 || offences+evidence != 1 || (evidence == 1) != (forged == 0) {
			t.Errorf("with vote %d forged: %d checks, %d offences and %d accusations", forged, checks, offences, evidence)
		}
	}
}
