package client

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var (
	sequences = flag.Int("sequences", 2*refsInAWorld, "how many random sequences of sending one ref to play; -parallel says how many networks run at once")
	firstSeed = flag.Uint64("first-world", 0, "the seed of the first network")
)

const refsInAWorld, stepsInASequence = 100, 4

// Real clients send each ref again and again, in random ways and from several machines, to real nodes that remember only a
// few refs. One node of four lies, caches are lost and damaged, and the chain stalls. Every answer must agree with the
// ledger's own record, in which each ref has one ending. And the last try, which is patient, must get an answer.
//
// That holds however the steps are timed. A seed repeats the choices, and not the timing.
func TestEachRefHasOneAnswerHoweverItIsSent(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for world := range uint64((*sequences + refsInAWorld - 1) / refsInAWorld) {
		t.Run(fmt.Sprint("seed ", *firstSeed+world), bubble.Test(func(t *testing.T) {
			w := newWorld(t, *firstSeed+world)
			played := w.play()
			endings, answers := w.endings(), 0
			for _, s := range played {
				answers += len(s.answers)
				if err := s.check(endings[s.ref]); err != nil {
					t.Errorf("%v, after\n%s", err, strings.Join(s.log, ""))
				}
			}
			t.Logf("%d sequences, %d answers", len(played), answers)
		}))
	}
}

// A world is a network, and the machines of member 1's desk.
type world struct {
	*testing.T
	seed     uint64
	chain    *apitest.Chain
	nodes    []Node
	liar     *trickster
	caches   [2]string
	machines [3]atomic.Pointer[Client]
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, seed: seed, caches: [2]string{t.TempDir(), t.TempDir()}}
	w.chain = startChainWithArchives(t, 4, 1, keeping([]uint32{0, 4, 40}[seed%3]))
	w.liar = &trickster{random: rand.New(rand.NewPCG(seed, 1<<32))}
	w.nodes = []Node{nodesOf(w.chain)[0], startPruned(t, w.chain, 1, noFeed), startPruned(t, w.chain, 2, noFeed), startLiar(t, w.chain, 3, w.liar.lie())}
	if seed%2 == 0 { // Then nothing but the feed has old receipts.
		w.nodes[0] = startPruned(t, w.chain, 0, nil)
	}
	w.chain.Offer(signedBy(w.chain, cashForBuyer(), buyer).Encode())
	for machine := range w.machines {
		w.restart(machine, w.caches[machine%2])
	}
	return w
}

func (w *world) restart(machine int, cache string) {
	if old := w.machines[machine].Swap(startClient(w.T, Options{Genesis: w.chain.Genesis, Nodes: w.nodes, OnlyNodes: true, Cache: cache})); old != nil {
		old.Close()
	}
}

func (w *world) play() (played []*sequence) {
	for number := range uint64(refsInAWorld) {
		played = append(played, &sequence{world: w, random: rand.New(rand.NewPCG(w.seed, number)), number: number})
	}
	random := rand.New(rand.NewPCG(w.seed, 1<<33))
	faults := []func(*rand.Rand){w.replaceMachine, w.replaceMachine, w.spoilCache, w.stall, w.releaseCopies}
	if w.seed%4 == 1 {
		faults = append(faults, w.changeTable())
	}
	w.meanwhile(played, (*sequence).play, func() { faults[random.IntN(len(faults))](random) })
	w.meanwhile(played, (*sequence).finish, func() { w.releaseCopies(nil) })
	w.releaseCopies(nil)
	w.makeBlocks()
	return played
}

// meanwhile makes blocks and trouble until every sequence has done something.
func (w *world) meanwhile(all []*sequence, do func(*sequence), trouble func()) {
	var busy atomic.Int64
	busy.Store(int64(len(all)))
	for _, s := range all {
		go func() { do(s); busy.Add(-1) }()
	}
	for w.makeBlocks(); busy.Load() > 0; w.makeBlocks() {
		trouble()
	}
}

func (w *world) makeBlocks() {
	for range 4 {
		w.chain.Step()
		time.Sleep(testInterval / 2)
	}
}

func (w *world) replaceMachine(random *rand.Rand) {
	w.restart(random.IntN(len(w.machines)), []string{w.caches[0], w.caches[1], "", os.DevNull}[random.IntN(4)])
}

func (w *world) spoilCache(random *rand.Rand) {
	for _, path := range must.Get(filepath.Glob(w.caches[random.IntN(2)] + "/*/*")) {
		if data, _ := os.ReadFile(path); len(data) > 0 {
			data[random.IntN(len(data))]++
			must.Do(os.WriteFile(path, data[:[]int{0, random.IntN(len(data)), len(data), len(data)}[random.IntN(4)]], 0o600))
		}
	}
}

func (w *world) stall(random *rand.Rand) {
	time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
}

func (w *world) releaseCopies(*rand.Rand) { w.chain.Offer(w.liar.takeHoard()...) }

func (w *world) changeTable() func(*rand.Rand) {
	change := sync.OnceFunc(func() {
		w.chain.StartChange(w.chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 2}}}))
	})
	return func(*rand.Rand) { change() }
}

