package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/cli/clitest"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

// With relay_stake_percent at 68, eight of ten equal validators are relays. Five of those and the two
// leaves are a quorum. That is beyond the promise, but an honest relay must still not be fooled.
func TestEveryHonestRelayHaltsWhenHalfOfStakeForges(t *testing.T) {
	t.Parallel()
	program := string(clitest.Build(t, "tidelab"))
	forgers, honestRelays, leaves := []int{0, 1, 2, 3, 4}, []int{5, 6, 7}, []int{8, 9}
	// A closing block's results are its parent's, so the false outcomes are one height below it.
	for behaviour, below := range map[workload.Behaviour]uint64{workload.Forge: 0, workload.ForgeResults: 1} {
		t.Run(string(behaviour), func(t *testing.T) {
			t.Parallel()
			in := runForgery(t, program, behaviour, forgers)
			recorded, err := record.Read(filepath.Join(in.results, record.Folder))
			if err != nil {
				t.Fatal(err)
			}
			for _, relay := range honestRelays {
				forged := alarmHeight(t, in, relay) - below
				if final := highestFinal(recorded, relay); final == 0 || final >= forged {
					t.Errorf("relay %d reported height %d final, and %d is forged", relay, final, forged)
				}
				if highestFinal(recorded, leaves...) < forged {
					t.Errorf("height %d never became final, so relay %d was not put to the test", forged, relay)
				}
			}
		})
	}
}

func runForgery(t *testing.T, program string, behaviour workload.Behaviour, forgers []int) folders {
	lab := smallLaboratory(t, program)
	forgery := trial{name: "forgery", flags: "--duration 20s", faults: schedule(
		workload.Fault{At: 3000, Action: workload.Byzantine, Validators: forgers, Behaviour: behaviour},
	)}
	forgery.bench = smallBench + " " + fewestRelays
	t.Log(lab.run(t.Context(), forgery).row()) // It breaks promises, as it may.
	return lab.foldersOf(forgery)
}

// alarmHeight returns the height of the block that a relay halted for.
func alarmHeight(t *testing.T, in folders, relay int) uint64 {
	log, err := os.ReadFile(filepath.Join(in.data, "validators", strconv.Itoa(relay), "log"))
	alarm := haltLine.FindSubmatch(log)
	if alarm == nil {
		t.Fatalf("relay %d raised no alarm (%v)", relay, err)
	}
	height, _ := strconv.ParseUint(string(alarm[1]), 10, 64)
	return height
}

func highestFinal(recorded *record.Record, validators ...int) (height uint64) {
	for _, seen := range recorded.Observations {
		if seen.Status == record.Final && slices.Contains(validators, seen.Validator) {
			height = max(height, seen.Height)
		}
	}
	return height
}

func TestNoObserverIsFooledWhenFortyPercentForges(t *testing.T) {
	t.Parallel()
	forgery := forgeBeyondAThird("--duration 10s --validators 15 ") // 11 are relays, and 6 make a certificate.
	forgery.bench += " " + smallBench
	if r := smallLaboratory(t, string(clitest.Build(t, "tidelab"))).run(t.Context(), forgery); len(r.misses) > 0 {
		t.Error(r.row())
	}
}
