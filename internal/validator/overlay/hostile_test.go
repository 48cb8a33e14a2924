package overlay

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/link/forest"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// The cast of newCluster.
const (
	relayA stake.Index = iota
	relayB
	relayC
	relayD
	leafE
	leafF
)

// An attacker holds the keys of d and f, which is 30% of stake, and knows every
// block. Its messages are near enough to the truth to get past the first checks.
type attacker struct {
	*cluster
	random *rand.Rand
}

func newAttacker(t testing.TB, seed uint64) attacker {
	c := newCluster(t)
	c.mustPlay("start", "await all attested 2.*")
	c.faulty = stake.SetOf(relayD, leafF)
	return attacker{c, rand.New(rand.NewPCG(seed, 0))}
}

func pick[Value any](a attacker, values ...Value) Value { return values[a.random.IntN(len(values))] }

func (a attacker) core() *consensus.Core { return a.validators[relayA].router.core }

func (a attacker) height() uint64 {
	now := a.core().Attempt().Height
	return pick(a, now, now, now, now, now-1, now+1, now-2, 0, now+1000, math.MaxUint64-1, math.MaxUint64)
}

func (a attacker) iteration() uint32 {
	return pick(a, 0, 0, 1, chain.WaveLength-1, a.random.Uint32N(3*chain.WaveLength), a.random.Uint32(), math.MaxUint32)
}

func (a attacker) block() *chain.Block {
	block := &chain.Block{Batches: make([]chain.Hash, pick(a, 0, 1, 1, 30, 2000)), Nonces: make([]chain.Hash, pick(a, 0, 0, 0, 1, 100))}
	if tip := a.core().Tip(); a.core().Block(tip.Block) != nil {
		block.Header = a.core().Block(tip.Block).Closing(resultsOf(tip.Block))
	}
	block.Iteration = a.iteration()
	if a.random.IntN(3) == 0 {
		wave := a.Wave(block.Iteration)
		block.Ticket = &chain.Ticket{Proposer: pick(a, relayD, a.signer()), Signature: a.VoteKeys[relayD].Sign(a.TicketMessage(block.Height, wave))}
		won, _ := a.TicketIteration(block.Ticket, wave)
		block.Iteration = pick(a, won, won, block.Iteration)
	}
	contents := chain.ContentsHash(block.Batches, block.Nonces...)
	block.Height, block.Contents = a.height(), pick(a, contents, contents, chain.Hash{})
	block.Time = pick(a, block.Time, block.Time+a.random.Uint64N(1000), 0, math.MaxInt64, math.MaxUint64)
	return block
}

func (a attacker) statement() chain.Statement {
	statement := chain.Statement{Height: a.height(), Iteration: a.iteration(), Block: chain.Hash{byte(a.random.Uint32())}, ParentIteration: a.iteration()}
	known := []chain.Statement{statement, statement, chain.RequestFor(0, statement.Height, statement.Iteration), a.core().Tip().Statement}
	for _, candidate := range a.validators[relayA].router.core.Backed() {
		known = append(known, candidate.Block.Statement(chain.Propose))
	}
	return pick(a, known...).As(chain.Kind(1 + a.random.IntN(int(chain.Check))))
}

// signature is the signer's own half the time, if the attacker has its key.
func (a attacker) signature(statement chain.Statement, signer stake.Index) bls.Signature {
	if a.faulty.Has(signer) && pick(a, true, false) {
		return a.Vote(statement, signer).Signature
	}
	return pick(a, bls.Signature{}, bls.Signature{0x40}, bls.Signature(blst.P1Generator().Serialize()))
}

func (a attacker) signer() stake.Index {
	return pick(a, relayA, relayB, relayC, relayD, leafE, leafF, leafF, 6, math.MaxUint32)
}

func (a attacker) set() stake.Set {
	return pick(a, nil, a.faulty, a.group("all"), a.group("abcd"), stake.SetOf(stake.MaxValidators-1))
}

