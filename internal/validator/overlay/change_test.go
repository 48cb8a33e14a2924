package overlay

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// operator alone approves changes.
var operator = instruction.Signer{Member: 1, Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

// withdrawal is the batch that withdraws whatever change is proposed. A batch that proposes one has its hash.
var withdrawal = chain.Hash{0xee}

// resultsOfBlock stands in for the ledger's rules about changes.
func (c *cluster) resultsOfBlock(block *chain.Block) chain.Results {
	results := resultsOf(block.Hash())
	if !block.Retires() {
		results.Change = block.Results.Change
	}
	for _, batch := range block.Batches {
		if c.changes[batch] != nil {
			results.Change = batch
		} else if batch == withdrawal && !block.Next.IsJoint() {
			results.Change = chain.Hash{}
		}
	}
	return results
}

// proposeChange has the ledger take the change that a step describes, with its next block.
func (c *cluster) proposeChange(s step) {
	var amendments []*epoch.Amendment
	stakes := new(epoch.SetStakes)
	for validator := range c.group("all").All() {
		if amount, err := strconv.ParseUint(s.options[nameOf(validator)], 10, 64); err == nil {
			stakes.Stakes = append(stakes.Stakes, epoch.Stake{Validator: validator, Amount: amount})
		}
	}
	if len(stakes.Stakes) > 0 {
		amendments = append(amendments, c.Approve(stakes, operator))
	}
	if names, approves := s.options["relays"]; approves {
		amendments = append(amendments, c.Approve(&epoch.SetRelays{Approved: slices.Collect(c.group(names).All())}, operator))
	}
	if names, rotates := s.options["rotate"]; rotates {
		for validator := range c.group(names).All() {
			amendments = append(amendments, c.Rotate(validator, nameOf(validator)+strconv.Itoa(len(c.changes))))
		}
	}
	if name, convicts := s.options["convict"]; convicts {
		for culprit := range c.group(name).All() {
			vote := func(block byte) chain.Vote {
				return c.Vote(chain.Statement{Kind: chain.Ratify, Height: 1, Block: chain.Hash{block}}, culprit)
			}
			amendments = append(amendments, must.Get(epoch.NewConvict(c.Network.Network, chain.Evidence{First: vote(1), Second: vote(2)})))
		}
	}
	if slices.Contains(s.words, "upgrade") {
		amendments = append(amendments, c.Approve(&epoch.Upgrade{Version: chain.FirstVersion + 1, Parameters: c.Parameters}, operator))
	}
	change := &epoch.Change{Number: uint32(len(c.changes) + 1), Base: c.History.Latest().ID, Amendments: amendments}
	if slices.Contains(s.words, "unsigned") {
		amendments[0].Approvals = nil
	}
	c.changes[change.Hash()], c.batches = change, append(c.batches, change.Hash())
}

// Signer implements chain.Keyring, so that all that a validator signs is seen.
func (v *validator) Signer(key bls.PublicKey) chain.Signer { return watchedKey{v, v.Keyring[key]} }

func (v *validator) supports(version uint32) bool {
	return version <= chain.FirstVersion || v.upgraded.Has(v.self)
}

// Only the closing block's header says who votes on the next pair. A leaf that lacks it could be
// made to ratify for the old table alone, on a parent that has started a change.
func TestALeafRatifiesNothingWithoutItsTipsHeader(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("the change starts", "await all attested 4.* within=20s\nchange a=30\nawait all signs ratify 7.0\ndrop to=e\nawait abcd joint")
	closing := c.blockNamed("8.0")
	usurper := c.Child(closing, c.resultsOfBlock(closing))
	usurper.Electorate, usurper.Next = 0, 0
	c.validate(usurper)
	leaf := c.validators[leafE]
	leaf.carryOut(leaf.router.Receive(c.now, relayD, &Certified{Certificate: c.Certify(closing.Statement(chain.Ratify))}))
	leaf.carryOut(leaf.router.Receive(c.now, relayD, &Validated{usurper}))
	c.mustPlay("without the header", "refute e signs ratify 9.0")
	leaf.carryOut(leaf.router.Receive(c.now, relayD, &Validated{closing}))
	leaf.carryOut(leaf.router.Receive(c.now, relayD, &Validated{usurper}))
	c.mustPlay("with the header", "expect e joint\nrefute e signs ratify 9.0")
}

func TestAChangeDoesNotStartWithoutReadyVotes(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("nobody has seen Ready votes", "await all attested 4.* within=20s\ndrop ready\nchange a=30\nawait all signs ready 6.0")
	closing := c.blockNamed("6.0")
	block := c.Child(closing, c.resultsOfBlock(closing))
	change := c.changes[block.Results.Change]
	must.Do(c.History.Propose(change))
	block.Next = chain.Jointly(change.Number)
	block.Transition = &chain.Transition{Certificate: c.Certify(chain.ReadyFor(change.Number, change.Hash(), 6), relayD)}
	c.validate(block)
	for _, to := range []stake.Index{relayA, leafE} {
		c.post(packet{from: relayD, to: to, message: &Validated{block}})
	}
	c.mustPlay("a corrupt committee has validated it", "await ae bans d within=100ms\nrefute ae signs ratify 7.0")
}

// A false handover with many amendments is slow to refute, and a sleeper must not wait for every liar's.
func TestLiarsDoNotKeepASleeperFromTheHandovers(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayA)
	c.mustPlay("f sleeps", "await all attested 4.* within=20s\nstop f\nchange b=30\nawait abcde in epoch 1 within=15s\nstart f")
	genuine := c.History.Handovers(0, 1)[0]
	forged := &epoch.Handover{Change: genuine.Change, Header: genuine.Header, Seal: c.Certify(genuine.Seal.Statement, relayA)}
	sleeper := c.validators[leafF]
	var checks []func()
	sleeper.router.handovers.background = func(work func()) { checks = append(checks, work) }
	for range 2 {
		sleeper.router.health = new(health.View) // Its ban is over.
		sleeper.carryOut(sleeper.router.Receive(c.now, relayA, &Handovers{[]*epoch.Handover{forged}}))
		sleeper.carryOut(sleeper.router.Receive(c.now, relayB, &Handovers{[]*epoch.Handover{genuine}}))
		sleeper.carryOut(sleeper.router.Receive(c.now, relayA, &Handovers{[]*epoch.Handover{forged}}))
		checks[len(checks)-1]()
		sleeper.carryOut(sleeper.router.Tick(c.now))
	}
	c.mustPlay("the second check is of the genuine one", "expect f bans a\nexpect f proves epoch 1")
}

