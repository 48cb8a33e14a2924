package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (v *validator) manifest() (*Manifest, []byte) {
	v.saveCheckpoints()
	data, offered := v.Offer()
	if !offered {
		v.world.Fatalf("no checkpoint is offered at height %d", v.Final().Height)
	}
	return must.Get(CheckManifest(v.network, data)), data
}

// fetch gives a validator the pieces that it lacks of a checkpoint.
func (v *validator) fetch(m *Manifest, whole bool, server *validator) error {
	err := v.store.WantPieces(m.Pieces)
	for _, index := range v.ErrandFor(m, whole).Lacking {
		err = errors.Join(err, v.store.PutPiece(m.Pieces[index], must.Get(server.store.Piece(m.Pieces[index]))))
	}
	return err
}

func (v *validator) importFrom(server *validator) error { return v.importAll(false, server) }

func (v *validator) importAll(whole bool, server *validator) error {
	m, _ := server.manifest()
	if err := v.fetch(m, whole, server); err != nil {
		return err
	}
	return v.Import(m)
}

// mend gives a validator the pieces that its newest checkpoint lacks, as catching up does after a while.
func (v *validator) mend(server *validator) {
	for _, hash := range v.store.Needs(slices.Max(v.store.Checkpoints())) {
		must.Do(v.store.PutPiece(hash, must.Get(server.store.Piece(hash))))
	}
}

func TestManifestDoesNotGrowWithEachCheckpoint(t *testing.T) {
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	var all [][]byte
	grow := func(intervals int) (manifestSize int) {
		for range intervals {
			all = append(all, ledgertest.Body(transfer(fmt.Sprint(len(all))), nil))
			leader.settle(all[len(all)-1])
			for range testInterval - 1 {
				leader.settle()
			}
		}
		_, data := leader.manifest()
		return len(data)
	}
	if before, after := grow(20), grow(20); after > before+before/20 { // Its numbers may take more bytes.
		t.Errorf("the manifest grew from %d bytes to %d", before, after)
	}
	must.Do(v.importFrom(leader))
	if retried := v.settle(all[:len(all)-1]...); must.Get(v.Outcomes(retried.Height)).Len() > 0 {
		t.Error("refs from before the checkpoint were forgotten")
	}
}

func TestACheckpointIsOfferedUntilALaterOneIsOnTheDisk(t *testing.T) {
	w := newWorld(t)
	leader, server, v := w.validator(), w.validator(), w.validator()
	links := leader.lead(4 * testInterval)
	server.follow(links[:testInterval+1])
	server.saveCheckpoints()
	server.upkeeping = true // As if a save were taking all that time.
	server.follow(links)
	data, offered := server.Offer()
	if !offered || server.Offered() != testInterval {
		t.Fatalf("it offers checkpoint %d", server.Offered())
	}
	m := must.Get(CheckManifest(v.network, data))
	must.Do(errors.Join(v.fetch(m, false, server), v.Import(m)))
	v.follow(links)
	v.agreeWith(leader, links[testInterval:])
}

func TestImportFromEmptyAndOldDisks(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	links := leader.lead(3*testInterval + 1)
	server, then := leader, w.validator()
	then.follow(links[:2*testInterval])
	for _, had := range []int{0, 3, testInterval + 1} {
		v := w.validator()
		v.follow(links[:had])
		v.grow(v.tip(), v.randomInstructions(v.tip()))
		must.Do(v.importFrom(server))
		v.standsAt(links[:2*testInterval], had, then)
		if had == 3 {
			v.losePower()
			v.standsAt(links[:2*testInterval], had, then)
		}
		v.follow(links)
		v.agreeWith(leader, links)
		for _, l := range links[2*testInterval:] {
			if must.Get(v.Outcomes(l.Height)).crown.Root() != l.results.Outcomes {
				t.Fatalf("block %d has other outcomes", l.Height)
			}
		}
		server = v // those who came back serve those who come next
	}
}

// standsAt checks a validator that has just imported the last of the blocks,
// before following could make up for anything that the import lost.
func (v *validator) standsAt(links []link, had int, witness *validator) {
	t := v.world
	t.Helper()
	if got, want := v.Final(), links[len(links)-1]; got.Hash() != want.Hash() {
		t.Fatalf("the final block is at height %d, not %d", got.Height, want.Height)
	}
	v.agreeWith(witness, links)
	for _, l := range links {
		// One that it had finalized itself may still be in memory, but never a speculative one.
		got, err := v.Outcomes(l.Height)
		kept := err == nil && l.Height <= uint64(had) && got.Final.Hash() == l.Hash() && got.crown.Root() == l.results.Outcomes
		if !kept && !errors.Is(err, store.ErrPruned) {
			t.Fatalf("block %d, which was given up, gives %v", l.Height, err)
		}
	}
}

