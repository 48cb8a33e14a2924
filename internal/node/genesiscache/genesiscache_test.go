package genesiscache_test

import (
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/node/genesiscache"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

const cache = "data/" + genesiscache.FileName

// start opens a network's genesis as a node does, checks what it gets, and reports whether the copy served.
func start(t *testing.T, network *chaintest.Network, files *disk.Memory) (cached bool) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "genesis.json")
	must.Succeed(t, network.Genesis.Save(path))
	history, save, err := genesiscache.Open(path, files, "data")
	must.Succeed(t, err)
	if first := history.First(); first.ID != network.ID || !reflect.DeepEqual(first.Genesis.Validators, network.Genesis.Validators) {
		t.Fatal("it read another genesis")
	}
	must.Succeed(t, history.First().VerifyCertificate(network.Certify(chain.Statement{Kind: chain.Ratify, Height: 1}, 0, 1, 2)))
	_ = files.Remove(cache) // There may be none.
	must.Succeed(t, save())
	_, err = files.Open(cache)
	return err != nil
}

func TestTheCopyServesOnlyTheGenesisThatItWasMadeFrom(t *testing.T) {
	network, other, files := chaintest.New(t, []uint64{1, 1, 1}), chaintest.New(t, []uint64{2, 1, 1}), disk.NewMemory()
	if start(t, network, files) {
		t.Error("there was no copy of that genesis to use")
	}
	path := filepath.Join(t.TempDir(), "genesis.json")
	must.Succeed(t, other.Genesis.Save(path))
	if _, _, err := genesiscache.Open(path, files, "data"); err != nil {
		t.Errorf("with no signing record: %v", err)
	}
	must.Succeed(t, engine.Found(files, "data"))
	if _, _, err := genesiscache.Open(path, files, "data"); err == nil {
		t.Error("another chain may use the data directory")
	}
	if !start(t, network, files) {
		t.Error("the copy was not used")
	}
}

func TestTheCopyOfAGenesisThatNamesNoVersionIsRead(t *testing.T) {
	network, files := chaintest.New(t, []uint64{1, 1, 1}, func(f *genesis.File) { f.Version = genesis.OldestVersion }), disk.NewMemory()
	if start(t, network, files); !start(t, network, files) {
		t.Error("the copy was not used")
	}
}

func TestADamagedCopyIsMadeAgain(t *testing.T) {
	network, files := chaintest.New(t, []uint64{1, 1, 1}), disk.NewMemory()
	start(t, network, files)
	const validatorsAndKeys, step = 1100, 23
	size := must.Get(files.Open(cache)).Size()
	for offset := size - validatorsAndKeys; offset < size; offset += step {
		files.Damage(cache, offset)
		if start(t, network, files) {
			t.Fatalf("it was used with byte %d of %d damaged", offset, size)
		}
	}
}
