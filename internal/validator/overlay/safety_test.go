package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/waits"
)

// The first seal after a long unsealed run reaches everyone while they execute their
// branch again. Nobody has a final block to offer, so nobody may drop the blocks it holds.
func TestASealAfterALongUnsealedRunAndAPowerCutDiscardsNothing(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop seal\nawait all signs seal 24.* within=40s\nrefute all final 4.*")
	seal := c.Certify(c.validators[relayA].router.core.Tip().As(chain.Seal))
	c.mustPlay("power cut", "stop all\nheal")
	c.busy = c.group("all")
	c.mustPlay("restart", "start all")
	c.post(packet{from: relayB, to: relayA, message: &Certified{seal}})
	c.mustPlay("the seal spreads", "run 100ms")
	c.resumeAllBut(nil)
	c.mustPlay("execution finishes", "await all final 23.* within=1m")
}

// An attacker can search the public schedule for a committee that is its own.
func TestACommitteeCountsOnlyInAWaveThatHasOpened(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose")
	c.pushBlock(c.ticketedBlock(relayD, 1))
	c.mustPlay("its ticket is of the next wave", "run 1s\nrefute all signs ratify 5.*")
}

func TestACommitteeCountsOnlyWithItsTicket(t *testing.T) {
	for name, spoil := range map[string]func(*chain.Block){
		"the right one":       nil,
		"none":                func(block *chain.Block) { block.Ticket = nil },
		"another iteration's": func(block *chain.Block) { block.Iteration++ },
		"another relay's":     func(block *chain.Block) { block.Ticket.Proposer = relayC },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose")
			block, verdict := c.ticketedBlock(relayD, 0), "expect"
			if spoil != nil {
				spoil(block)
				verdict = "refute"
			}
			c.pushBlock(block)
			c.mustPlay("validated", "run 1s\n"+verdict+" abcef signs ratify 5.*")
		})
	}
}

// ticketedBlock makes a child of 4.0 for the iteration that a relay wins in a wave.
func (c *cluster) ticketedBlock(relay stake.Index, wave uint32) *chain.Block {
	block := c.forgeBlock([]string{"5.0", "on", "4.0"})
	block.Ticket = &chain.Ticket{Proposer: relay, Signature: c.VoteKeys[relay].Sign(c.TicketMessage(5, wave))}
	block.Iteration, _ = c.TicketIteration(block.Ticket, wave)
	return block
}

// pushBlock has d show everyone a block, with the certificate of a committee that is wholly corrupt.
func (c *cluster) pushBlock(block *chain.Block) {
	c.faulty = stake.SetOf(relayD)
	c.validate(block)
	for to := range c.group("all").All() {
		c.post(packet{from: relayD, to: to, message: &Validated{block}})
	}
}

func TestNobodyRatifiesABlockFromTheFuture(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose")
	block := c.forgeBlock([]string{"5.0", "on", "4.0"})
	block.Time += uint64((100 * 365 * 24 * time.Hour).Milliseconds())
	c.pushBlock(block)
	c.mustPlay("a corrupt committee has validated it", "run 2s\nrefute all signs ratify 5.0")
}

// A vote says which iteration its block's parent has, and the Lock rule goes by that.
func TestNobodyRatifiesABlockThatMisstatesItsParentsIteration(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose 5.0\nawait all attested 6.1\ndrop propose")
	block := c.forgeBlock([]string{"7.0", "on", "6.1"})
	block.ParentIteration = 0
	c.pushBlock(block)
	c.mustPlay("a corrupt committee has validated it", "run 1s\nrefute all signs ratify 7.0")
}

func TestNobodyRatifiesABlockThatGoesBackInTime(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose")
	block := c.forgeBlock([]string{"5.0", "on", "4.0"})
	block.Time--
	c.pushBlock(block)
	c.mustPlay("a corrupt committee has validated it", "run 1s\nrefute all signs ratify 5.0")
}

// The attacker d has as near to a third of stake as can be, and the genesis asks as little of a Check certificate
// as it may. So the word of relay a or b would be enough for a wrong block.
func newClusterOnTheBrink(t *testing.T) *cluster {
	return newCluster(t, func(file *genesis.File) {
		file.Parameters.MinimumRelays, file.Parameters.RelayStakePercent, file.Parameters.CheckStakePercent = 3, 68, 34
		for i, held := range []uint64{185, 185, 99, 333, 99, 99} {
			file.Validators[i].Stake = held
		}
	})
}