// endings reads member 1's endings from the honest archive, by ref.
func (w *world) endings() map[string][]*receipt.Receipt {
	endings := map[string][]*receipt.Receipt{}
	must.Do(warmClient(w.T, w.chain, nodesOf(w.chain)).Feed(AllowStale(testContext(w.T)), payer, FeedRequest{}, func(page *receipt.FeedPage) error {
		for _, outcome := range page.Outcomes {
			if outcome.Outcome.Ended() {
				endings[outcome.Instruction.Ref] = append(endings[outcome.Instruction.Ref], outcome.Receipt)
			}
		}
		return nil
	}))
	return endings
}

// A trickster is a relay that keeps every copy to let it out later, gives false reasons, and tampers with the feed.
type trickster struct {
	mutex  sync.Mutex
	random *rand.Rand
	hoard  [][]byte
	// oldPage is a true page of the feed from some earlier call.
	oldPage *v1.FeedResponse
}

func (l *trickster) keep(encoded []byte) v1.Reason {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hoard = append(l.hoard, encoded)
	return []v1.Reason{0, v1.Reason_REASON_USED, v1.Reason_REASON_CHECK_HISTORY, v1.Reason_REASON_CHECK_HISTORY, v1.Reason_REASON_KEY_REPLACED}[l.random.IntN(5)]
}

func (l *trickster) takeHoard() (hoard [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hoard, l.hoard = l.hoard, nil
	return hoard
}

func (l *trickster) lie() lie {
	falsely := rejecting(func(envelope, _ []byte) v1.Reason { return l.keep(envelope) })
	falsely.any = func(response proto.Message) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch response := response.(type) {
		case *v1.GetStatusResponse:
			for i := range response.Statuses {
				response.Statuses[i] = &v1.InstructionStatus{Stage: stagesOfRefs[l.random.IntN(len(stagesOfRefs))]}
			}
		case *v1.FeedResponse:
			l.spoil(response)
		}
	}
	return falsely
}

func (l *trickster) spoil(page *v1.FeedResponse) {
	switch choice := l.random.IntN(4); {
	case choice == 0:
		page.Page[l.random.IntN(len(page.Page))]++
	case choice == 1 && l.oldPage != nil:
		page.Page, page.Finality = l.oldPage.Page, l.oldPage.Finality
	case choice == 2:
		l.oldPage = proto.CloneOf(page)
	}
}

// A sequence is all that the desk does with one ref.
type sequence struct {
	*world
	random *rand.Rand
	number uint64
	ref    string
	terms  instruction.Instruction

	mutex   sync.Mutex
	answers []givenAnswer
	log     []string
	stuck   error
}

// A givenAnswer is what the desk was told of an instruction, unless that was undecided.
type givenAnswer struct {
	sent    instruction.Instruction
	receipt *receipt.Receipt
	err     error
}

func (s *sequence) play() {
	s.pause()
	s.chooseTerms()
	ways := []func(){s.sendAlone, s.sendInAnEnvelope, s.sendFromTwoMachines, s.sendOtherTerms, s.void, s.sendSignedOffline, s.draft, s.signFalseDraft, s.sendAsBuyer}
	for range stepsInASequence {
		ways[s.random.IntN(len(ways))]()
		s.pause()
	}
}

func (s *sequence) pause() { time.Sleep(time.Duration(s.random.IntN(600)) * time.Millisecond) }

func (s *sequence) machine() *Client { return s.machines[s.random.IntN(len(s.machines))].Load() }

// patience is often too short for any answer, so that copies are left on their way.
func (s *sequence) patience() time.Duration {
	return []time.Duration{40 * time.Millisecond, 3 * time.Second, 3 * time.Second}[s.random.IntN(3)]
}

func (s *sequence) chooseTerms() {
	s.ref = []string{fmt.Sprintf("T-%04d", s.number), fmt.Sprintf("%016x", s.random.Uint64()), fmt.Sprint("~", s.number), ""}[s.random.IntN(4)]
	for s.ref == "" {
		s.ref, _ = s.machine().NewRef(s.Context())
	}
	s.terms = *s.chain.Transfer(s.ref, 1)
	s.terms.Signatures = nil
	switch s.random.IntN(5) {
	case 0:
		s.terms.Quantity = 2 * apitest.Holding
	case 1:
		s.terms.Schedule.Hold = true
	case 2, 3:
		s.terms.Kind, s.terms.Currency, s.terms.Amount = instruction.DVP, "USD", []uint64{1, 1 << 40}[s.random.IntN(2)]
	}
}

func signersOf(in instruction.Instruction) []instruction.Signer {
	if in.Kind == instruction.DVP {
		return []instruction.Signer{payer, buyer}
	}
	return []instruction.Signer{payer}
}