func TestImportInManyPieces(t *testing.T) {
	testkit.Slow(t)
	var holdings []ledger.Holding
	for number := range uint64(100_000) {
		holdings = append(holdings, ledger.Holding{Account: instruction.Account{Member: 77, ID: fmt.Sprint(10 + number)}, Asset: "USD", Quantity: 1 << 60})
	}
	w := newWorld(t, holdings...)
	leader, v := w.validator(), w.validator()
	var many [][]byte
	for i := range pieceSize / len(ledger.RefKey{}) {
		many = append(many, ledgertest.Body(transfer(fmt.Sprint(i)), nil))
	}
	links := append([]link{leader.settle(many...)}, leader.lead(testInterval+testInterval/2-1)...)
	m, _ := leader.manifest()
	if changes, whole := v.ErrandFor(m, false), v.ErrandFor(m, true); changes.Fetched <= pieceSize || whole.Fetched <= changes.Fetched+pieceSize/2 {
		t.Fatalf("the changes take %d bytes, and the whole %d", changes.Fetched, whole.Fetched)
	}
	for _, whole := range []bool{false, true} {
		for _, bad := range w.validator().ErrandFor(m, whole).Lacking {
			v := w.validator()
			v.withoutOpening = whole
			must.Do(v.fetch(m, whole, leader))
			v.disk.Damage(fmt.Sprintf("data/pieces/%x", m.Pieces[bad][:]), 0)
			if err := v.Import(m); !errors.Is(err, store.ErrCorrupt) || v.Final().Height != 0 || v.UsedRefs() != 0 {
				t.Fatalf("with piece %d wrong: %v, at height %d", bad, err, v.Final().Height)
			}
			if !whole {
				v.follow(links[:1])
			}
		}
	}
	must.Do(v.importFrom(leader))
	v.follow(links)
	v.agreeWith(leader, links[1:])
	if retried := v.settle(many...); must.Get(v.Outcomes(retried.Height)).Len() >= 100 {
		t.Error("refs from before the checkpoint were forgotten")
	}
}

func TestImportSurvivesAFailureAtAnyWrite(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	links := leader.lead(2*testInterval - 1)
	for writes, done := 0, false; !done; writes++ {
		v := w.validator()
		v.follow(links[:2])
		v.disk.FailAfter(writes, errors.New("the disk is full"))
		done = v.importFrom(leader) == nil
		v.disk.FailAfter(0, nil)
		v.losePower()
		if v.Final().Height != 2 && v.Final().Height != testInterval || done && v.Final().Height == 2 {
			t.Fatalf("after %d writes it came up at height %d", writes, v.Final().Height)
		}
		v.follow(links)
		v.agreeWith(leader, links[:3])
	}
}

func TestManifestCanNotBeForged(t *testing.T) {
	w := newWorld(t)
	leader := w.validator()
	leader.lead(testInterval + testInterval/2 - 1)
	if _, offered := leader.Offer(); offered {
		t.Error("a checkpoint is offered before any block vouches for it")
	}
	leader.lead(1)
	_, data := leader.manifest()
	for i := 0; i < len(data); i += 3 {
		changed := bytes.Clone(data)
		changed[i] ^= 1
		if _, err := CheckManifest(leader.network, changed); err == nil {
			t.Fatalf("byte %d of %d can be changed", i, len(data))
		}
	}
}

func FuzzCheckManifest(f *testing.F) {
	leader := newWorld(f).validator()
	leader.lead(testInterval + testInterval/2)
	_, data := leader.manifest()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := CheckManifest(leader.network, data); err == nil && m.Height != testInterval {
			t.Fatalf("a manifest of height %d passed", m.Height)
		}
	})
}

func FuzzReadDescription(f *testing.F) {
	leader := newWorld(f).validator()
	leader.lead(testInterval + testInterval/2)
	m, _ := leader.manifest()
	f.Add(m.file.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if d := readDescription(r); r.Finish() == nil && !bytes.Equal(d.append(nil), data) {
			t.Fatalf("%x has another encoding", data)
		}
	})
}

// It has none of the sweeps since it left, so its newest checkpoints can only be reached from an older one.
func TestANodeThatFetchedOnlyTheChangesRestartsWhereItStopped(t *testing.T) {
	var holdings []ledger.Holding
	for number := range uint64(5000) {
		holdings = append(holdings, ledger.Holding{Account: instruction.Account{Member: 77, ID: fmt.Sprint(10 + number)}, Asset: "USD", Quantity: 1})
	}
	w := newWorld(t, holdings...)
	leader, v := w.validator(), w.validatorWith(pruningOptions)
	links := leader.lead(4*testInterval + testInterval/2)
	v.follow(links[:testInterval+3])
	m, _ := leader.manifest()
	if must.Do(v.importFrom(leader)); !v.ErrandFor(m, true).Whole || len(v.ErrandFor(m, true).Lacking) == 0 {
		t.Fatal("it has fetched the whole checkpoint")
	}
	for range 8 {
		links = append(links, leader.lead(testInterval)...)
		v.follow(links)
		if v.losePower(); v.Final().Height != leader.Final().Height {
			t.Fatalf("it stopped at height %d, and starts at %d", leader.Final().Height, v.Final().Height)
		}
		v.agreeWith(leader, nil)
	}
	v.saveCheckpoints()
	v.mend(leader)
	links = append(links, leader.lead(testInterval)...)
	v.follow(links)
	if kept := v.store.Checkpoints(); len(kept) != 2 {
		t.Errorf("though it has a whole checkpoint, it keeps %v", kept)
	}
}

