package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const perBlock = 40

// newForgetfulWorld forgets a ref after about two checkpoint intervals.
func newForgetfulWorld(t *testing.T) *world {
	return newWorldWith(t, func(parameters *genesis.Parameters) {
		parameters.RefWindow, parameters.RefsKept = 1000, 2*testInterval*perBlock
	})
}

// leadStamped makes blocks of fresh transfers, and returns the first of each.
func (v *validator) leadStamped(count int) (links []link, firsts []instruction.Instruction) {
	for range count {
		var bodies [][]byte
		for i := range perBlock {
			in := transfer(fmt.Sprint(v.Final().Height, "-", i))
			in.Stamp = int64(v.Final().Time)
			bodies = append(bodies, ledgertest.Body(in, nil))
		}
		links, firsts = append(links, v.settle(bodies...)), append(firsts, must.Get(instruction.DecodeBody(bodies[0])))
	}
	return links, firsts
}

func (v *validator) sizeOf(folder string) (size int) {
	for _, contents := range v.filesIn(folder) {
		size += len(contents)
	}
	return size
}

func TestTheRefLogAndWhatAnEmptyDiskFetchesStopGrowing(t *testing.T) {
	v := newForgetfulWorld(t).validatorWith(pruningOptions)
	var sizes, pieces [2]int
	for i := range sizes {
		v.leadStamped(12 * testInterval)
		m, _ := v.manifest()
		must.Do(m.Complete(func(i int) ([]byte, error) { return v.piece(m, i) }))
		sizes[i], pieces[i] = v.sizeOf("data/refs"), len(m.Pieces)
	}
	if sizes[1] > sizes[0]*5/4 || pieces[1] > pieces[0] {
		t.Errorf("as the chain doubled, the refs took %v bytes and a checkpoint %v pieces", sizes, pieces)
	}
}

func TestOnlyAnArchiveAnswersBeyondTheWindow(t *testing.T) {
	w := newForgetfulWorld(t)
	archive, relay := w.validatorWith(archiveOptions), w.validatorWith(pruningOptions)
	links, sent := archive.leadStamped(6 * testInterval)
	relay.follow(links)
	archive.losePower()
	must.Do(archive.upkeep())
	old, lost := &sent[1], sent[1]
	lost.Ref = "never sent"
	if _, found := relay.Recall(old); found || !relay.TooOld(old) || relay.checkAgainstLedger(&lost) != nil {
		t.Error("a relay claims to know what it has forgotten")
	}
	for i := range sent {
		if place, _ := archive.Recall(&sent[i]); place.Height != links[i].Height || archive.checkAgainstLedger(&sent[i]) != nil {
			t.Fatalf("the archive puts the transfer of height %d at %v", links[i].Height, place)
		}
	}
	if err := archive.checkAgainstLedger(&lost); err == nil || !strings.Contains(err.Error(), "never was") {
		t.Errorf("of one that it never saw, the archive says: %v", err)
	}
	if again := archive.settle(ledgertest.Body(*old, nil), ledgertest.Body(lost, nil)); must.Get(archive.Outcomes(again.Height)).Len() > 0 {
		t.Error("an instruction that is too old has an outcome")
	}
}

// It has a gap, so a ref that it can't find may be there.
func TestAnArchiveThatHasJumpedDeniesNothingUntilItIsWhole(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	links, sent := leader.leadStamped(6*testInterval + testInterval/2)
	must.Do(archive.importFrom(leader))
	archive.follow(links)
	if _, found := archive.Recall(&sent[1]); found || archive.checkAgainstLedger(&sent[1]) != nil {
		t.Fatal("it has an opinion")
	}
	archive.repairFrom(leader)
	more, _ := leader.leadStamped(1)
	archive.follow(more)
	if place, _ := archive.Recall(&sent[1]); place.Height != links[1].Height {
		t.Errorf("it puts the transfer at %v", place)
	}
}

// The new refs replace the old, and with them goes the use of the relay's own checkpoints.
func TestAJumpOverTheWholeWindowSurvivesAFailureAtAnyWrite(t *testing.T) {
	w := newForgetfulWorld(t)
	leader := w.validatorWith(store.Options{RefTableEntries: 128})
	links, sent := leader.leadStamped(8*testInterval + testInterval/2)
	m, _ := leader.manifest()
	must.Do(m.Complete(func(i int) ([]byte, error) { return leader.piece(m, i) }))
	for writes, done := 0, false; !done; writes++ {
		v := w.validatorWith(pruningOptions)
		v.follow(links[:testInterval+2])
		v.saveCheckpoints()
		for i, hash := range m.Pieces {
			must.Do(v.store.StagePiece(hash, must.Get(leader.piece(m, i))))
		}
		v.disk.FailAfter(writes, errors.New("the disk is full"))
		done = v.Import(m, func(i int) ([]byte, error) { return v.store.StagedPiece(m.Pieces[i]) }) == nil
		v.disk.FailAfter(0, nil)
		v.stop()
		v.start()
		if v.Final().Height != m.Height && (done || v.Final().Height != testInterval+2) {
			t.Fatalf("after %d writes it came up at height %d", writes, v.Final().Height)
		}
		v.follow(links)
		if recent := &sent[len(sent)-testInterval]; v.Results() != leader.Results() || v.placeOf(recent) != leader.placeOf(recent) {
			t.Fatalf("after %d writes it disagrees", writes)
		}
		v.stop()
	}
}

