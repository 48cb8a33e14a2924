package engine

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var quiet = slog.New(slog.DiscardHandler)

func proofAgainst(signer stake.Index) chain.Evidence {
	vote := chain.Vote{Statement: chain.Statement{Kind: chain.Seal, Height: 1}, Signer: signer}
	return chain.Evidence{First: vote, Second: vote}
}

// accused starts afresh after a power cut, and lists those against whom there is a proof.
func accused(files *disk.Memory) (signers []stake.Index) {
	files.CutPower()
	for _, proof := range *must.Get(openEvidence(files, "data", quiet)).proofs.Load() {
		signers = append(signers, proof.First.Signer)
	}
	return signers
}

func TestAFlippedBitCostsOneProofAtMost(t *testing.T) {
	sound := disk.NewMemory()
	kept := must.Get(openEvidence(sound, "data", quiet))
	for _, signer := range []stake.Index{30, 4, 200} {
		must.Succeed(t, kept.save(proofAgainst(signer)))
	}
	if got := accused(sound); !slices.Equal(got, []stake.Index{30, 4, 200}) {
		t.Fatalf("without damage: %v", got)
	}
	for _, path := range sound.Paths() {
		for offset := range must.Get(sound.Open(path)).Size() {
			files := sound.Backup()
			files.Damage(path, offset)
			left := accused(files)
			must.Succeed(t, must.Get(openEvidence(files, "data", quiet)).save(proofAgainst(1)))
			if later := accused(files); len(left) < 2 || !slices.Equal(later, append(left, 1)) {
				t.Fatalf("byte %d of %s: %v were left, and %v after another was caught", offset, path, left, later)
			}
		}
	}
}

func TestAProofByAReplacedKeyShieldsNobodyFromTheNext(t *testing.T) {
	n, files, work := chaintest.New(t, []uint64{10, 10, 10, 10}), disk.NewMemory(), new(heldJobs)
	e := &Engine{config: Config{History: n.History, Log: quiet, Jobs: work}, evidence: must.Get(openEvidence(files, "data", quiet))}
	first, again, later := proofAgainst(1), proofAgainst(1), proofAgainst(1)
	again.First.Height, later.First.Electorate, later.Second.Electorate = 2, chain.Alone(1), chain.Alone(1)
	e.keepEvidence(time.Time{}, first)
	e.keepEvidence(time.Time{}, again)
	n.Change(2, n.Rotate(1, "second"))
	e.keepEvidence(time.Time{}, later)
	for _, save := range *work {
		must.Succeed(t, save.Work())
	}
	reopened := *must.Get(openEvidence(files, "data", quiet)).proofs.Load()
	if want := []chain.Evidence{later}; len(*work) != 2 || !slices.Equal(e.Evidence(), want) || !slices.Equal(reopened, want) {
		t.Errorf("after %d saves it has %v, and then %v", len(*work), e.Evidence(), reopened)
	}
}

func TestSoundEvidenceThatMakesNoSenseStopsTheNode(t *testing.T) {
	files := disk.NewMemory()
	must.Succeed(t, must.Get(openEvidence(files, "data", quiet)).save(proofAgainst(1)))
	must.Succeed(t, disk.WriteFile(files, files.Paths()[0], record.AppendChecksum([]byte("nonsense"), 0, 0)))
	if _, err := openEvidence(files, "data", quiet); !errors.Is(err, record.ErrUnusable) {
		t.Error(err)
	}
}