// The others take it for a leaf again. So they won't let it catch up, and may answer none of its requests in time.
func TestARelayThatMissedAWithdrawalLearnsOfItUnasked(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("e is left behind", "await all attested 4.* within=20s\nstop f\nchange e=30 f=90\nawait e becomes a relay\n"+
		"slow e\ndrop to=e\nwithdraw\nawait abcd attested 30.* within=40s")
	stale := c.validators[leafE]
	closing := c.validators[relayA].router.core.Block(c.validators[relayA].router.core.Tip().Block)
	parent := c.validators[relayA].router.core.Block(closing.Parent)
	for _, message := range []Message{
		&Certified{Certificate: c.Certify(parent.Statement(chain.Seal))},
		&Validated{closing},
		&Certified{Certificate: c.Certify(closing.Statement(chain.Seal))},
	} {
		stale.carryOut(stale.router.Receive(c.now, relayA, message))
	}
	c.mustPlay("it has what any leaf is sent", "expect e becomes a leaf")
}

// It has seen the closing block as a leaf, and must take it up again as a relay.
func TestALeafThatBecomesARelayAtAClosingHeightRatifiesIt(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("the chain waits for e at a closing height", `await all attested 4.* within=20s
		slow e
		change e=30
		await abcdf signs ready
		drop ratify 8.0 from=ef
		stop a
		await e signs ratify 8.0
		run 1s
		quick e
		expect e becomes a relay
		heal
		stop f
		await bcde final 7.*`)
}

// If the chain has stalled on a sealed block of transfers, an outline of that is all that it will be sent.
func TestARelayThatMissedAWithdrawalLearnsOfItFromAnOutline(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("e is left behind", "await all attested 4.* within=20s\nstop f\nchange e=30 f=90\nawait e becomes a relay\n"+
		"slow e\ndrop to=e\nwithdraw\nrun 6s\ntransfer\nawait abcd settles the transfer")
	stale, sealed := c.validators[leafE], c.final[len(c.final)-1]
	stale.carryOut(stale.router.Receive(c.now, relayA, &Certified{Certificate: c.Certify(sealed.Statement(chain.Seal))}))
	c.mustPlay("it has only the seal", "refute e becomes a leaf")
	stale.carryOut(stale.router.Receive(c.now, relayA, &Validated{sealed.Outline()}))
	c.mustPlay("it has the header", "expect e becomes a leaf")
}

