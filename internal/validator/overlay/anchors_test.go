package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// sentBy runs for a while, and returns what a validator has sent meanwhile.
func (c *cluster) sentBy(sender stake.Index, length time.Duration) (sent []packet) {
	c.runUntil(c.now.Add(length), func() bool {
		for _, p := range c.inFlight {
			if p.from == sender && !slices.Contains(sent, p) {
				sent = append(sent, p)
			}
		}
		return false
	})
	return sent
}

// Otherwise one faulty leaf could have every relay turn to the anchors at every height.
func TestAPrematureVoteIsNotCarriedAndCausesNoAppeal(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("start", "await all attested 4.* within=20s\nrun 500ms")
	request := chain.RequestFor(0, 5, c.EmergencyIteration(0))
	c.post(packet{from: leafF, to: relayC, message: &Votes{Statement: request, Ballots: []Ballot{{Signer: leafF, Signature: c.Vote(request, leafF).Signature}}}})
	for _, p := range c.sentBy(relayC, 3*time.Second) {
		if sync, isSync := p.message.(*Sync); isSync && sync.Standing || slices.Contains(statementsIn(p.message), request) {
			t.Fatalf("c sent %s %+v", nameOf(p.to), p.message)
		}
	}
}

func TestAQuestionStandsOnlyForAWhile(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("start", "await all attested 4.* within=20s\nrun 100ms")
	c.post(packet{from: relayD, to: relayC, message: &Sync{Progress: c.validators[relayD].router.core.Progress(), Standing: true}})
	for _, p := range c.sentBy(relayC, 3*time.Second) {
		certified, isCertificate := p.message.(*Certified)
		if isCertificate && p.to == relayD && !slices.Contains(c.CollectorsOf(certified.Certificate.Statement), relayC) {
			t.Fatalf("c still sends d %+v", p.message)
		}
	}
}

// The bound on a round rests on that.
func TestAnAnchorThatHasAskedGetsTheCertificateInPlaceOfAnAppeal(t *testing.T) {
	c := newCluster(t, func(file *genesis.File) { file.Parameters.Collectors = 1 })
	c.mustPlay("a relay votes", "await all attested 4.* within=20s\ndrop ratify 5.0\nawait all signs ratify 5.0")
	ratify, anchor := c.blockNamed("5.0").Statement(chain.Ratify), c.Anchors()[0]
	relay := c.validators[relayC].router
	if relay.relay.duties.collects(ratify, nil) {
		relay = c.validators[relayD].router
	}
	relay.Receive(c.now, anchor, &Sync{Progress: relay.core.Progress(), Standing: true})
	tells := func(effects Effects) bool {
		return slices.ContainsFunc(slices.Concat(effects.Send, effects.SendAfterSave), func(sent Envelope) bool {
			return slices.Contains(sent.To, anchor) && slices.Contains(statementsIn(sent.Message), ratify)
		})
	}
	atOnce := tells(relay.Receive(c.now, relayC+relayD-relay.self, &Certified{c.Certify(ratify)}))
	if inTime := tells(relay.Tick(c.now.Add(relay.waits.Collectors()))); atOnce || !inTime {
		t.Errorf("it told the anchor at once: %t, and by the time of an appeal: %t", atOnce, inTime)
	}
}

func TestNobodyIsShownACandidateThatItHas(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("no Check comes", "await all attested 4.* within=20s\ndrop check 5.*\ndrop request\nawait all signs validate 5.0\nrun 3s")
	for _, p := range c.sentBy(relayA, 5*time.Second) {
		if _, is := p.message.(*Candidate); is {
			t.Fatalf("a shows %s %v again", nameOf(p.to), statementsIn(p.message))
		}
	}
}

func TestALeafAnswersAnUplinkOnlySoOften(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("start", "await all attested 4.* within=20s")
	leaf, answers := c.validators[leafE].router, 0
	higher := &chain.Certificate{Statement: leaf.core.Tip().As(chain.Ratify)}
	higher.Iteration++
	for range 1000 {
		answers += len(leaf.Receive(c.now, relayD, &Sync{}).Send) + len(leaf.Receive(c.now, relayD, &Certified{higher}).Send)
	}
	if answers == 0 || answers > 60 {
		t.Errorf("it sent %d messages", answers)
	}
}

