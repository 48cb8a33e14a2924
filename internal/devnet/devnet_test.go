package devnet

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func smallOptions(dir string) Options {
	small := &workload.Workload{Holdings: []workload.Holding{{Account: workload.Account{Member: 1}, Asset: "USD", Quantity: 1}}}
	for number, region := range []string{"west", "west", "west", "west", "east", "south"} {
		small.Validators = append(small.Validators, workload.Validator{Stake: uint64(number + 1), Region: region})
	}
	return Options{Dir: dir, Workload: small, Parameters: genesis.DefaultParameters()}
}

func found(t *testing.T, options Options) *Cluster {
	t.Helper()
	cluster, err := Found(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return cluster
}

func TestMachinesFoundOneNetworkAndShareItOut(t *testing.T) {
	hosts := []Host{{"a", "west", false}, {"b", "west", false}, {"c", "east", false}, {"d", "south", false}, {"e", "west", true}}
	var first *Cluster
	for host, want := range [][]int{{1, 3}, {0, 2}, {4}, {5}, nil} {
		options := smallOptions(t.TempDir())
		options.Seed, options.Hosts, options.Host = 1, hosts, host
		cluster := found(t, options)
		if first == nil {
			first = cluster
		}
		var got []int
		for _, validator := range cluster.Validators {
			got = append(got, validator.Number)
		}
		if !slices.Equal(got, want) || cluster.Genesis.ChainID() != first.Genesis.ChainID() || !slices.Equal(cluster.Addresses, first.Addresses) {
			t.Errorf("host %d runs %v of chain %v at %v", host, got, cluster.Genesis.ChainID(), cluster.Addresses)
		}
	}
}

func TestADirectoryHoldsOneNetworkForGood(t *testing.T) {
	options := smallOptions(t.TempDir())
	first, neighbour := found(t, options), found(t, smallOptions(t.TempDir()))
	if first.Addresses[0] == neighbour.Addresses[0] || first.Genesis.ChainID() == neighbour.Genesis.ChainID() {
		t.Error("two devnets share their ports or their chain")
	}
	if _, err := Found(options); err == nil {
		t.Error("founded in a directory that is in use")
	}
	first.Close()
	again := found(t, options)
	if first.Resumed || !again.Resumed || again.Genesis.ChainID() != first.Genesis.ChainID() {
		t.Error("did not carry on with the same network")
	}
	again.Close()
	options.Workload.Holdings[0].Quantity++
	if _, err := Found(options); err == nil || !strings.Contains(err.Error(), "other validators") {
		t.Errorf("founded another network on the same disks: %v", err)
	}
}

func TestRoundTripsAreSplitBetweenTheTwoEnds(t *testing.T) {
	small := smallOptions("").Workload
	for sender, want := range map[int][]workload.Millis{0: {0, 0, 0, 0, 40, 60}, 4: {40, 40, 40, 40, 0, 80}, 5: {60, 60, 60, 60, 80, 0}} {
		if got := delaysFrom(sender, small, DefaultRoundTrips); !slices.Equal(got, want) {
			t.Errorf("from %d: %v, want %v", sender, got, want)
		}
	}
}

func TestAnOldDiskIsAsItWas(t *testing.T) {
	v := &Validator{home: t.TempDir()}
	write := func(name, text string) {
		path := filepath.Join(v.home, name)
		if os.MkdirAll(filepath.Dir(path), 0o755) != nil || os.WriteFile(path, []byte(text), 0o644) != nil {
			t.Fatal("could not write", path)
		}
	}
	write("data/signing/log", "old")
	write("ledger/chain/1", "older")
	if err := v.saveDisk(5); err != nil {
		t.Fatal(err)
	}
	write("data/signing/log", "old and new")
	write("data/later", "new")
	write("ledger/chain/2", "new")
	if err := v.replaceDisk(v.savedDisk(5)); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(filepath.Join(v.home, "data/signing/log"))
	if total, ledger := v.DiskUsage(); string(text) != "old" || total != 8 || ledger != 5 {
		t.Errorf("restored %q, and %d bytes in all, of which %d are the ledger node's", text, total, ledger)
	}
	err := v.replaceDisk("")
	if total, _ := v.DiskUsage(); err != nil || total != 0 {
		t.Errorf("%d bytes are left: %v", total, err)
	}
}

func TestASavedDiskIsDeletedAfterItsLastUse(t *testing.T) {
	v := &Validator{home: t.TempDir()}
	for range 2 {
		if v.saveDisk(5) != nil {
			t.Fatal("could not save a disk")
		}
	}
	for _, wanted := range []bool{true, false} {
		if err := v.restoreDisk(5); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(v.savedDisk(5)); (err == nil) != wanted {
			t.Errorf("the copy is kept: %t, want %t", err == nil, wanted)
		}
	}
}

func TestAWrongClockLeavesTimersAlone(t *testing.T) {
	var world world
	world.current.Store(&applied{conditions: conditions{ClockOffset: workload.MillisOf(-time.Hour)}})
	right, wrong := time.Now(), world.now()
	if wall, monotonic := wrong.Round(0).Sub(right), wrong.Sub(right); wall.Round(time.Hour) != -time.Hour || monotonic.Round(time.Hour) != 0 {
		t.Errorf("the wall clock moved by %v, and the monotonic one by %v", wall, monotonic)
	}
}

func TestFoundingOverwritesNothingThatItDidNotMake(t *testing.T) {
	for _, name := range []string{"genesis.json", "addresses.csv", "members/1.key", "validators/0/validator.key"} {
		options := smallOptions(t.TempDir())
		path := filepath.Join(options.Dir, name)
		must.Succeed(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte("precious"), 0o600)))
		for range 2 {
			if cluster, err := Found(options); err == nil {
				cluster.Close()
				t.Errorf("a network was founded over %s", name)
			}
		}
		if held, _ := os.ReadFile(path); string(held) != "precious" {
			t.Errorf("%s is overwritten", name)
		}
	}
}

