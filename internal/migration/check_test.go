package migration

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/format1/stored"
	"github.com/tidewater-clearing/tidewater/internal/node/genesiscache"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The height that the new chain goes on from says nothing of which blocks the bundle has.
func TestAnOutcomeAfterTheBundlesLastBlockIsNoticedBelowTheNewChainsFirstHeight(t *testing.T) {
	home := onItsOwn(recordedDevnet(t), "validators/1")
	blocks := must.Get(stored.OpenDirectory(home + "/ledger"))
	for last, isShort := range map[uint64]bool{301: true, 455: true, 456: true, 457: false} {
		block := must.Get(blocks.Block(last))
		end := &genesis.Predecessor{Block: block.Hash(), Time: block.Time, Height: 1000}
		for _, directory := range []string{"/data", "/ledger"} {
			if err := dataDirectory(home+directory).checkNothingAfter(end, 0); isShort != (err != nil) {
				t.Errorf("of a bundle that ends with block %d, %s says %v", last, directory, err)
			}
		}
	}
}

func TestTheNewChainUsesNoHeightThatWasFinal(t *testing.T) {
	home, bundle := onItsOwn(recordedDevnet(t), "validators/0"), t.TempDir()
	file := must.Get(MakeBundle(t.Context(), home, bundle, Options{})).Genesis
	if file.Predecessor.Height < 457+256 || originBeyond(11, 5000) < 5000+256 {
		t.Errorf("height %d leaves no room for nodes that ran longer than the archive", file.Predecessor.Height)
	}
	file.Predecessor.Height = 456
	if dataDirectory(home+"/ledger").checkNothingAfter(file.Predecessor, 0) == nil {
		t.Error("a node lets its final height fall")
	}
}

func TestABackupFromBeforeTheMigrationGetsNoFreshSigningRecord(t *testing.T) {
	for _, withRecord := range []bool{false, true} {
		home, bundle := onItsOwn(recordedDevnet(t), "validators/0"), t.TempDir()
		must.Get(MakeBundle(t.Context(), home, bundle, Options{}))
		data := filepath.Join(home, "data")
		must.Do(errors.Join(os.Rename(data, data+".lost"), os.Remove(data+".signing-note"), os.CopyFS(data, os.DirFS(data+".lost"))))
		if !withRecord {
			must.Do(os.RemoveAll(data + "/signing"))
		}
		if must.Get(Run(t.Context(), home, bundle, Options{})); exists(data + "/signing") {
			t.Errorf("a backup, with its record: %v, counts as never having voted", withRecord)
		}
	}
}

func TestAConvertedHomeGoesBackAsTheManualSays(t *testing.T) {
	home, bundle := onItsOwn(recordedDevnet(t), "validators/0"), t.TempDir()
	before := contents(home)
	for range 2 {
		must.Get(MakeBundle(t.Context(), home, bundle, Options{}))
		if report := must.Get(Run(t.Context(), home, bundle, Options{})); report.Homes != 1 || len(report.LostRecords) > 0 {
			t.Fatalf("%+v", report)
		}
		for _, path := range []string{home + "/data", home + "/ledger"} {
			must.Do(errors.Join(os.Rename(path, path+".new"), os.Rename(path+".new/"+KeptDirectory, path), os.RemoveAll(path+".new")))
		}
		for _, path := range must.Get(filepath.Glob(filepath.Join(home, KeptDirectory, "*"))) {
			must.Do(os.Rename(path, filepath.Join(home, filepath.Base(path))))
		}
		must.Do(os.Remove(filepath.Join(home, KeptDirectory)))
		after := contents(home)
		for path, hash := range before {
			if after[path] != hash && filepath.Base(path) != lockFile {
				t.Errorf("%s is not as it was", path)
			}
		}
	}
}

// Nothing happened after height 457.
func TestAHomeNeedsNoBlockThatTheArchiveHasSeenToBeEmpty(t *testing.T) {
	devnet, bundle := recordedDevnet(t), t.TempDir()
	archive, pruned, longer := onItsOwn(devnet, "validators/0"), onItsOwn(devnet, "validators/1"), onItsOwn(devnet, "validators/2")
	stopAt(archive, 480)
	must.Get(MakeBundle(t.Context(), archive, bundle, Options{}))
	loseBlocks(longer+"/ledger", 1, 481)
	expectRefusal(t, longer, bundle, "height 481")
	loseBlocks(pruned+"/ledger", 1, 480)
	_, err := Run(t.Context(), pruned, bundle, Options{})
	must.Succeed(t, err)
}

func TestAConvertedHomeIsBoundToTheNewChainBeforeItsFirstStart(t *testing.T) {
	devnet, otherPath := recordedDevnet(t), filepath.Join(t.TempDir(), genesisFile)
	other := must.Get(Run(t.Context(), devnet, "", Options{})).Genesis
	other.Name += " 2"
	must.Do(other.Save(otherPath))
	for path, isOwn := range map[string]bool{otherPath: false, filepath.Join(devnet, genesisFile): true} {
		if _, _, err := genesiscache.Open(path, disk.OS{}, devnet+"/validators/0/data"); isOwn != (err == nil) {
			t.Errorf("%s gives %v", path, err)
		}
	}
}