func TestAnEmergencyBlocksVotesGoToTheLastProposerToo(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("emergency mode", "await all attested 4.* within=20s\ndrop propose 5.0\ndrop propose 5.1\nawait all attested 6.*")
	relay := c.validators[relayA].router
	proposer, known := relay.relay.duties.proposerOf(chain.RequestFor(0, 7, c.EmergencyIteration(0)), nil)
	if ticket := relay.core.Block(relay.core.Block(relay.core.Tip().Block).Parent).Ticket; !known || proposer != ticket.Proposer {
		t.Errorf("they go to %s (%t), and the last proposer was %s", nameOf(proposer), known, nameOf(ticket.Proposer))
	}
}

func TestALeafsEarlyVoteCountsThoughLiarsHaveCrowdedTheTallies(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("c lags", "await all attested 4.* within=20s\nhold validate 5.0 to=c\ndrop ratify 5.0\nawait e signs ratify 5.0")
	relay := c.validators[relayC].router
	for n := range manyTallies {
		relay.relay.tallies.tallyOf(chain.Statement{Kind: chain.Ratify, Height: 6, Block: chain.Hash{byte(n), byte(n >> 8)}})
	}
	ratify := c.blockNamed("5.0").Statement(chain.Ratify)
	relay.Receive(c.now, leafE, &Votes{Statement: ratify, Ballots: []Ballot{{Signer: leafE, Signature: c.Vote(ratify, leafE).Signature}}})
	if relay.relay.tallies.byStatement[ratify] != nil {
		t.Fatal("there was room for it")
	}
	c.mustPlay("c hears", "heal validate 5.0 to=c\nawait c signs ratify 5.0")
	if !relay.relay.tallies.byStatement[ratify].Signers().Has(leafE) {
		t.Error("it is lost")
	}
}

// It would otherwise miss the appeal, and wait as long again for the next.
func TestALeafsVoteThatComesInTimeLeavesBeforeTheShortestWaitForCollectors(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("a votes", "await all attested 4.* within=20s\ndrop ratify 5.0\nawait a signs ratify 5.0")
	relay, ratify := c.validators[relayA].router, c.blockNamed("5.0").Statement(chain.Ratify)
	for leaf, wait := range []time.Duration{140 * time.Millisecond, 15 * time.Millisecond} { // The second just misses the first's bundle.
		c.sentBy(relayA, wait)
		signer := leafE + stake.Index(leaf)
		relay.Receive(c.now, signer, &Votes{Statement: ratify, Ballots: []Ballot{{Signer: signer, Signature: c.Vote(ratify, signer).Signature}}})
	}
	if c.sentBy(relayA, 46*time.Millisecond); len(relay.relay.tallies.byStatement[ratify].checked) != 3 {
		t.Errorf("only %d votes have left", len(relay.relay.tallies.byStatement[ratify].checked))
	}
}

func TestAQuestionStandsUntilItIsAskedAgainHoweverLongAHeightLasts(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("a stall", "await all attested 4.* within=20s\nstop def\nrun 10s")
	for range 50 {
		c.mustPlay("a stall", "run 100ms")
		if !slices.ContainsFunc(c.validators[relayA].router.relay.appeals.askers, func(a asker) bool { return a.relay == relayC && a.until.After(c.now) }) {
			t.Fatalf("c's question has lapsed at %v", c.now.Sub(c.start))
		}
	}
}

// crowd makes every validator so slow that it would need 2.4 s to collect a round.
func (c *cluster) crowd() {
	for _, v := range c.validators {
		v.router.SlowDown(120)
	}
}

func TestCrowdedRelaysNeitherAppealNorRepeatWhileRoundsAreMerelySlow(t *testing.T) {
	testkit.Slow(t)
	isQuestion := func(p packet) bool { sync, isSync := p.message.(*Sync); return isSync && sync.Standing }
	for _, crowded := range []bool{false, true} {
		c := newCluster(t)
		c.mustPlay("start", "await all attested 4.* within=20s")
		if c.delay = 400 * time.Millisecond; crowded {
			c.crowd()
		}
		if asked := slices.ContainsFunc(c.sentBy(relayC, 20*time.Second), isQuestion); asked == crowded {
			t.Errorf("crowded: %t, and c turned to the anchors: %t", crowded, asked)
		}
		c.mustPlay("the chain has moved", "await all attested 12.* within=1s")
	}
}