// send notes an instruction's first answer, and returns its error.
func (s *sequence) send(how string, c *Client, patience time.Duration, in instruction.Instruction, option SubmitOption) error {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	answers := make(chan givenAnswer, 1)
	if err := c.SubmitForFirst(ctx, &in, func(r *receipt.Receipt, err error) { answers <- givenAnswer{in, r, err} }, option); err != nil {
		answers <- givenAnswer{in, nil, err}
	}
	answer := <-answers
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log = append(s.log, fmt.Sprintf("%s %s %s: %.40s, %v\n", time.Now().Format("05.000"), s.ref, how, gistOf(answer.receipt), answer.err))
	if !IsUndecided(answer.err) {
		s.answers = append(s.answers, answer)
	}
	return answer.err
}

func (s *sequence) sendAlone() {
	s.send("alone", s.machine(), s.patience(), s.terms, SignAlone(signersOf(s.terms)...))
}

func (s *sequence) sendInAnEnvelope() {
	s.send("in an envelope", s.machine(), s.patience(), s.terms, SignWith(signersOf(s.terms)...))
}

func (s *sequence) sendFromTwoMachines() {
	var both sync.WaitGroup
	for machine := range 2 {
		c, patience := s.machines[machine].Load(), s.patience()
		both.Go(func() { s.send("from two machines", c, patience, s.terms, SignAlone(signersOf(s.terms)...)) })
	}
	both.Wait()
}

// sendOtherTerms also leaves a false Checked in the instruction, as a program might that fills in an old one.
func (s *sequence) sendOtherTerms() {
	c, other := s.machine(), s.terms
	other.Quantity, other.Checked = 7, c.floorNow()
	s.send("other terms", c, s.patience(), other, SignAlone(signersOf(other)...))
}

func (s *sequence) void() {
	s.send("void", s.machine(), s.patience(), instruction.Instruction{Kind: instruction.Void, By: payer.Member, Ref: s.ref}, SignAlone(payer))
}

// signOffline signs as a machine does that has no state and no network.
func (s *sequence) signOffline(signers ...instruction.Signer) instruction.Instruction {
	in := s.terms
	in.Checked = MadeUpAt(s.ref)
	return *signedBy(s.chain, &in, signers...)
}

func (s *sequence) sendSignedOffline() {
	s.send("signed offline", s.machine(), s.patience(), s.signOffline(signersOf(s.terms)...), SignAlone())
}

func (s *sequence) sendAsBuyer() {
	s.send("by the buyer", s.machine(), s.patience(), s.signOffline(payer), SignAlone(signersOf(s.terms)[1:]...))
}

// draft leaves a signed copy with the liar, under a reservation if that got through.
func (s *sequence) draft() {
	ctx, cancel := context.WithTimeout(s.Context(), s.patience())
	defer cancel()
	in := s.signOffline()
	_ = s.machine().Reserve(ctx, payer, &in) // A draft without one is as safe.
	s.pause()
	s.liar.keep(signedBy(s.chain, &in, signersOf(in)...).Encode())
}

// signFalseDraft has the buyer claim that the ref is unused so far, which may be false.
func (s *sequence) signFalseDraft() {
	c, in := s.machine(), s.terms
	in.Kind, in.Currency, in.Amount, in.Checked = instruction.DVP, "USD", 1, c.floorNow()
	s.send("the buyer's draft", c, s.patience(), *signedBy(s.chain, &in, buyer), SignAlone(payer))
}

// finish sends the instruction until it is decided. If it is on hold, finish releases it, and then asks again.
func (s *sequence) finish() {
	for range 2 {
		if err := s.send("patiently", s.machine(), testTimeout, s.terms, SignAlone(signersOf(s.terms)...)); IsUndecided(err) {
			s.stuck = err
		}
		if !s.terms.Schedule.Hold {
			return
		}
		release := &instruction.Instruction{Kind: instruction.Release, By: payer.Member, Ref: fmt.Sprint("release-", s.number), Target: s.ref}
		if _, err := s.machine().Transfer(testContext(s.T), release, payer); err != nil {
			s.stuck = err
		}
		s.pause()
	}
}

func (s *sequence) check(endings []*receipt.Receipt) error {
	if s.stuck != nil {
		return fmt.Errorf("stuck: %w", s.stuck)
	}
	if len(endings) != 1 {
		return fmt.Errorf("the ref has had %d endings", len(endings))
	}
	truth := endings[0]
	isTrue := func(r *receipt.Receipt) bool {
		return r.Instruction.SameTerms(&truth.Instruction) && (!r.Outcome.Ended() || r.Outcome == truth.Outcome && r.Height == truth.Height)
	}
	for _, answer := range s.answers {
		used, isUsed := errors.AsType[*RefUsedError](answer.err)
		fault, isFault := errors.AsType[*RejectedError](answer.err)
		switch ran := answer.sent.SameTerms(&truth.Instruction); {
		case answer.err == nil && ran && isTrue(answer.receipt):
		case isUsed && !ran && isTrue(used.First):
		case isFault && fault.Field == "checked":
		default:
			return fmt.Errorf("it ended as %v at height %d, but was answered %.40s, %w", truth.Outcome, truth.Height, gistOf(answer.receipt), answer.err)
		}
	}
	return nil
}
