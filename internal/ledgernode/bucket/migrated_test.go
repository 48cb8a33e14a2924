package bucket

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit/harm"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Migrate is set in migrate_test.go.
var Migrate func(ctx context.Context, devnet string) error

// worldOf has a devnet's chain and keys, and an empty store.
func worldOf(t *testing.T, devnet string) *world {
	epochs := must.Get(epoch.NewHistory(must.Get(genesis.Load(devnet+"/genesis.json")), chain.BLS()))
	w := &world{TB: t, Network: &chaintest.Network{Network: epochs.First(), History: epochs, Keyring: chain.Signers{}}, bucket: new(objects.Memory), key: vault.NewKey()}
	w.opening = must.Get(os.ReadFile(devnet + "/opening.state"))
	for _, path := range must.Get(filepath.Glob(devnet + "/validators/*/validator.key")) {
		for _, key := range must.Get(config.ReadKeyring(path)) {
			w.Keyring[bls.NewSecretKey(key.Vote).Public()] = bls.NewSecretKey(key.Vote)
		}
	}
	return w
}

func (a *archive) addEmptyBlocks(count uint32) {
	for range count {
		parent := a.Final()
		next := a.Child(parent.Block, a.Results())
		final := a.world.Finalize(next, a.Child(next, must.Get(a.Execute(next, nil))))
		must.Do(a.Replica.Finalize(final))
		a.upkeep()
	}
}

// migratedWorld continues the recorded devnet of format 1. Its plain archive is a validator's, as the migration left that.
func migratedWorld(t *testing.T) *world {
	devnet := filepath.Join(recording.Unpack(t), "devnet")
	must.Do(Migrate(t.Context(), devnet))
	w := worldOf(t, devnet)
	must.Do(Create(t.Context(), w.bucket, w.Network.Network, w.key, Limits{Heights: 16, Bytes: 1 << 20}, must.Get(age.GenerateHybridIdentity()).Recipient()))
	w.plain = &archive{world: w, files: disk.OS{}, directory: devnet + "/validators/0/ledger", options: store.Options{Archive: true, Origin: w.Origin.Height}}
	w.plain.start()
	t.Cleanup(func() { w.plain.stop() })
	return w
}

func TestTheHistoryFromBeforeAMigrationComesBackFromTheBucketAlone(t *testing.T) {
	t.Parallel()
	w := migratedWorld(t)
	first := w.plain
	first.addEmptyBlocks(2 * w.Parameters.CheckpointInterval)
	name := refs.NameOf(2, "free")
	answers := func(a *archive) string {
		use := must.Get(a.FindInherited(name))
		signed := receipt.JoinInheritedAuthorisation(nil, &use.Instruction, use.Batches)
		if signed == nil {
			t.Fatal("the signatures are gone")
		}
		must.Get(a.Books(2, 0, 0, 0, 1<<20))
		return fmt.Sprint(must.Get(a.wholeFeed(2, history.Cursor{}, history.Receipts)), must.Get(a.wholeFeed(3, history.Cursor{}, history.Keys)), signed, use.Leaf)
	}
	want := answers(first)
	first.stop()
	first.link = &link{Store: w.bucket}
	first.start()
	first.settle()

	a := &archive{world: w, files: disk.NewMemory(), directory: "data", options: store.Options{Archive: true, Origin: w.Origin.Height}, link: &link{Store: w.bucket}}
	a.start()
	defer func() { a.stop() }()
	must.Do(a.Import(must.Get(a.keeper.FetchCheckpoint(a.store))))
	if !a.LacksInherited() {
		t.Fatal("it lacks nothing to begin with")
	}
	a.link.failToRead("inherited")
	_ = a.keeper.Settle() // It has no peer to turn to, and so must ask the store again later.
	a.link.intercept(nil)
	a.keeper.config.Now = func() time.Time { return standingClock().Add(time.Minute) }
	a.settle()
	for _, gap := range a.store.Gaps() {
		for height := gap.First; height <= gap.Last; height++ {
			whole := must.Get(first.SignedOnDisk(height))
			must.Do(a.store.Repair(whole.Final, whole.Batches, whole.Outcomes))
		}
	}
	for range 2 {
		if a.upkeep(); a.LacksInherited() || answers(a) != want {
			t.Errorf("it has %+v, and says\n%s", a.keeper.Status(), answers(a))
		}
		a.losePower()
	}
	sound := a.files.(*disk.Memory).Backup()
	known := strings.Fields(`inherited inherited-batches inherited-list bucket offloaded
		archived-refs books chain checkpoints format-2 gaps histories identity pieces repaired repaired-heights unsigned`)
	for _, path := range sound.Paths() {
		if !slices.Contains(known, strings.Split(path, "/")[1]) {
			t.Errorf("no test harms a file like %s", path)
		}
	}
	inherited := slices.DeleteFunc(sound.Paths(), func(path string) bool { return !strings.HasPrefix(path, "data/inherit") })
	for _, path := range inherited {
		for how, spoil := range harm.ToFiles {
			files := sound.Backup()
			spoil(files, path)
			a.files = files
			a.losePower()
			held, _ := a.Files()
			for _, file := range held {
				if harm.IsSubtle(how) {
					_ = a.ScrubFile(file) // The next check shows whether it has found the harm.
				}
			}
			for _, survey := range a.Surveys() {
				for number := range survey.Count {
					survey.Look(number)
				}
			}
			if !a.LacksInherited() {
				t.Errorf("it lacks nothing with %s %s", path, how)
			} else if a.settle(); a.LacksInherited() || answers(a) != want {
				t.Errorf("with %s %s it is left with %+v", path, how, a.keeper.Status())
			}
		}
	}
	w.expectSoundBucket()
	for _, name := range w.lastOfEachKind() {
		must.Succeed(t, first.inspect())
		sound := w.get(name)
		for _, harm := range []string{"altered", "truncated", "missing"} {
			if harms[harm](w, name, ""); !names(first.inspect(), name) {
				t.Errorf("with %s %s, a check says %v", name, harm, first.inspect())
			}
			w.put(name, sound)
		}
		if strings.HasPrefix(name, "inherit") {
			harms["missing"](w, name, "")
			first.keeper.surveyAt = time.Time{}
			first.settle()
			must.Succeed(t, first.inspect())
		}
	}
}