// The ledger nodes' votes are what is late on a crowded machine.
func TestCrowdedRelaysProposeNoRivalWhileACandidateAwaitsItsCheck(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		c := newCluster(t)
		c.mustPlay("start", "await all attested 4.* within=20s")
		if crowded {
			c.crowd()
		}
		c.mustPlay("no Check comes", "drop check 5.*\nawait all signs validate 5.0")
		before := len(c.proposedAt)
		c.mustPlay("they wait", "run 2s")
		if rivals := len(c.proposedAt) - before; rivals == 0 != crowded {
			t.Errorf("crowded: %t, and %d rivals were proposed", crowded, rivals)
		}
		c.mustPlay("the wait has an end", "run 1s")
		if len(c.proposedAt) == before {
			t.Errorf("crowded: %t, and no rival was ever proposed", crowded)
		}
	}
}

func TestAFaultyProposerCostsCrowdedValidatorsNoMoreTime(t *testing.T) {
	var took []time.Duration
	for _, crowded := range []bool{false, true} {
		c := newCluster(t)
		c.mustPlay("start", "await all attested 4.* within=20s")
		if c.shareCores(); crowded {
			c.crowd()
		}
		c.mustPlay("both proposers waste their turns", "drop propose 5.0\ndrop propose 5.1\nawait all attested 6.* within=60s")
		took = append(took, c.now.Sub(c.start))
	}
	if took[1] > took[0]+100*time.Millisecond {
		t.Errorf("the block took until %v, and until %v when they were crowded", took[0], took[1])
	}
}

// An attacker that could foresee the stand-ins of a height would need under 5% of stake to be all of them.
func TestTheStandInsOfAFlatTableAreNotKnownBeforeTheLastClosingBlock(t *testing.T) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 400))
	now := time.UnixMilli(int64(network.Genesis.Time))
	askedAfter := func(closing chain.Hash) stake.Set {
		config := consensus.Config{Self: network.Relays()[0], History: network.History, Keyring: network.Keyring}
		relay := New(Config{Config: config, Health: new(health.View)}, now)
		relay.Receive(now, network.Relays()[1], &Certified{network.Certify(chain.Statement{Kind: chain.Ratify, Height: 2, Block: closing})})
		relay.relay.appeals.ask(relay.relay.duties.anchors(false))
		return stake.SetOf(relay.takeEffects().Send[0].To...)
	}
	first, second := askedAfter(chain.Hash{1}), askedAfter(chain.Hash{2})
	if both := slices.Collect(first.Shared(second)); first.Len() != 8 || second.Len() != 8 || len(both) > 2 {
		t.Errorf("it asks %d or %d relays, and %v whatever the block", first.Len(), second.Len(), both)
	}
}

// Each peer that it greets costs a handshake. A run that shows the wait for those takes 2,000 validators and 16 GB.
func TestARelayOfAFlatTableStartsWithFewLinks(t *testing.T) {
	if openbug.Fails(t, 94, "it greets [0-9]+ peers") {
		return
	}
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 600))
	now := time.UnixMilli(int64(network.Genesis.Time))
	config := consensus.Config{Self: network.Relays()[0], History: network.History, Keyring: network.Keyring}
	effects, greeted := New(Config{Config: config, Health: new(health.View)}, now).Tick(now), stake.Set{}
	for _, envelope := range slices.Concat(effects.Send, effects.SendAfterSave) {
		greeted.AddAll(stake.SetOf(envelope.To...))
	}
	if greeted.Len() > 256 {
		t.Errorf("it greets %d peers", greeted.Len())
	}
}

// The first proposer keeps its validated block back, and shows it to two relays just before emergency mode opens. They
// then wait for a block that the others don't have. The sum for the longest wait has no room for that.
func TestARivalThatFewRelaysAreShownHoldsUpNoHonestBlock(t *testing.T) {
	if openbug.Fails(t, 91, "await all attested 5") {
		return
	}
	c := newCluster(t)
	c.mustPlay("the rival is kept back", "await all attested 4.* within=20s\ndrop validate 5.0\ndrop check 5.0\ndrop ratify 5.0\nawait all signs validate 5.0\nrun 550ms")
	rival := *c.blockNamed("5.0")
	c.validate(&rival)
	for _, shown := range c.validators[relayA:relayC] {
		shown.carryOut(shown.router.Receive(c.now, relayD, &Validated{&rival}))
	}
	c.mustPlay("two relays have it", "await all attested 5.* within=500ms")
}