// A table that is no longer swept keeps every checkpoint from being whole, and a busy one soon drops its first changes.
func TestANewNodeThatFetchedOnlyTheChangesRestartsWhereItStoppedLongAfter(t *testing.T) {
	w := newWorld(t)
	leader, v := w.validator(), w.validatorWith(pruningOptions)
	links := []link{leader.settle(ledgertest.Body(transfer("first"), nil))}
	for range 20 * testInterval {
		tooLarge := transfer(fmt.Sprint(len(links))) // It changes only the refs.
		tooLarge.Quantity = 1 << 50
		if links = append(links, leader.settle(ledgertest.Body(tooLarge, nil))); len(links) == 2*testInterval {
			must.Do(v.importFrom(leader))
		}
	}
	v.follow(links)
	m, _ := leader.manifest()
	if _, reaches := m.file.state.Since(0); reaches || len(v.ErrandFor(m, true).Lacking) == 0 {
		t.Fatal("its newest checkpoint needs no other")
	}
	if v.losePower(); v.Final().Height != leader.Final().Height {
		t.Fatalf("it stopped at height %d, and starts at %d", leader.Final().Height, v.Final().Height)
	}
	v.agreeWith(leader, nil)
}

func TestAnImportOfChangesSavesTheCheckpointThatTheyStartFrom(t *testing.T) {
	w := newWorld(t)
	leader, v := w.validator(), w.validator()
	v.upkeeping = true // As if a save were taking all that time.
	for i := range 21 * testInterval {
		if settled := leader.settle(ledgertest.Body(transfer(fmt.Sprint(i)), nil)); settled.Height <= 19*testInterval {
			v.follow([]link{settled})
		}
	}
	must.Do(v.importFrom(leader))
	stopped := v.Final().Height
	if v.losePower(); v.Final().Height != stopped {
		t.Errorf("it stopped at height %d, and starts at %d", stopped, v.Final().Height)
	}
}

func TestANewNodeNeverHasToFetchItsOpeningPositions(t *testing.T) {
	var holdings []ledger.Holding
	for number := range uint64(5000) {
		holdings = append(holdings, ledger.Holding{Account: instruction.Account{Member: 77, ID: fmt.Sprint(10 + number)}, Asset: "USD", Quantity: 1})
	}
	w := newWorld(t, holdings...)
	leader, v := w.validator(), w.validator()
	leader.lead(testInterval + testInterval/2)
	m, _ := leader.manifest()
	opening := w.validator().applied[0].commitment.last.cut()
	must.Do(v.importFrom(leader))
	listed := slices.DeleteFunc(slices.Clone(m.Pieces), func(hash chain.Hash) bool { return opening[hash] == nil })
	if len(listed) == 0 || slices.ContainsFunc(listed, func(hash chain.Hash) bool { return !v.store.HasPiece(hash) }) {
		t.Errorf("it lacks some of the %d pieces that it could make itself", len(listed))
	}
}

// oneAtATime leaves it to the test to run each job.
type oneAtATime struct{ next *job.Job }

func (o *oneAtATime) Start(next job.Job) { o.next = &next }

func TestACheckpointIsSavedThoughDaysPassFasterThanTheirBooksAreSaved(t *testing.T) {
	w := newWorldOf(t, func(file *genesis.File) { file.Settlement.DayLength = file.Parameters.BlockInterval })
	v, jobs := w.validator(), new(oneAtATime)
	for range 30 * testInterval {
		must.Do(v.Finalize(w.proof(v.grow(v.tip(), nil))))
		// Books take two intervals, and all else no time.
		for v.StartUpkeep(jobs); jobs.next != nil && (jobs.next.Cost != booksCost || v.Final().Height%(2*testInterval) == 2); {
			running := jobs.next
			jobs.next = nil
			must.Do(running.Work())
			if running.Done(time.Time{}); running.Cost == booksCost {
				break
			}
		}
	}
	if v.Offered() == 0 {
		t.Errorf("no checkpoint is saved in time to be offered: it has %v", v.store.Checkpoints())
	}
}