// pushCandidate has d propose a block, and vote for it in every way.
func (c *cluster) pushCandidate(block *chain.Block) {
	c.faulty = stake.SetOf(relayD)
	block.Validation, block.Check = nil, nil
	candidate := consensus.Candidate{Block: block, Signature: c.Vote(block.Statement(chain.Propose), relayD).Signature}
	for to := range c.group("all").All() {
		c.post(packet{from: relayD, to: to, message: &Candidate{Candidate: candidate}})
	}
	c.pushVotes(block, chain.Validate, chain.Check, chain.Ratify, chain.Attest, chain.Seal)
}

func TestWrongResultsGetNoCheck(t *testing.T) {
	for name, falsify := range map[string]func(*chain.Results){
		"right":    nil,
		"outcomes": func(results *chain.Results) { results.Outcomes[0]++ },
		"state":    func(results *chain.Results) { results.State[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterOnTheBrink(t)
			c.mustPlay("start", "await all attested 4.0 within=20s\nstop d\ndrop propose from=abc")
			block, verdict := c.ticketedBlock(relayD, 0), "expect"
			if falsify != nil {
				falsify(&block.Results)
				verdict = "refute"
			}
			c.pushCandidate(block)
			name := blockName(block.Statement(chain.Propose))
			c.mustPlay("only ledger nodes can tell", "run 4s\n"+verdict+" b signs check "+name+"\n"+verdict+" abcef signs ratify "+name)
			if falsify == nil {
				return
			}
			c.mustPlay("the chain goes on", "heal\ntransfer\nawait abcef settles the transfer\nrefute ab signs check "+name)
			for _, final := range c.final[1:] {
				if final.Results != resultsOf(final.Parent) {
					t.Errorf("height %d is final with wrong results", final.Height)
				}
			}
			c.mustPlay("the chain goes on", "heal\ntransfer\nawait abcef settles the transfer")
			for _, final := range c.final[1:] {
				if final.Results != resultsOf(final.Parent) {
					t.Errorf("height %d is final with wrong results", final.Height)
				}
			}
		})
	}
}

// A validator can't tell either, so it signs no Check until its ledger node has answered.
func TestARelayWhoseLedgerNodeLagsChecksNothingOnTrust(t *testing.T) {
	c := newClusterOnTheBrink(t)
	c.mustPlay("start", "await all attested 4.0 within=20s\nstop d\nfreeze ab")
	block := c.ticketedBlock(relayD, 0)
	c.pushCandidate(block)
	name := blockName(block.Statement(chain.Propose))
	c.mustPlay("ledger nodes lag", "run 5s\nexpect abcef signs validate "+name+"\nrefute ab signs check "+name+"\nrefute all signs ratify "+name)
}

func TestACommitteeCountsOnlyWithTheLedgerNodesCertificate(t *testing.T) {
	for name, spoil := range map[string]func(*cluster, *chain.Block){
		"right":           func(*cluster, *chain.Block) {},
		"none":            func(_ *cluster, block *chain.Block) { block.Check = nil },
		"a third's":       func(c *cluster, block *chain.Block) { block.Check = c.Certify(block.Check.Statement, relayD) },
		"the committee's": func(_ *cluster, block *chain.Block) { block.Check = block.Validation },
		"another block's": func(c *cluster, block *chain.Block) {
			other := block.Check.Statement
			other.Block[0]++
			block.Check = c.Certify(other)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterOnTheBrink(t)
			c.faulty = stake.SetOf(relayD)
			c.mustPlay("start", "await all attested 4.0 within=20s\ndrop propose")
			block := c.ticketedBlock(relayD, 0)
			c.validate(block)
			spoil(c, block)
			for _, to := range c.validators {
				to.carryOut(to.router.Receive(c.now, relayD, &Validated{block}))
			}
			verdict := "refute all"
			if name == "right" {
				verdict = "expect abcef"
			}
			c.mustPlay("it is shown", "run 1s\n"+verdict+" signs ratify 5.*")
		})
	}
}

// A ledger node asks the signers of that certificate for the batches, so it must be right even when nobody will vote on the block again.
func TestABlockThatIsRatifiedIsFetchedOnlyWithItsCheck(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("start", "await all attested 4.0 within=20s\ndrop propose")
	block, relay := c.forgeBlock([]string{"5.0", "on", "4.0"}), c.validators[relayA].router
	block.Check = c.Certify(block.Check.Statement, relayD)
	relay.Receive(c.now, relayD, &Certified{c.Certify(block.Statement(chain.Ratify))})
	if offences := relay.Receive(c.now, relayD, &Validated{block}).Offences; len(offences) != 1 || relay.core.Block(block.Hash()) != nil {
		t.Errorf("it blamed %v", offences)
	}
}