func (a attacker) certificate(statement chain.Statement) *chain.Certificate {
	if tip := a.core().Tip(); a.random.IntN(4) == 0 {
		return pick(a, tip, a.final[1].Validation, &chain.Certificate{Statement: statement, Signers: tip.Signers, Sum: tip.Sum})
	}
	return &chain.Certificate{Statement: statement, Signers: a.set(), Sum: pick(a, bls.Sum{}, bls.Sum{0xc0})}
}

func (a attacker) votes(from stake.Index) *Votes {
	votes := &Votes{Statement: a.statement()}
	if header := a.block().Header; pick(a, true, false, false, false) {
		votes.Statement, votes.Header = header.Statement(pick(a, chain.Execute, chain.Check, chain.Ratify)), &header
	}
	for range pick(a, 0, 1, 1, 1, 1, 8) {
		signer := pick(a, from, from, a.signer())
		votes.Ballots = append(votes.Ballots, Ballot{Signer: signer, Signature: a.signature(votes.Statement, signer)})
	}
	return votes
}

func (a attacker) message(from stake.Index) Message {
	block, statement := a.block(), a.statement()
	switch a.random.IntN(16) {
	case 0, 1:
		signature := a.signature(block.Statement(chain.Propose), a.ProposerOf(block))
		return &Candidate{consensus.Candidate{Block: block, Signature: signature}, pick(a, nil, nil, a.certificate(statement))}
	case 2:
		block.Validation = pick(a, nil, a.certificate(a.ValidationFor(&block.Header)))
		block.Check = pick(a, nil, a.certificate(block.Statement(chain.Check)))
		return &Validated{block}
	case 3:
		return &Certified{a.certificate(statement)}
	case 4:
		return pick[Message](a, &BlockRequest{pick(a, statement.Block, a.Origin.Hash()), pick[uint8](a, 0, 1, 255)}, &Ancestry{[]*chain.Block{block, a.block()}})
	case 5:
		return &CheckIn{a.height()}
	case 6:
		return &Roll{a.certificate(statement)}
	case 7:
		return &Nonces{a.height(), statement.Block, statement.Height%2 == 0}
	case 8:
		place := func() forest.Place { return forest.Place{Height: a.height(), Iteration: a.iteration()} }
		progress := consensus.Progress{Tip: place(), Attested: place(), Sealed: a.height(), Wave: a.iteration(), Lowest: a.iteration()}
		return &Sync{progress, pick(a, true, false), pick(a, true, false), pick(a, true, false), pick(a, true, false), pick(a, true, false), chain.Nonce{byte(a.random.Uint32())}}
	case 10:
		nonce, _ := a.validators[leafE].router.core.Admission().Nonce()
		return &Readmission{&chain.NonceProof{Nonces: []chain.Nonce{nonce}, Block: block, Certificate: a.certificate(statement)}}
	case 9:
		return &Reminder{chain.Vote{Statement: statement, Signer: a.signer(), Signature: a.signature(statement, relayD)}}
	}
	return a.votes(from)
}

// strike hands bytes to a victim. It first lifts any ban, which would shield the
// victim from every message after the first.
func (a attacker) strike(from, to stake.Index, data []byte) {
	if message, err := Decode(data); err == nil {
		victim := a.validators[to]
		victim.router.health = new(health.View)
		victim.carryOut(victim.router.Receive(a.now, from, message))
	}
}

// barrage sends relay a and leaf e hostile messages, some with a byte changed, while the chain runs.
func (a attacker) barrage(count int) {
	for range count {
		from := pick(a, relayD, leafF)
		data := a.message(from).Append(nil)
		if a.random.IntN(8) == 0 {
			data[a.random.IntN(len(data))] ^= byte(a.random.Uint32())
		}
		a.strike(pick(a, from, from, from, from, math.MaxUint32), relayA, data)
		a.strike(from, leafE, data)
		a.runUntil(a.now.Add(3*time.Millisecond), func() bool { return false })
	}
}

// footprint counts the bytes that a router and its core keep alive, without what their driver owns.
func footprint(router *Router) int { return reachable(reflect.ValueOf(router), map[uintptr]bool{}) }

