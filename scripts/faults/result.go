package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/report"
)

// maxTrail is how far a validator may be behind when a run is cut off.
const maxTrail workload.Millis = 6_000

// A result is a trial's report, and what its records and logs add to that.
type result struct {
	name string
	report.Summary
	load float64
	// broken lists the promises that the audit finds broken.
	broken []string
	// stragglers were never attackers, and did not keep up to the end.
	stragglers []int
	// bans counts those of attackers by honest validators, and ledgerBans those by their ledger nodes.
	bans, ledgerBans int
	// framed lists the others that either has banned.
	framed []int
	// alarms counts the ledger nodes that raised one.
	alarms int
	tricks map[string]bool
	misses []string
}

func (r *result) require(met bool, format string, arguments ...any) {
	if !met {
		r.misses = append(r.misses, fmt.Sprintf(format, arguments...))
	}
}

func (r *result) read(in folders) error {
	text, err := os.ReadFile(filepath.Join(in.results, "report.json"))
	if err != nil {
		return err
	}
	played, unread := workload.Read(in.workload)
	recorded, unrecorded := record.Read(filepath.Join(in.results, record.Folder))
	if err := cmp.Or(unread, unrecorded, json.Unmarshal(text, &r.Summary)); err != nil {
		return err
	}
	r.broken = r.Audit.Broken()
	var attackers []int
	for _, fault := range played.Faults {
		if fault.Action == workload.Byzantine {
			attackers = append(attackers, fault.Validators...)
		}
	}
	r.findStragglers(recorded.Observations, played.LastRow(), append(retired(recorded), attackers...))
	return r.readLogs(in.data, attackers)
}

// retired lists the validators that have no stake in the last table.
func retired(recorded *record.Record) (validators []int) {
	tables := recorded.DistinctTables()
	for _, table := range tables[max(0, len(tables)-1):] {
		for validator, stake := range table.Stakes {
			if stake == 0 {
				validators = append(validators, validator)
			}
		}
	}
	return validators
}

// findStragglers takes the run to have lasted until its last row at least, since a network that is wholly frozen reports nothing.
func (r *result) findStragglers(observations []record.Observation, lastRow workload.Millis, excused []int) {
	reached := make([]uint64, r.Validators)
	end, isMoving := lastRow, false
	var due uint64
	for _, seen := range observations {
		end = max(end, seen.At)
	}
	for _, seen := range observations {
		if seen.Status != record.Final {
			continue
		}
		reached[seen.Validator] = max(reached[seen.Validator], seen.Height)
		if seen.At+maxTrail < end {
			due = max(due, seen.Height)
		} else {
			isMoving = true
		}
	}
	for validator, height := range reached {
		if (height < due || !isMoving) && !slices.Contains(excused, validator) {
			r.stragglers = append(r.stragglers, validator)
		}
	}
}

var (
	banLine   = regexp.MustCompile(`msg="peer banned"( process=ledger)? peer=(\d+)`)
	trickLine = regexp.MustCompile(`msg=misbehaved trick="?([a-z ]+?)"? times=`)
)

func (r *result) readLogs(data string, attackers []int) error {
	r.tricks = map[string]bool{}
	for validator := range r.Validators {
		log, err := os.ReadFile(filepath.Join(data, "validators", strconv.Itoa(validator), "log"))
		if err != nil {
			return err
		}
		if bytes.Contains(log, []byte(`msg="ALARM`)) {
			r.alarms++
		}
		for _, match := range trickLine.FindAllSubmatch(log, -1) {
			r.tricks[string(match[1])] = true
		}
		for _, match := range banLine.FindAllSubmatch(log, -1) {
			switch banned, _ := strconv.Atoi(string(match[2])); {
			case slices.Contains(attackers, validator):
			case slices.Contains(attackers, banned) && len(match[1]) > 0:
				r.ledgerBans++
			case slices.Contains(attackers, banned):
				r.bans++
			case !slices.Contains(r.framed, banned):
				r.framed = append(r.framed, banned)
			}
		}
	}
	return nil
}

const tableHead = "| Trial | p99 | Worst | Resumed after | Voting again after | Accused | Bans | Load | Verdict |\n|---|---|---|---|---|---|---|---|---|"

func (r *result) row() string {
	var resumed, voting []report.Wait
	for _, stall := range r.Stalls {
		resumed = append(resumed, stall.ResumedAfter)
	}
	for _, fault := range r.Faults {
		if fault.VotingAfter != nil {
			voting = append(voting, fault.VotingAfter.Max)
		}
	}
	return fmt.Sprintf("| %s | %v | %v | %s | %s | %d | %d | %.0f | %s |", r.name, r.P99, r.Max, longest(resumed), longest(voting),
		len(r.Accused), r.bans+r.ledgerBans, r.load, cmp.Or(strings.Join(r.misses, "; "), "passed"))
}

func longest(waits []report.Wait) string {
	if len(waits) == 0 {
		return ""
	}
	return slices.Max(waits).String()
}