func TestAValidatorThatStopsForWantOfTheNewVersionHasNotCrashed(t *testing.T) {
	for news, crashed := range map[string]bool{"": true, outdatedNews: false} {
		reported := false
		ended := &process{Cmd: exec.Command("false"), news: strings.NewReader(news), ended: make(chan struct{})}
		must.Succeed(t, ended.Start())
		v := &Validator{process: ended, onCrash: func(*Validator, error) { reported = true }}
		if v.watch(ended); reported != crashed || v.process != nil {
			t.Errorf("after the news %q, a crash is reported: %v", news, reported)
		}
	}
}

// Among 2,000 members, a share is 1,048 open instructions, 16,777 accounts and 134,217 positions.
func TestTheQuotasFitAWorkloadWithOneLargeMember(t *testing.T) {
	options := smallOptions(t.TempDir())
	w := options.Workload
	for member := range uint64(2000) {
		w.Holdings = append(w.Holdings, workload.Holding{Account: workload.Account{Member: member}, Asset: "EUR", Quantity: 1})
	}
	for number := range uint64(40_000) {
		w.Holdings = append(w.Holdings, workload.Holding{Account: workload.Account{Number: 1 + number}, Asset: "EUR", Quantity: 1})
	}
	waiting := workload.Terms{Kind: workload.Pay, To: workload.Account{Member: 1}, Currency: "EUR", Amount: 9, GiveUp: 1000}
	w.Transfers = slices.Repeat([]workload.Transfer{{Terms: waiting}}, 20_000)
	file := newGenesis(options, 1)
	must.Get(openingOf(w).Encode(io.Discard, file))
	if got := file.Settlement; got.MaxOpen != 160_000 || got.MaxAccounts != 80_002 || got.MaxPositions != 160_004 {
		t.Errorf("the quotas are %+v", got)
	}
}