func reachable(value reflect.Value, seen map[uintptr]bool) (size int) {
	if value.Type() == reflect.TypeFor[*chain.Network]() || value.Type() == reflect.TypeFor[*validator]() {
		return 0
	}
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		if value.IsNil() || value.Kind() == reflect.Pointer && seen[value.Pointer()] {
			return 0
		} else if value.Kind() == reflect.Pointer {
			seen[value.Pointer()] = true
		}
		return int(value.Elem().Type().Size()) + reachable(value.Elem(), seen)
	case reflect.Struct:
		for i := range value.NumField() {
			size += reachable(value.Field(i), seen)
		}
	case reflect.Slice:
		for i := range value.Len() {
			size += int(value.Type().Elem().Size()) + reachable(value.Index(i), seen)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			size += int(key.Type().Size()+element.Type().Size()) + reachable(element, seen)
		}
	}
	return size
}

func TestTheChainOutlastsHostileMessages(t *testing.T) {
	t.Parallel()
	a := newAttacker(t, 1)
	a.barrage(3000)
	a.mustPlay("afterwards", "stop df\ntransfer\nawait abce settles the transfer within=20s")
}

// A stalled core is the harder case for memory, since no new height sweeps up.
func TestHostileMessagesLeaveMemoryFlat(t *testing.T) {
	t.Parallel()
	const mostBytes = 256 << 10
	a := newAttacker(t, 2)
	a.mustPlay("stall", "stop bcdf")
	for range 10 {
		a.barrage(600)
		for _, victim := range []stake.Index{relayA, leafE} {
			if size := footprint(a.validators[victim].router); size > mostBytes {
				t.Fatalf("%s holds %d bytes", nameOf(victim), size)
			}
		}
	}
}

// These floods never earn a ban, since no signature in them is worth checking, and no two break a signing rule.
func TestQuietFloodsLeaveMemoryFlat(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]func(height uint64, n int) chain.Statement{
		"ever new blocks": func(height uint64, n int) chain.Statement {
			return chain.Statement{Kind: chain.Attest, Height: height, Block: chain.Hash{byte(n), byte(n >> 8)}}
		},
		"one more block than is remembered": func(height uint64, n int) chain.Statement {
			return chain.Statement{Kind: chain.Attest, Height: height, Block: chain.Hash{byte(n % (maxTalliesPerPeer + 1))}}
		},
	} {
		a := newAttacker(t, 3)
		relay := a.validators[relayA].router
		flood := func(first, count int) int {
			for n := first; n < first+count; n++ {
				a.strike(leafF, relayA, (&Votes{Statement: statement(relay.core.Attempt().Height, n), Ballots: []Ballot{{Signer: leafF}}}).Append(nil))
				if n < maxTalliesPerPeer { // An accomplice keeps these tallies alive.
					a.strike(relayD, relayA, (&Votes{Statement: statement(relay.core.Attempt().Height, n), Ballots: []Ballot{{Signer: relayD}}}).Append(nil))
				}
			}
			return footprint(relay)
		}
		if early, late := flood(0, 500), flood(500, 5000); late > early+early/20 {
			t.Errorf("%s: grew from %d to %d bytes", name, early, late)
		}
	}
}

func TestVotesForDistantIterationsAreNotKept(t *testing.T) {
	a := newAttacker(t, 4)
	relay := a.validators[relayA].router
	a.strike(relayD, relayA, (&CheckIn{}).Append(nil))
	before := footprint(relay)
	statement := chain.Statement{Kind: chain.Validate, Height: relay.core.Attempt().Height, Iteration: 1000 * chain.WaveLength}
	a.strike(relayD, relayA, (&Votes{Statement: statement, Ballots: []Ballot{{Signer: relayD}}}).Append(nil))
	if after := footprint(relay); after != before {
		t.Errorf("grew from %d to %d bytes", before, after)
	}
}

