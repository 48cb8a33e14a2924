package main

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

const forgeryObservers = 3

// fewestRelays leaves the leaves nearly a third of stake, so that they and the forgers are still a quorum once the honest relays have halted.
const fewestRelays = "--parameter relay_stake_percent=68 --parameter check_stake_percent=34 --parameter minimum_relays=1"

// forgeBeyondAThird has relays with 40% of stake forge a transfer. That is enough for a Check certificate,
// which validators take on trust, so the block becomes final. The desks use only observers. Stakes are
// equal, since with a few large ones the relays would hold well over 68%, and the attack would fail.
func forgeBeyondAThird(flags string) trial {
	return trial{
		name: "forge-40", flags: flags + "--stake equal --scenario forge --victims largest --share 0.4", forgery: true,
		bench: fewestRelays + " --observers " + strconv.Itoa(forgeryObservers),
	}
}

// An observer takes only final blocks, so its alarm also shows that the attack worked.
var haltLine = regexp.MustCompile(`msg="ALARM.* reason="ratified block (\d+)\.\d+ \((\w+)\)`)

// judgeForgery demands that every observer and honest relay has halted, and that none showed the forged block first.
func (r *result) judgeForgery(in folders) {
	played, unread := workload.Read(in.workload)
	recorded, unrecorded := record.Read(filepath.Join(in.results, record.Folder))
	if err := cmp.Or(unread, unrecorded); err != nil {
		r.require(false, "%v", err)
		return
	}
	r.require(r.tricks["forged a transfer"], "no attacker forged a transfer")
	forged := uint64(math.MaxUint64)
	for observer := range forgeryObservers {
		forged = min(forged, r.haltedAt(in, recorded, "observers", observer))
	}
	honest := workload.Without(recorded.Runs[0].Relays, played.Faults[0].Validators)
	r.require(len(honest) > 0, "no relay is honest")
	for _, relay := range honest {
		forged = min(forged, r.haltedAt(in, recorded, "validators", relay))
	}
	r.require(slices.ContainsFunc(recorded.Answers, record.Answer.Proven), "no observer ever gave a receipt")
	r.require(!slices.ContainsFunc(recorded.Answers, func(answer record.Answer) bool { return answer.Proven() && answer.Height >= forged }),
		"an observer gave a receipt from the forged height %d or above", forged)
	r.require(!slices.ContainsFunc(recorded.Observations, func(seen record.Observation) bool {
		return seen.Status == record.Final && seen.Height >= forged && slices.Contains(honest, seen.Validator)
	}), "an honest relay reported the forged height %d or above as final", forged)
}

// haltedAt returns the height of the block that a node raised its alarm for, unless that node is a relay and a rival block became final.
func (r *result) haltedAt(in folders, recorded *record.Record, kind string, number int) uint64 {
	log, _ := os.ReadFile(filepath.Join(in.data, kind, strconv.Itoa(number), "log"))
	alarm := haltLine.FindSubmatch(log)
	if alarm == nil {
		r.require(false, "number %d of the %s raised no alarm", number, kind)
		return math.MaxUint64
	}
	height, _ := strconv.ParseUint(string(alarm[1]), 10, 64)
	if kind == "validators" && slices.ContainsFunc(recorded.Observations, func(seen record.Observation) bool {
		return seen.Status == record.Final && seen.Height == height && seen.BlockHash.String() != string(alarm[2])
	}) {
		return math.MaxUint64
	}
	return height
}