// An empty block keeps its parent's time, which at the start of a test network is 1970.
func TestAStaleFinalBlockMakesNoInstructionTooFarAhead(t *testing.T) {
	v := newWorld(t).validator()
	v.settle()
	in := transfer("R")
	in.Stamp = int64(v.Final().Time) + 100*86_400_000
	if err := v.checkAgainstLedger(new(must.Get(instruction.DecodeBody(ledgertest.Body(in, nil))))); err != nil {
		t.Error(err)
	}
}

func TestEveryCheckpointThatIsKeptKeepsItsRefs(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, options := w.validator(), pruningOptions
	links, _ := leader.leadStamped(12 * testInterval)
	options.KeepCheckpoints = 6
	for _, restarts := range []bool{false, true} {
		v := w.validatorWith(options)
		for height := testInterval; height <= len(links); height += testInterval {
			v.follow(links[:height])
			v.saveCheckpoints()
			if restarts && height == len(links)-2*testInterval {
				v.losePower()
			}
		}
		kept := v.store.Checkpoints()
		for _, height := range kept[1:] {
			must.Do(v.store.RemoveCheckpoint(height))
		}
		v.stop()
		v.start()
		if len(kept) != options.KeepCheckpoints || v.store.Refs().Holds(0, 1) || v.Results() != leader.Results() {
			t.Errorf("with restarts %v: from the oldest of %v, it came up at height %d", restarts, kept, v.Final().Height)
		}
	}
}

func TestAnArchiveRejectsNoSettledTransferWhoseRefANewKeyHasUsedAgain(t *testing.T) {
	archive := newForgetfulWorld(t).validatorWith(archiveOptions)
	signed := func(in instruction.Instruction, member, version uint64) *instruction.Instruction {
		in.Stamp = int64(archive.Final().Time)
		in.Sign(archive.world.ID, ledgertest.Signer(member, version))
		return &in
	}
	in := transfer("twice")
	in.From.Member = 3
	first := signed(in, 3, 0)
	settled := archive.settle(first.Encode())
	archive.settle(signed(instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1 << 50, By: 3, Key: ledgertest.Key(3, 1)}, 3, 0).Encode())
	archive.leadStamped(6 * testInterval)
	in.Quantity++
	second := signed(in, 3, 1)
	archive.settle(second.Encode())
	if place, _ := archive.Recall(first); place.Height != settled.Height || archive.checkAgainstLedger(first) != nil {
		t.Errorf("it is at %v, and the archive says: %v", place, archive.checkAgainstLedger(first))
	}
	second.Signatures = nil
	second.Sign(archive.world.ID, ledgertest.Signer(3, 0))
	if archive.checkAgainstLedger(second) == nil {
		t.Error("the old key may ask about the second")
	}
}

func TestAnExpiredTransferIsNotRejectedOnceItsKeyHasBeenReplaced(t *testing.T) {
	archive := newForgetfulWorld(t).validatorWith(archiveOptions)
	signed := func(in instruction.Instruction, version uint64) *instruction.Instruction {
		in.Stamp = int64(archive.Final().Time)
		in.Sign(archive.world.ID, ledgertest.Signer(3, version))
		return &in
	}
	late := transfer("late")
	late.From.Member, late.Expiry = 3, 1
	own := signed(late, 0)
	archive.settle(own.Encode())
	archive.settle(signed(instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1 << 50, By: 3, Key: ledgertest.Key(3, 1)}, 0).Encode())
	late.Ref = "the new key's"
	foreign := signed(late, 1)
	archive.settle(foreign.Encode())
	foreign.Signatures = nil
	foreign.Sign(archive.world.ID, ledgertest.Signer(3, 0))
	for _, when := range []string{"within the window", "after it"} {
		if err := archive.checkAgainstLedger(own); err != nil {
			t.Errorf("%s: %v", when, err)
		}
		if archive.checkAgainstLedger(foreign) == nil {
			t.Errorf("%s, the old key may ask about what the new one signed", when)
		}
		archive.leadStamped(6 * testInterval)
	}
}

// The index is never made again, so it would go on denying the transfers of the true blocks.
func TestAnArchiveIndexesNoRepairedBlockThatMayYetBeReplaced(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, forger, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	links, sent := leader.leadStamped(6*testInterval + testInterval/2)
	must.Do(archive.importFrom(leader))
	for range 2 {
		listing, batches, err := forger.readBlock(forger.settle().Height)
		must.Do(errors.Join(err, archive.store.Repair(listing.Final, batches, listing.Outcomes)))
	}
	archive.follow(links)
	must.Do(archive.upkeep())
	for archive.repairFrom(leader) > 0 {
	}
	more, _ := leader.leadStamped(1)
	archive.follow(more)
	if place, _ := archive.Recall(&sent[1]); place.Height != links[1].Height {
		t.Errorf("it puts the transfer at %v, and says: %v", place, archive.checkAgainstLedger(&sent[1]))
	}
}