// Two validators may register opposite keys, each with a true proof of possession.
// Their votes then add up to the identity, which never verifies as a sum.
func TestKeysThatCancelDoNotFrameARelay(t *testing.T) {
	c := newCluster(t, func(file *genesis.File) {
		const signFlag = 0x20
		file.Validators[leafF].VoteKey = file.Validators[leafE].VoteKey
		file.Validators[leafF].VoteKey[0] ^= signFlag
	})
	c.faulty = stake.SetOf(relayD, leafE, leafF)
	statement := chain.Statement{Kind: chain.Ratify, Height: 1}
	ballot := func(signer stake.Index) Ballot {
		return Ballot{Signer: signer, Signature: c.Vote(statement, signer).Signature}
	}
	first := ballot(leafE)
	opposite := Ballot{Signer: leafF, Signature: bls.Signature(new(blst.P1).Sub(new(blst.P1Affine).Deserialize(first.Signature[:])).Serialize())}

	collector := c.validators[relayA].router
	collector.Receive(c.now, relayB, &Votes{Statement: statement, Ballots: []Ballot{first, opposite}})
	collector.Receive(c.now, relayC, &Votes{Statement: statement, Ballots: []Ballot{ballot(relayC)}})
	collector.relay.counter.count(relayA, &Votes{Statement: statement, Ballots: []Ballot{ballot(relayA)}})
	offences := collector.Receive(c.now, relayD, &Votes{Statement: statement, Ballots: []Ballot{{Signer: relayD, Signature: first.Signature}}}).Offences
	if len(offences) != 1 || offences[0].Peer != relayD {
		t.Errorf("blamed %v", offences)
	}
}

func FuzzHostileMessages(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { newAttacker(t, seed).barrage(800) })
}

