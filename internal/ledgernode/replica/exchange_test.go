package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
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

func (v *validator) piece(m *Manifest, index int) ([]byte, error) {
	return v.StatePiece(m.Height, index)
}

func (v *validator) importFrom(server *validator) error {
	m, _ := server.manifest()
	piece := func(i int) ([]byte, error) { return server.piece(m, i) }
	return v.Import(m, piece)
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
	if before, after := grow(2), grow(5); after > before {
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
	piece := func(i int) ([]byte, error) { return server.piece(m, i) }
	must.Do(v.Import(m, piece))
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
	if len(m.Pieces) != 3 {
		t.Fatalf("%d pieces", len(m.Pieces))
	}
	for bad := range m.Pieces {
		err := v.Import(m, func(i int) ([]byte, error) {
			piece := must.Get(leader.piece(m, i))
			if sha256.Sum256(piece) != m.Pieces[i] || len(piece) > pieceSize {
				t.Fatalf("piece %d is not the one listed", i)
			}
			if i == bad {
				piece[len(piece)-1]++
			}
			return piece, nil
		})
		if err == nil || v.Final().Height != 0 || v.UsedRefs() != 0 {
			t.Fatalf("with piece %d wrong: %v, at height %d", bad, err, v.Final().Height)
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

func FuzzReadCommitment(f *testing.F) {
	f.Add((&commitment{usedRefs: 7}).append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if c := readCommitment(r); r.Finish() == nil && !bytes.Equal(c.append(nil), data) {
			t.Fatalf("%x has another encoding", data)
		}
	})
}