// Blocks take no digest of a relay that only a proposed table has, so it depends on the others to carry its nonce.
func TestARelayThatRepeatsItsSyncKeepsItsNonceWithTheOthers(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("the chain runs", "await all attested 4.* within=20s")
	carrier, nonce := c.validators[relayA], chain.Nonce{1}
	for _, sent := range []chain.Nonce{nonce, {}} {
		carrier.carryOut(carrier.router.Receive(c.now, relayB, &Sync{Progress: carrier.router.core.Progress(), Returning: true, Nonce: sent}))
	}
	if carrier.router.relay.nonces.List(0, chain.Nonce{}, cmp.Compare).Digest != chain.NoncesHash([]chain.Nonce{{}, nonce}) {
		t.Error("the nonce is forgotten")
	}
}

// It signs nothing twice, so a vote that is lost with its tallies would be missing from a quorum for good.
func TestARelayThatBecomesALeafStillRepeatsItsVotes(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("e has voted as a relay", "await all attested 4.* within=20s\nstop f\nchange e=30 f=90\nawait e becomes a relay\n"+
		"drop ratify 9.0\nawait e signs ratify 9.0 within=10s\nrun 100ms")
	demoted := *c.validators[leafE].router
	demoted.relay = nil // A new router has nothing of the last but its core.
	repeats := func(envelope Envelope) bool {
		votes, are := envelope.Message.(*Votes)
		return are && votes.Statement.Kind == chain.Ratify
	}
	demoted.leaf = newLeaf(demoted.station, demoted.allowances)
	demoted.takeEffects()
	demoted.uplinks.Repeat(1)
	if !slices.ContainsFunc(demoted.takeEffects().Send, repeats) {
		t.Error("its Ratify is not sent again")
	}
}

// The restart of abc holds the chain at the seal that d has signed for. Were they to sign for it too, the sum
// would be 100, though no more than 80 ever ran the new build at once.
func TestReadyVotesFromBeforeARollbackAreNotAddedToLaterOnes(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("only def have the new build", "await all attested 4.* within=20s\nupgrade def\nchange upgrade\nawait all sees def ready\nstop abc")
	c.mustPlay("d goes back as abc install it", "downgrade d\nupgrade abc\nstart abc\nawait all sees abcef ready within=30s\nrun 10s\nrefute all joint")
}

// With a away, every quorum needs one of the two that are promoted together.
func TestValidatorsThatGetNewRoutersGoOnVotingAndLeaveTheirUplinks(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("the chain runs", "await all attested 4.* within=20s")
	before := c.validators[leafE].router
	c.mustPlay("both are promoted", "stop a\nchange e=25 f=25\nawait ef becomes a relay within=10s\nrun 100ms")
	for _, promoted := range []stake.Index{leafE, leafF} {
		if router := c.validators[promoted].router; router == before || router.Status().Standing != consensus.Voting {
			t.Errorf("%s has its old router, or sits out", nameOf(promoted))
		}
		for _, uplink := range c.validators[relayB : relayD+1] {
			if uplink.router.subscribers.has(promoted) {
				t.Errorf("%s still serves %s as a leaf", nameOf(uplink.self), nameOf(promoted))
			}
		}
	}
	c.mustPlay("the chain goes on", "transfer\nawait bcdef settles the transfer")
}