// A closing height has one iteration, so a leaf that ratified false results would stop the chain for good.
func TestALeafRatifiesAClosingBlockOnlyOnTheWordOfAThirdOfStake(t *testing.T) {
	c := newClusterOnTheBrink(t)
	c.mustPlay("start", "await all attested 4.0 within=20s\nhold execute 6.*\nawait all attested 5.0\nstop d")
	wrong := &chain.Block{Header: c.blockNamed("5.0").Closing(chain.Results{})}
	wrong.Validation = c.Certify(wrong.Statement(chain.Execute), relayD)
	c.faulty = stake.SetOf(relayD)
	for leaf := range c.group("cef").All() {
		c.validators[leaf].carryOut(c.validators[leaf].router.Receive(c.now, relayD, &Validated{wrong}))
	}
	c.mustPlay("a third less one unit is not enough", "refute all signs ratify 6.*\nheal\nawait abcef final 5.0")
}

// pushVotes sends everyone d's votes for a block.
func (c *cluster) pushVotes(block *chain.Block, kinds ...chain.Kind) {
	for _, kind := range kinds {
		vote := c.Vote(block.Statement(kind), relayD)
		for to := range c.group("all").All() {
			c.post(packet{from: relayD, to: to, message: &Votes{Statement: vote.Statement, Ballots: []Ballot{{Signer: relayD, Signature: vote.Signature}}}})
		}
	}
}

// A block that is only validated says nothing of how far the chain had got.
func TestOnlyARatifiedBlockWithItsOwnNonceReadmitsAValidator(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\nstop e\nwipe e\nstart e")
	c.faulty = stake.SetOf(relayD)
	leaf := c.validators[leafE].router
	nonce, _ := leaf.core.Admission().Nonce()
	readmitted := func(kind chain.Kind, inBlock, claimed chain.Nonce) bool {
		block := c.forgeBlock([]string{"5.0", "on", "4.0"})
		block.Nonces = []chain.Hash{chain.NoncesHash([]chain.Nonce{inBlock})}
		block.Contents = chain.ContentsHash(block.Batches, block.Nonces...)
		leaf.core.Admission().AddNonceProof(&chain.NonceProof{Nonces: []chain.Nonce{claimed}, Block: block, Certificate: c.Certify(block.Statement(kind))})
		return leaf.Status().NonceAt != 0
	}
	if readmitted(chain.Validate, nonce, nonce) || readmitted(chain.Ratify, chain.Nonce{1}, nonce) || readmitted(chain.Ratify, chain.Nonce{1}, chain.Nonce{1}) {
		t.Fatal("it was readmitted on a proof that proves nothing")
	}
	if !readmitted(chain.Ratify, nonce, nonce) {
		t.Fatal("it was not readmitted on a sound proof")
	}
}

// Rival blocks can share an iteration, as emergency blocks on different parents do, and
// each has a closing block. The tip's must find room after any number of the others.
func TestClosingBlocksOfRivalsDoNotCrowdOutTheTips(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\nhold execute 6.*\nawait all attested 5.0\nstop d")
	for offset := range uint64(3) {
		rival := c.blockNamed("5.0").Header
		rival.Time += 1 + offset
		closing := &chain.Block{Header: rival.Closing(resultsOf(rival.Hash()))}
		closing.Validation = c.Certify(closing.Statement(chain.Execute))
		for leaf := range c.group("ef").All() {
			c.validators[leaf].carryOut(c.validators[leaf].router.Receive(c.now, relayD, &Validated{closing}))
		}
	}
	c.mustPlay("the quorum needs a leaf", "heal\nawait abcef final 5.0")
}

// A relay keeps only so many of its own votes, and a few waves use them up. If the Execute
// votes for an early block were lost and that block wins after all, it must vouch again.
func TestARelayVouchesAgainForTheBlockThatIsRatified(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\nhold ratify 5.*\ndrop execute\nawait abcd signs execute 6.0\nrun 50ms")
	for relay := range c.group("abcd").All() {
		state := c.validators[relay].router.relay
		state.tallies.withdraw(relay, slices.Clone(state.tallies.touched[relay])...)
	}
	c.mustPlay("its Ratify votes turn up", "heal\nawait all final 5.0 within=3s")
}

