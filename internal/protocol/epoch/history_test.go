package epoch_test

import (
	"errors"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// halfAndHalf hands the stake of validators 0 and 1 to newcomers 4 and 5, and gives 2 a new key.
func (w world) halfAndHalf() *epoch.Change {
	terms := stakes(0, 0)
	terms.Newcomers = []epoch.Newcomer{w.Newcomer("four", 10), w.Newcomer("five", 10)}
	return w.Propose(w.ordered(terms), w.Rotate(2, "second"))
}

func (w world) seal(electorate chain.Electorate, height uint64, signers ...stake.Index) error {
	header := w.Header(electorate, height)
	return w.VerifyCertificate(w.Certify(header.Statement(chain.Seal), signers...))
}

func TestAJointCertificateNeedsAQuorumOfEachTable(t *testing.T) {
	w := newWorld(t)
	change := w.halfAndHalf()
	for _, c := range []struct {
		signers []stake.Index
		enough  bool
	}{{[]stake.Index{0, 1, 2, 3}, false}, {[]stake.Index{2, 3, 4, 5}, false}, {[]stake.Index{0, 1, 2, 4}, false}, {[]stake.Index{0, 2, 3, 4}, true}} {
		if err := w.seal(chain.Jointly(1), 2, c.signers...); (err == nil) != c.enough {
			t.Errorf("a seal by %v: %v", c.signers, err)
		}
		if err := w.History.Fork().Extend(w.Handover(change, 2, c.signers...)); (err == nil) != c.enough {
			t.Errorf("a handover by %v: %v", c.signers, err)
		}
	}
}

func TestAValidatorWhoseKeyChangesSignsWithBoth(t *testing.T) {
	w := newWorld(t)
	w.halfAndHalf()
	joint, header := must.Get(w.For(chain.Jointly(1))), w.Header(chain.Jointly(1), 2)
	vote := w.Vote(header.Statement(chain.Ratify), 2)
	if !w.VerifyVote(vote) {
		t.Error("its vote does not verify")
	}
	for _, name := range []string{"validator-2", "second"} {
		key, _ := w.Secrets(name)
		vote.Signature = key.Sign(w.Message(vote.Statement))
		if _, canSign := joint.Signer(2, chain.Signers{key.Public(): key}); canSign || w.VerifyVote(vote) {
			t.Errorf("the key %q is enough by itself", name)
		}
	}
}

func TestAJointElectorateDrawsFromTheOldTableAndHasTheRelaysOfBoth(t *testing.T) {
	w := newWorld(t)
	w.halfAndHalf()
	joint := must.Get(w.For(chain.Jointly(1)))
	for height := range uint64(20) {
		if joint.Proposer(height, 0) != w.Proposer(height, 0) || !slices.Equal(joint.Collectors(height), w.Collectors(height)) ||
			!reflect.DeepEqual(joint.Committee(height, 0), w.Committee(height, 0)) {
			t.Fatalf("the draws of height %d differ", height)
		}
	}
	_, won := joint.TicketIteration(&chain.Ticket{Proposer: 4}, 0)
	if next := must.Get(w.For(chain.Alone(1))); len(joint.Relays()) != 6 || len(next.Relays()) != 4 || next.IsRelay(0) || won {
		t.Errorf("the relays are %v, then %v, and a newcomer's ticket wins: %v", joint.Relays(), next.Relays(), won)
	}
}

func TestATableHasASayOnlyWithinItsTerm(t *testing.T) {
	w := newWorld(t)
	w.Propose(w.ordered(stakes(9)))
	change := w.Propose(w.ordered(stakes(11)))
	if err := w.seal(chain.Alone(2), 21); !errors.Is(err, chain.ErrUnknownElectorate) {
		t.Errorf("a table that is only proposed: %v", err)
	}
	must.Succeed(t, w.History.Extend(w.Handover(change, 10)))
	w.Change(20, w.ordered(stakes(12)))
	for electorate, term := range map[chain.Electorate][2]uint64{
		chain.Alone(0): {1, 9}, chain.Jointly(1): {}, chain.Alone(1): {},
		chain.Jointly(2): {1, 19}, chain.Alone(2): {11, 19}, chain.Jointly(3): {11, 99}, chain.Alone(3): {21, 99},
	} {
		for _, height := range []uint64{9, 10, 11, 19, 20, 21} {
			err := w.seal(electorate, height)
			if within := term[0] <= height && height <= term[1]; within != (err == nil) || err != nil && !errors.Is(err, chain.ErrOutOfTerm) {
				t.Errorf("%v at height %d: %v", electorate, height, err)
			}
		}
	}
}

func TestAHistoryKeepsTheHandoversThatItSawFirst(t *testing.T) {
	w, rival := newWorld(t), newWorld(t)
	desk := w.History.Fork()
	first, second := w.Change(10, w.ordered(stakes(11))), w.Change(20, w.ordered(stakes(12)))
	if err := desk.Extend(second); !errors.Is(err, epoch.ErrOtherBase) {
		t.Errorf("with a gap: %v", err)
	}
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			if err := errors.Join(desk.Extend(first), desk.Extend(second), desk.Extend(first)); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if err := desk.Extend(rival.Change(10, rival.ordered(stakes(99)))); !errors.Is(err, epoch.ErrConflict) {
		t.Errorf("a rival: %v", err)
	}
	if err := desk.Extend(w.Handover(w.Propose(w.ordered(stakes(13))), 20)); err == nil {
		t.Error("took a handover that is not after the last")
	}
	if !slices.Equal(desk.Handovers(0, 9), []*epoch.Handover{first, second}) || desk.Handovers(1, 1)[0] != second || len(desk.Handovers(0, 1)) != 1 {
		t.Errorf("it has %v", desk.Handovers(0, 9))
	}
}

func TestAHandoverIsOfOneChangeOnly(t *testing.T) {
	w := newWorld(t)
	desk := w.History.Fork()
	swapped := *w.Change(10, w.ordered(stakes(11)))
	swapped.Change = &epoch.Change{Number: 1, Base: w.ID, Amendments: []*epoch.Amendment{w.ordered(stakes(12))}}
	if desk.Extend(&swapped) == nil {
		t.Error("a seal proved another change")
	}
}

func TestAJointSealCompletesAProposedChange(t *testing.T) {
	w := newWorld(t)
	ignorant := w.History.Fork()
	change := w.Propose(w.ordered(stakes(11)))
	first, later := w.Handover(change, 10), w.Handover(change, 12)
	if _, err := ignorant.Complete(first.Header, first.Seal); !errors.Is(err, chain.ErrUnknownElectorate) {
		t.Error(err)
	}
	for _, seal := range []*epoch.Handover{first, later} {
		if got, err := w.History.Complete(seal.Header, seal.Seal); err != nil || got.Header != first.Header {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

func TestOldEpochsAreMadeAgainWhenTheyAreNeeded(t *testing.T) {
	w := newWorld(t)
	var epochs []*epoch.Epoch
	for i := range uint64(12) {
		w.Change(10*(i+1), w.ordered(stakes(i+1)))
		epochs = append(epochs, w.History.Latest())
	}
	for _, want := range epochs {
		if got, _ := w.History.Epoch(want.Number); !reflect.DeepEqual(got, want) {
			t.Fatalf("epoch %d is %+v", want.Number, got)
		}
		must.Succeed(t, w.seal(chain.Alone(want.Number), 10*uint64(want.Number)+1))
	}
}

func TestAChangeStartsOnlyWithAFreshReadyCertificate(t *testing.T) {
	w := newWorld(t, func(file *genesis.File) { file.Validators[3].Stake = 4 })
	change := w.Propose(w.ordered(&epoch.Upgrade{Version: genesis.NewestVersion + 1, Parameters: w.Parameters, Height: 23}))
	start := func(height, readyAt uint64, signers ...stake.Index) *chain.Block {
		block := &chain.Block{Header: w.Header(0, height)}
		block.Next, block.Results.Change = chain.Jointly(1), change.Hash()
		block.Transition = &chain.Transition{Certificate: w.Certify(chain.ReadyFor(1, change.Hash(), readyAt), signers...)}
		return block
	}
	w.checkTransitions(t, start(21, 20), map[string]func(*chain.Block){
		"88% are ready":         func(b *chain.Block) { *b = *start(21, 20, 0, 1, 2) },
		"it is too early":       func(b *chain.Block) { *b = *start(19, 18) },
		"they were ready once":  func(b *chain.Block) { *b = *start(21, 12) },
		"it has been withdrawn": func(b *chain.Block) { b.Results.Change = chain.Hash{} },
		"it skips the joint":    func(b *chain.Block) { b.Next = chain.Alone(1) },
		"it is from elsewhere":  func(b *chain.Block) { b.Electorate = chain.Alone(7) },
		"it has no proposer":    func(b *chain.Block) { b.Iteration = w.EmergencyIteration(0) },
	})
}

func TestATableRetiresOnlyAfterAJointSeal(t *testing.T) {
	w := newWorld(t)
	change := w.halfAndHalf()
	by := func(handover *epoch.Handover) *chain.Transition {
		return &chain.Transition{Certificate: handover.Seal, Sealed: &handover.Header}
	}
	block := &chain.Block{Header: w.Header(chain.Jointly(1), 11), Transition: by(w.Handover(change, 10))}
	block.Next = chain.Alone(1)
	old := w.Header(0, 8)
	w.checkTransitions(t, block, map[string]func(*chain.Block){
		"only the old table sealed": func(b *chain.Block) { b.Transition = by(w.Handover(change, 10, 0, 1, 2, 3)) },
		"the seal is not joint": func(b *chain.Block) {
			b.Transition = by(&epoch.Handover{Header: old, Seal: w.Certify(old.Statement(chain.Seal))})
		},
		"the seal is not earlier": func(b *chain.Block) { b.Transition = by(w.Handover(change, 11)) },
		"it is only attested": func(b *chain.Block) {
			b.Transition.Certificate = w.Certify(b.Transition.Sealed.Statement(chain.Attest))
		},
		"it goes back": func(b *chain.Block) { b.Next = chain.Alone(0) },
	})
}

func (w world) checkTransitions(t *testing.T, good *chain.Block, faults map[string]func(*chain.Block)) {
	t.Helper()
	read := func() *chain.Block { return chain.ReadBlock(wire.NewReader(good.Outline().Append(nil))) }
	must.Succeed(t, w.VerifyTransition(read()))
	faults["it has no transition"] = func(b *chain.Block) { b.Transition = nil }
	faults["it changes nothing"] = func(b *chain.Block) { b.Next = b.Electorate }
	for name, spoil := range faults {
		block := read()
		spoil(block)
		if w.VerifyTransition(block) == nil {
			t.Errorf("accepted, though %s", name)
		}
	}
}