// Relay a was away while a change was proposed. The faulty d shows it the ratified block that starts the change, with
// a false Ready certificate. Relay b knows the change, lacks that block, and asks a for it.
func TestAFalseTransitionDoesNotFrameARelayThatLacksTheChange(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("a misses the change", "await all attested 4.* within=20s\ndrop to=a\ndrop ready\nchange b=30\nawait bc signs ready 6.0\ndrop propose")
	closing := c.blockNamed("6.0")
	block := c.Child(closing, c.resultsOfBlock(closing))
	change := c.changes[block.Results.Change]
	must.Do(c.History.Propose(change))
	ready := chain.ReadyFor(change.Number, change.Hash(), 6)
	block.Next, block.Transition = chain.Jointly(change.Number), &chain.Transition{Certificate: c.Certify(ready, relayD)}
	c.validate(block)

	ratified := &Certified{c.Certify(block.Statement(chain.Ratify))}
	server, asker := c.validators[relayA].router, c.validators[relayB].router
	server.Receive(c.now, relayD, ratified)
	server.Receive(c.now, relayD, &Validated{block})
	asker.Receive(c.now, relayD, ratified)
	for _, answer := range server.Receive(c.now, relayB, &BlockRequest{Block: block.Hash()}).Send {
		for _, peer := range []*Router{asker, c.validators[relayC].router} { // c doesn't know that it is ratified.
			if offences := peer.Receive(c.now, relayA, answer.Message).Offences; len(offences) > 0 {
				t.Errorf("an honest relay is blamed: %v", offences)
			}
		}
	}
	if asker.core.Block(block.Hash()) == nil || c.validators[relayC].router.core.Block(block.Hash()) != nil {
		t.Error("the block must be taken by those who know it to be ratified, and by nobody else")
	}
}

// 90% is ready for an upgrade. The faulty d and e said that they were, and then fall silent. The other 70% is honest and
// connected, but f lacks the new build.
func TestAFalseReadyDoesNotStallTheChain(t *testing.T) {
	newCluster(t).mustPlay("a false Ready", `await all attested 4.* within=20s
		upgrade abcde
		change upgrade
		run 20s
		stop de
		transfer
		await abc settles the transfer`)
}

// The change makes a relay of e, which is slow to fetch the ledger. The faulty a and f say that they are ready, and fall silent.
func TestTransfersAreOnTimeAfterAFalseReadyThoughANewRelayLacksTheLedger(t *testing.T) {
	testkit.Slow(t)
	newCluster(t).mustPlay("a false Ready", `await all attested 4.* within=20s
		slow e
		change a=24 b=19 c=19 d=12 e=20 f=6
		run 40s
		stop af
		transfer
		await bcd settles the transfer within=10s
		quick e
		await bcde in epoch 1 within=60s`)
}

func TestAChangeStartsThoughItsNewRelaysReadyVotesAreAlwaysLate(t *testing.T) {
	for lateness, startedBy := range map[string]int{"700ms": 10, "1800ms": 12} {
		c := newCluster(t)
		c.mustPlay("e is to be a relay", "await all attested 4.* within=20s\nhold ready from=e\nchange e=30 a=10")
		for height := 8; height < startedBy; height += 2 {
			c.mustPlay(lateness, fmt.Sprintf("await b attested %d.*\nrun %s\nheal\nhold ready from=e", height, lateness))
		}
		c.mustPlay(lateness, fmt.Sprintf("await b attested %d.*\nexpect b joint", startedBy))
	}
}

func withStakes(stakes ...uint64) func(*genesis.File) {
	return func(file *genesis.File) {
		for i, held := range stakes {
			file.Validators[i].Stake = held
		}
	}
}

// Bug 1507.
func TestAListOfRelaysWaitsUntilItsNewRelaysHaveTheLedger(t *testing.T) {
	testkit.Slow(t)
	const listed = "await all attested 4.* within=20s\nslow e\nchange relays=abcef\n"
	newCluster(t, withStakes(30, 15, 15, 20, 14, 6)).mustPlay("e lacks the ledger", listed+`run 40s
		refute all in epoch 1
		stop a
		transfer
		await bcd settles the transfer within=10s
		quick e
		await bcdef in epoch 1 within=60s`)
	newCluster(t, func(file *genesis.File) { file.Version = genesis.Version4 }).mustPlay("in version 4", listed+"await abcd in epoch 1 within=40s")
}

func TestTransfersAreOnTimeAfterAConvictionThoughANewRelayLacksTheLedger(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 1507, "settles the transfer") {
		return
	}
	newCluster(t, withStakes(21, 16, 16, 26, 15, 6)).mustPlay("e lacks the ledger", `await all attested 4.* within=20s
		slow e
		change convict=d
		run 40s
		stop ad
		transfer
		await bc settles the transfer within=10s`)
}