// Otherwise anyone could propose in the proposer's place, or get it convicted of proposing twice.
func TestACandidateCountsOnlyWithItsProposersSignature(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose")
	block := c.forgeBlock([]string{"5.0", "on", "4.0"})
	block.Validation, block.Check = nil, nil
	proposer := c.Proposer(5, 0)
	impostor := (proposer + 1) % 4
	for _, receiver := range []stake.Index{(proposer + 2) % 4, leafE} {
		for _, signer := range []stake.Index{impostor, proposer} {
			candidate := consensus.Candidate{Block: block, Signature: c.Vote(block.Statement(chain.Propose), signer).Signature}
			news, err := c.validators[receiver].router.core.AddCandidate(impostor, candidate)
			if genuine := signer == proposer; news != genuine || (err == nil) != genuine {
				t.Errorf("signed by %s, it is news to %s: %t, with the error %v", nameOf(signer), nameOf(receiver), news, err)
			}
		}
	}
}

// A forger could otherwise name a height long past, and have the validator vote where it has voted before.
func TestANonceCountsOnlyUnderAQuorumsSignature(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "await all attested 4.0 within=20s\nstop e\nwipe e\nstart e")
	leaf := c.validators[leafE].router
	nonce, _ := leaf.core.Admission().Nonce()
	block := c.forgeBlock([]string{"5.0", "on", "4.0"})
	block.Nonces = []chain.Hash{chain.NoncesHash([]chain.Nonce{nonce})}
	block.Contents = chain.ContentsHash(block.Batches, block.Nonces...)
	short, padded := c.Certify(block.Statement(chain.Ratify), relayD), c.Certify(block.Statement(chain.Ratify))
	padded.Sum = short.Sum
	for _, forged := range []*chain.Certificate{short, padded} {
		if _, err := leaf.core.Admission().AddNonceProof(&chain.NonceProof{Nonces: []chain.Nonce{nonce}, Block: block, Certificate: forged}); err == nil || leaf.Status().NonceAt != 0 {
			t.Errorf("it was readmitted on the word of one relay, for %d", forged.Signers.Len())
		}
	}
}

func TestARollCannotMakeAValidatorUp(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("begin", "stop f\nawait abcde attested 4.0 within=20s\nrun 1s")
	collector := c.validators[relayA].router.relay.duties.collectors(chain.Statement{Height: 4}, nil)[0]
	receiver := c.validators[(collector+1)%4].router
	roll := c.Certify(c.blockNamed("4.0").Statement(chain.Seal), relayA, relayB, relayC, relayD, leafE)
	roll.Signers.Add(leafF)
	clear(receiver.relay.rollCall.rolledAt)
	err := receiver.receiveRoll(collector, roll)
	if present, _ := receiver.Presence(); err == nil || present.Has(leafF) {
		t.Errorf("%v are present, and the error is %v", present, err)
	}
}

// An honest relay repeats a garbled vote for as long as it has no newer one, and gets none while it is banned.
func TestARelayIsBannedOnlyOnceForAFalseReminder(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("a restart", "await all attested 4.* within=20s\nstop c\nstart c")
	statement := chain.Statement{Kind: chain.Ratify, Height: 5, Block: chain.Hash{1}}
	garbled := &Reminder{chain.Vote{Statement: statement, Signer: relayC, Signature: c.Vote(statement, relayD).Signature}}
	victim := c.validators[relayC].router
	victim.Receive(c.now, relayD, garbled)
	if effects := victim.Receive(c.now.Add(time.Hour), relayD, garbled); len(effects.Offences) > 0 {
		t.Errorf("the offences are %v", effects.Offences)
	}
}

// A vote with a replaced key is neither believed nor an offence, but to see that takes its table, which is slow to rebuild.
func TestARelayGetsOneReminderOfARetiredTable(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("a restart", "await all attested 4.* within=20s\nstop c\nstart c")
	old := &Reminder{c.Vote(chain.Statement{Kind: chain.Ratify, Height: 5, Block: chain.Hash{1}}, relayC)}
	victim := c.validators[relayC].router
	must.Do(epoch.HistoryOf(victim.network()).Extend(c.Change(100, c.Rotate(relayC, "new"))))
	if effects := victim.Receive(c.now, relayD, old); len(effects.Offences) > 0 || !victim.misremember.Has(relayD) {
		t.Errorf("the offences are %v, and it ignores the reminders of %v", effects.Offences, victim.misremember)
	}
}

