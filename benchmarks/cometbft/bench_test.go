package main

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

var testTuning = tuning{
	Peers: 6, BlockInterval: 300 * time.Millisecond, RoundTrips: []time.Duration{10 * time.Millisecond},
	ProposeTimeout: 500 * time.Millisecond, VoteTimeout: 100 * time.Millisecond,
}

// TestMain lets the test binary stand in for the validators that it starts.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == validatorCommand {
		main()
	}
	m.Run()
}

func writeWorkload(t *testing.T, faults string) string {
	dir := t.TempDir()
	for name, text := range map[string]string{
		workload.StakeFile:    "validator,stake,region\n0,1,a\n1,1,a\n2,1,b\n3,1,b\n",
		workload.HoldingsFile: "member,account,asset,quantity\n1,1,US0378331005,10\n2,1,EUR,100\n",
		workload.FaultsFile:   faults,
		workload.TransfersFile: `at_ms,ref,kind,from_member,from_account,to_member,to_account,isin,quantity,currency,amount
0,a,DVP,1,1,2,1,US0378331005,6,EUR,60
0,a,DVP,1,1,2,1,US0378331005,1,EUR,1
0,b,DVP,1,1,2,1,US0378331005,4,EUR,41
0,c,FOP,1,1,2,1,US0378331005,5,,
0,d,FOP,1,1,2,1,US0378331006,1,,
3000,a,DVP,1,1,2,1,US0378331005,6,EUR,60
3000,e,FOP,1,1,2,1,US0378331005,1,,
`} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// The last rows can settle only if the restarted validator votes again.
func TestOutcomesAcrossKillAndRestart(t *testing.T) {
	in, out := writeWorkload(t, `[
		{"at_ms": 0, "action": "kill", "validators": [0]},
		{"at_ms": 2500, "action": "kill", "validators": [1]},
		{"at_ms": 2500, "action": "restart", "validators": [0]}]`), t.TempDir()
	if err := bench(t.Context(), in, out, testTuning); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(out, "results.csv"))
	if err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for row, want := range []string{"settled", "refused", "refused", "refused", "rejected", "settled", "settled"} {
		if got := rows[1+row][3]; got != want {
			t.Errorf("row %d is %s, want %s", row, got, want)
		}
	}
	if original, retry := rows[1][4:6], rows[6][4:6]; !slices.Equal(original, retry) {
		t.Errorf("the retry names block %v, and the original %v", retry, original)
	}
}

func TestUnplayableFaultsAreRefused(t *testing.T) {
	for _, faults := range []string{
		`[{"at_ms": 0, "action": "kill", "validators": [0], "power_loss": true}]`,
		`[{"at_ms": 0, "action": "partition", "sides": [[0], [1]]}]`,
	} {
		err := bench(t.Context(), writeWorkload(t, faults), t.TempDir(), testTuning)
		if err == nil || !strings.Contains(err.Error(), "can't be played") {
			t.Errorf("%s: got %v", faults, err)
		}
	}
}

func TestForgedAnnouncementsFailTheirProof(t *testing.T) {
	in := writeWorkload(t, "[]")
	load, err := workload.Read(in)
	if err != nil {
		t.Fatal(err)
	}
	network, err := planNetwork(load, in, testTuning)
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := startCluster(t.Context(), network, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.close()
	bundle := newBundle(newDesk(network, load.Transfers).encoded[:1])
	network.submit(t.Context(), bundle, time.Minute)
	validators, parent := network.validatorSet(), &provenBlock{}
	for len(parent.instructions) == 0 {
		if parent, err = network.firstAnnouncement(t.Context(), parent.height+1).prove(validators, parent); err != nil {
			t.Fatal(err)
		}
	}
	genuine := *network.firstAnnouncement(t.Context(), parent.height+1)
	if _, err := genuine.prove(validators, parent); err != nil {
		t.Fatal(err)
	}
	otherOutcome, otherBundles := genuine, genuine
	otherOutcome.ParentOutcomes = []byte{genuine.ParentOutcomes[0] + 1}
	otherBundles.Bundles = [][]byte{bundle}
	for name, forged := range map[string]announcement{"outcome": otherOutcome, "bundle": otherBundles} {
		if _, err := forged.prove(validators, parent); err == nil {
			t.Errorf("a forged %s passed", name)
		}
	}
	network.Stakes = []uint64{1, 1, 1, 1, 1, 1}
	if _, err := genuine.prove(network.validatorSet(), parent); err == nil {
		t.Error("a commit passed for another stake table")
	}
}

func FuzzUnbundle(f *testing.F) {
	f.Add(newBundle([][]byte{{1, 2}, {3}}))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		if instructions, err := unbundle(bundle); err == nil && !slices.Equal(newBundle(instructions)[saltSize:], bundle[saltSize:]) {
			t.Errorf("%x has a second encoding", bundle)
		}
	})
}