// FuzzDecode also hands whatever decodes to a relay and a leaf.
func FuzzDecode(f *testing.F) {
	a := newAttacker(f, 5)
	for range 100 {
		f.Add(a.message(relayD).Append(nil))
	}
	handover := a.Handover(a.Propose(a.Rotate(leafF, "f2")), 9, relayD)
	f.Add((&Proposed{handover.Change}).Append(nil))
	f.Add((&Handovers{[]*epoch.Handover{handover}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := Decode(data); err == nil && !bytes.Equal(message.Append(nil), data) {
			t.Fatalf("%+v has two encodings", message)
		}
		a.TB = t
		a.strike(relayD, relayA, data)
		a.strike(leafF, relayA, data)
		a.strike(relayD, leafE, data)
	})
}

func FuzzDecodeRecord(f *testing.F) {
	a := newAttacker(f, 6)
	rare := []consensus.Record{consensus.OverrideRecord(), {Handover: a.Change(9, a.Rotate(leafF, "f2"))}}
	for _, record := range slices.Concat(a.validators[relayA].disk.records, rare) {
		f.Add(record.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := consensus.DecodeRecord(data); err == nil && !bytes.Equal(record.Append(nil), data) {
			t.Errorf("%+v has two encodings", record)
		}
	})
}

// A proposer has some iteration of most heights, and a candidate can name 128 MiB.
func TestContentsAreFetchedOnlyAsTheirIterationNears(t *testing.T) {
	a := newAttacker(t, 7)
	relay := a.validators[relayA].router
	parent := a.core().Block(a.core().Tip().Block)
	block := &chain.Block{Header: parent.Closing(resultsOf(parent.Hash())), Batches: []chain.Hash{{1}}}
	block.Ticket = &chain.Ticket{Proposer: relayD, Signature: a.VoteKeys[relayD].Sign(a.TicketMessage(block.Height, 0))}
	block.Iteration, _ = a.TicketIteration(block.Ticket, 0)
	block.Contents = chain.ContentsHash(block.Batches)
	candidate := consensus.Candidate{Block: block, Signature: a.Vote(block.Statement(chain.Propose), relayD).Signature}
	isFetched := func(effects Effects) bool {
		return slices.ContainsFunc(slices.Concat(effects.Notify, effects.NotifyAfterSave), func(notice link.Notice) bool {
			check, is := notice.(link.Check)
			return is && check.Candidate == block
		})
	}
	if isFetched(relay.Receive(a.now, relayD, &Candidate{Candidate: candidate})) {
		t.Errorf("iteration %d is fetched before any has opened", block.Iteration)
	}
	for second := range time.Duration(10) {
		if isFetched(relay.Tick(a.now.Add(second * time.Second))) {
			return
		}
	}
	t.Error("it is not fetched in emergency mode either")
}

// Every step of a relay goes through all its tallies, and leaves are many and cheap.
func TestACrowdOfLeavesOpensFewTallies(t *testing.T) {
	const relays, leaves = 8, 40
	network := chaintest.New(t, append(slices.Repeat([]uint64{100}, relays), slices.Repeat([]uint64{1}, leaves)...))
	now := time.UnixMilli(int64(network.Genesis.Time))
	relay := New(Config{Config: consensus.Config{History: network.History, Keyring: network.Keyring}, Health: new(health.View)}, now)
	for leaf := stake.Index(relays); leaf < relays+leaves; leaf++ {
		for n := range maxTalliesPerPeer {
			madeUp := chain.Statement{Kind: chain.Attest, Height: 1, Block: chain.Hash{byte(leaf), byte(n)}}
			relay.Receive(now, leaf, &Votes{Statement: madeUp, Ballots: []Ballot{{Signer: leaf}}})
		}
	}
	if count := len(relay.relay.tallies.all); count > manyTallies {
		t.Errorf("%d tallies", count)
	}
	request := chain.RequestFor(0, 1, network.EmergencyIteration(0))
	relay.Receive(now, relays, &Votes{Statement: request, Ballots: []Ballot{{Signer: relays}}})
	if relay.relay.tallies.byStatement[request] == nil {
		t.Error("a vote that matters found no room")
	}
}

// A ballot in a stranger's name opens a tally and leaves it empty. In a stall, a collector
// reports its fullest tally, which is that one if it has no vote of its own.
func TestAnEmptyTallyDoesNotCrashACollector(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("nobody can vote", "stop all\nwipe abc\nstart abc")
	for relay := range c.group("abc").All() {
		c.post(packet{from: relayD, to: relay, message: &Votes{Statement: chain.RequestFor(0, 1, c.EmergencyIteration(0)), Ballots: []Ballot{{Signer: 99}}}})
	}
	c.mustPlay("the stall lasts", "run 10s\nexpect abc stalled at 1")
}

// Each of two honest relays carries one of the keys, so each part is sound and their sum is not.
func TestKeysThatCancelAcrossTwoRelaysFrameNeither(t *testing.T) {
	c := newCluster(t, func(file *genesis.File) {
		const signFlag = 0x20
		file.Validators[leafF].VoteKey = file.Validators[leafE].VoteKey
		file.Validators[leafF].VoteKey[0] ^= signFlag
	})
	c.faulty = stake.SetOf(relayD, leafE, leafF)
	statement := chain.Statement{Kind: chain.Ratify, Height: 1}
	first := Ballot{Signer: leafE, Signature: c.Vote(statement, leafE).Signature}
	opposite := Ballot{Signer: leafF, Signature: bls.Signature(new(blst.P1).Sub(new(blst.P1Affine).Deserialize(first.Signature[:])).Serialize())}

	collector := c.validators[relayA].router
	collector.Receive(c.now, relayB, &Votes{Statement: statement, Ballots: []Ballot{first}})
	collector.Receive(c.now, relayC, &Votes{Statement: statement, Ballots: []Ballot{opposite}})
	collector.relay.counter.count(relayA, &Votes{Statement: statement, Ballots: []Ballot{{Signer: relayA, Signature: c.Vote(statement, relayA).Signature}}})
	collector.Receive(c.now, relayD, &Votes{Statement: statement, Ballots: []Ballot{{Signer: relayD, Signature: first.Signature}}})
	collector.relay.tallies.addUp(collector.relay.tallies.byStatement[statement])
	if offences := collector.takeEffects().Offences; len(offences) != 1 || offences[0].Peer != relayD {
		t.Errorf("blamed %v", offences)
	}
}