// Otherwise any relay could keep a validator that has restarted from voting until the chain moves.
func TestAForgedReminderIsNotBelieved(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("a restart", "await all attested 4.* within=20s\nstop c\nstart c")
	unsigned := chain.Statement{Kind: chain.Ratify, Height: 5, Block: chain.Hash{1}}
	forged := chain.Vote{Statement: unsigned, Signer: relayC, Signature: c.Vote(unsigned, relayD).Signature}
	victim := c.validators[relayC].router
	if effects := victim.Receive(c.now, relayD, &Reminder{forged}); len(effects.Offences) != 1 || victim.Status().Standing != consensus.SittingOut {
		t.Errorf("the offences are %v, and its standing is %v", effects.Offences, victim.Status().Standing)
	}
}

// d has made a second certificate, as it can after a bad upgrade. It shows that block to the leaves alone, and falls
// silent. The other relays are no quorum without the leaves, whom the Once rule bars from the relays' block.
func TestAClosingBlockThatOnlyLeavesHoldLeadsToARetry(t *testing.T) {
	c := newCluster(t)
	c.mustPlay("", "await all final 3.0\nstop d\nawait abcef signs ratify 5.*")
	var rival *chain.Block
	for _, block := range c.blocks {
		if block.Height == 5 && c.validators[4].router.core.Block(block.Hash()) != nil {
			rival = &chain.Block{Header: block.Closing(chain.Results{State: chain.Hash{1}})}
		}
	}
	c.validate(rival)
	for leaf := range c.group("ef").All() {
		c.post(packet{from: 3, to: leaf, message: &Validated{rival}})
	}
	c.mustPlay("", "await abcef final 7.*")
	if !slices.Contains(c.validators[4].signed, rival.Statement(chain.Ratify)) || c.finalHeaders[6].Results == rival.Results {
		t.Error("the leaves didn't ratify the rival, or it is final")
	}
}

func TestForgedAccusationsHideNoTrueOne(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("begin", "hold ratify 5.0 from=abce\nhold ratify 6.1\nawait all attested 5.1\nforge ratify 5.0 from=f to=b\nrun 50ms")
	for rival := range byte(2 * maxAccusations) {
		forged := c.forgeVote(parseStep("forge ratify 5.0 as=e"), 3)
		forged.Statement.Block[1] += rival
		c.post(packet{from: 3, to: 1, message: forged})
	}
	c.mustPlay("d has forged votes of e", "run 50ms\nforge rival ratify 5.0 from=f to=b\nawait b proves that f broke once")
}

// A relay that passed it on would itself be banned by the collector, which fails the cluster.
func TestALeafsWrongVoteGoesNoFurtherThanItsRelay(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(leafF)
	c.mustPlay("begin", "await all attested 4.*\nstop f\nhold ratify 5.0 from=abcde\nawait abcd signs ratify 5.0")
	statement := c.blockNamed("5.0").Statement(chain.Ratify)
	c.tellRelays(leafF, &Votes{Statement: statement, Ballots: []Ballot{{Signer: leafF, Signature: c.Vote(statement, leafE).Signature}}})
	c.mustPlay("then", "await abcd bans f within=500ms")
}

// The made-up statements come before the true ones, and the first copy of one of f's votes is false.
func TestMadeUpVotesThatComeFirstHideNoEvidence(t *testing.T) {
	network := chaintest.New(t, append(slices.Repeat([]uint64{1000}, 4), slices.Repeat([]uint64{1}, 20)...), func(file *genesis.File) {
		file.Parameters.MinimumRelays = 4
	})
	now := time.UnixMilli(int64(network.Genesis.Time))
	relay := New(Config{Config: consensus.Config{History: network.History, Keyring: network.Keyring}, Health: new(health.View)}, now)
	ratify := func(n byte) chain.Statement {
		return chain.Statement{Kind: chain.Ratify, Height: 1, Block: chain.Hash{n}}
	}
	for n := range byte(10) {
		relay.Receive(now, relayC, &Votes{Statement: ratify(10 + n), Ballots: []Ballot{{Signer: stake.Index(10 + n)}}})
	}
	relay.Receive(now, relayD, &Votes{Statement: ratify(0), Ballots: []Ballot{{Signer: leafF}}})
	for n := range byte(2) {
		relay.Receive(now, relayB, votesOf(consensus.Vote{Vote: network.Vote(ratify(n), leafF)}))
	}
	first, second := relay.Tick(now), relay.Tick(now.Add(waits.ForgeryRest))
	if len(first.Offences) != 1 || first.Offences[0].Peer != relayD || len(second.Offences) > 0 || len(second.Evidence) != 1 {
		t.Fatalf("the offences are %v and %v, and the evidence is %v", first.Offences, second.Offences, second.Evidence)
	}
	if _, err := second.Evidence[0].Verify(network.Network); err != nil {
		t.Error(err)
	}
}
