package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const perBlock = 40

// newForgetfulWorld forgets a ref after about two checkpoint intervals.
func newForgetfulWorld(t *testing.T) *world {
	return newWorldWith(t, func(parameters *genesis.Parameters) {
		parameters.RefsKept = 2 * testInterval * perBlock
	})
}

// leadTransfers makes blocks of fresh transfers, and returns the first of each.
func (v *validator) leadTransfers(count int) (links []link, firsts []instruction.Instruction) {
	for range count {
		var bodies [][]byte
		for i := range perBlock {
			in := transfer(fmt.Sprintf("%04d-%02d", v.Final().Height, i))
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

func TestWhatAnEmptyDiskFetchesStopsGrowing(t *testing.T) {
	v := newForgetfulWorld(t).validatorWith(pruningOptions)
	var sizes [2]int
	for i := range sizes {
		v.leadTransfers(12 * testInterval)
		v.saveCheckpoints()
		sizes[i] = v.sizeOf("data/checkpoints")
	}
	if sizes[1] > sizes[0]*5/4 {
		t.Errorf("as the chain doubled, the checkpoints took %v bytes", sizes)
	}
}

func TestAnArchiveAnswersARetryOfAnyAge(t *testing.T) {
	archive := newForgetfulWorld(t).validatorWith(archiveOptions)
	links, sent := archive.leadTransfers(6 * testInterval)
	archive.losePower()
	archive.places.unread.Store(0) // As if they were too many to keep in memory.
	must.Do(archive.upkeep())
	for i := range sent {
		if place := archive.placeOf(&sent[i]); place.Height != links[i].Height || archive.admit(&sent[i]) != nil {
			t.Fatalf("the archive puts the transfer of height %d at %v", links[i].Height, place)
		}
	}
	other, unsent := sent[1], sent[1]
	other.Quantity, unsent.Ref = 2, "~never sent"
	if got := archive.CheckRef(&other); got.Rejection != ledger.ErrUsed || got.Place.Height != links[1].Height {
		t.Errorf("other terms get %+v", got)
	}
	if use := archive.FindUse(nameOf(&unsent)); use != (Use{}) || archive.admit(&unsent) != ledger.ErrCheckHistory {
		t.Errorf("of one that it never saw, it says %+v and %v", use, archive.admit(&unsent))
	}
	if again := archive.settle(ledgertest.Body(sent[1], nil), ledgertest.Body(unsent, nil)); must.Get(archive.Outcomes(again.Height)).Len() > 0 {
		t.Error("an instruction below its bar has an outcome")
	}
}

func TestARelayAnswersRetriesFromAllItsBlocksAfterARestart(t *testing.T) {
	relay := newForgetfulWorld(t).validatorWith(pruningOptions)
	links, sent := relay.leadTransfers(12 * testInterval)
	relay.losePower()
	must.Do(relay.upkeep())
	for i := range sent {
		got, kept := relay.CheckRef(&sent[i]), links[i].Height >= relay.store.Oldest()
		if got.Answered != kept || !kept && got.Rejection == nil || !relay.IsDoneWith(&sent[i]) {
			t.Errorf("with blocks from %d, the transfer of height %d gets %+v", relay.store.Oldest(), links[i].Height, got)
		}
	}
	if use := relay.FindUse(nameOf(&sent[0])); use.Used || use.Forgotten == 0 {
		t.Errorf("of a ref that it has forgotten, it says %+v", use)
	}
}

// It has a gap, so a ref that it can't find may be there.
func TestAnArchiveThatHasJumpedDeniesNothingUntilItIsWhole(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	links, sent := leader.leadTransfers(6*testInterval + testInterval/2)
	must.Do(archive.importFrom(leader))
	archive.follow(links)
	if use := archive.FindUse(nameOf(&sent[1])); use.Used || use.Forgotten == 0 {
		t.Fatal("it has an opinion")
	}
	archive.repairFrom(leader)
	more, _ := leader.leadTransfers(1)
	archive.follow(more)
	if place, _ := archive.Recall(&sent[1]); place.Height != links[1].Height {
		t.Errorf("it puts the transfer at %v", place)
	}
}

func TestAnArchiveDeniesNothingInAGapAboveWhatItHasIndexed(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	links, sent := leader.leadTransfers(7*testInterval + testInterval/2)
	archive.follow(links[:testInterval])
	must.Do(archive.importFrom(leader))
	archive.follow(links)
	if use := archive.FindUse(nameOf(&sent[testInterval+1])); archive.archivedHeight() == 0 || use.Used || use.Forgotten == 0 {
		t.Errorf("with its index at height %d, it says %+v", archive.archivedHeight(), use)
	}
}

func TestAJumpOverAllRememberedRefsSurvivesAFailureAtAnyWrite(t *testing.T) {
	w := newForgetfulWorld(t)
	leader := w.validatorWith(store.Options{RefTableEntries: 128})
	links, sent := leader.leadTransfers(8*testInterval + testInterval/2)
	m, _ := leader.manifest()
	for writes, done := 0, false; !done; writes++ {
		v := w.validatorWith(pruningOptions)
		v.follow(links[:testInterval+2])
		v.saveCheckpoints()
		must.Do(v.fetch(m, false, leader))
		v.disk.FailAfter(writes, errors.New("the disk is full"))
		done = v.Import(m) == nil
		v.disk.FailAfter(0, nil)
		v.stop()
		v.start()
		if v.Final().Height != m.Height && (done || v.Final().Height != testInterval+2) {
			t.Fatalf("after %d writes it came up at height %d", writes, v.Final().Height)
		}
		v.follow(links)
		if recent := &sent[len(sent)-testInterval]; v.Results() != leader.Results() || !v.IsDoneWith(recent) {
			t.Fatalf("after %d writes it disagrees", writes)
		}
		v.stop()
	}
}

func TestEveryCheckpointThatIsKeptKeepsItsRefs(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, options := w.validator(), pruningOptions
	links, _ := leader.leadTransfers(12 * testInterval)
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
		if len(kept) != options.KeepCheckpoints || v.Results() != leader.Results() {
			t.Errorf("with restarts %v: from the oldest of %v, it came up at height %d", restarts, kept, v.Final().Height)
		}
	}
}

func TestAnArchiveRejectsNoSettledTransferWhoseRefANewKeyHasUsedAgain(t *testing.T) {
	archive := newForgetfulWorld(t).validatorWith(archiveOptions)
	signed := func(in instruction.Instruction, member, version uint64) *instruction.Instruction {
		in.Sign(archive.world.ID, ledgertest.Signer(member, version))
		return &in
	}
	in := transfer("twice")
	in.From.Member = 3
	first := signed(in, 3, 0)
	settled := archive.settle(first.Encode())
	archive.settle(signed(instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "key", Expiry: 1 << 50, By: 3, Key: ledgertest.Key(3, 1)}, 3, 0).Encode())
	archive.leadTransfers(6 * testInterval)
	in.Quantity, in.Checked = 2, archive.Final().Height // The claim is false.
	second := signed(in, 3, 1)
	archive.settle(second.Encode())
	if place, _ := archive.Recall(first); place.Height != settled.Height || archive.admit(first) != nil {
		t.Errorf("it is at %v, and the archive says: %v", place, archive.admit(first))
	}
	second.Signatures = nil
	second.Sign(archive.world.ID, ledgertest.Signer(3, 0))
	if archive.admit(second) == nil {
		t.Error("the old key may ask about the second")
	}
}

func TestAnExpiredTransferIsNotRejectedOnceItsKeyHasBeenReplaced(t *testing.T) {
	archive := newForgetfulWorld(t).validatorWith(archiveOptions)
	signed := func(in instruction.Instruction, version uint64) *instruction.Instruction {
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
	for _, when := range []string{"while it is remembered", "afterwards"} {
		if err := archive.admit(own); err != nil {
			t.Errorf("%s: %v", when, err)
		}
		if archive.admit(foreign) == nil {
			t.Errorf("%s, the old key may ask about what the new one signed", when)
		}
		archive.leadTransfers(6 * testInterval)
	}
}

// The index is never made again, so it would go on denying the transfers of the true blocks.
func TestAnArchiveIndexesNoRepairedBlockThatMayYetBeReplaced(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, forger, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	links, sent := leader.leadTransfers(6*testInterval + testInterval/2)
	must.Do(archive.importFrom(leader))
	for range 2 {
		listing, batches, err := forger.readBlock(forger.settle().Height)
		must.Do(errors.Join(err, archive.store.Repair(listing.Final, batches, listing.Outcomes)))
	}
	archive.follow(links)
	if must.Do(archive.upkeep()); archive.archivedHeight() > 0 {
		t.Errorf("it has indexed %d forged blocks", archive.archivedHeight())
	}
	for archive.repairFrom(leader) > 0 {
	}
	more, _ := leader.leadTransfers(1)
	archive.follow(more)
	if place, _ := archive.Recall(&sent[1]); place.Height != links[1].Height {
		t.Errorf("it puts the transfer at %v, and says: %v", place, archive.admit(&sent[1]))
	}
}
