#!/usr/bin/env bash
# How days.json.gz was made, with a checkout of commit d6e4ef6e. Run it from the repository's root:
#   record-days.sh CHECKOUT days.json.gz
# Never record it again: that would hide what it is there to catch.
set -euo pipefail
tests=$1/internal/ledger/naive
cp internal/ledger/naive/recorded_days_test.go "$tests"
cat >"$tests/record_test.go" <<'END'
package naive_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func withDefaults(d *day) *day {
	const supervisor = ledgertest.Supervisor
	for i := 0; i < len(d.blocks); i += 2 {
		d.next = d.blocks[i]
		account, defaulter := pick(d, d.accounts...), pick[uint64](d, agent, 77)
		if i == 0 {
			d.add(instruction.Instruction{Kind: instruction.Admit, Subject: supervisor, Key: ledgertest.Key(supervisor, 0)}, 3)
			d.add(instruction.Instruction{Kind: instruction.Appoint, Subject: supervisor, Governance: instruction.Governance{Role: instruction.Supervisor}}, 3)
		}
		switch d.IntN(6) {
		case 0:
			d.add(instruction.Instruction{Kind: instruction.Suspend, Subject: defaulter}, 3)
			d.add(instruction.Instruction{Kind: instruction.CloseOut, By: supervisor, Subject: defaulter}, 0, 3)
		case 1:
			d.add(instruction.Instruction{Kind: instruction.Reinstate, Subject: defaulter}, 3)
		case 2:
			d.add(instruction.Instruction{Kind: pick(d, instruction.Freeze, instruction.Thaw), By: supervisor, To: account}, 0, 3)
		case 3:
			d.add(instruction.Instruction{Kind: pick(d, instruction.FreezeBond, instruction.ThawBond, instruction.ThawBond), By: supervisor, Governance: instruction.Governance{Asset: ledgertest.Bonds[0]}}, 0, 3)
		case 4:
			d.add(instruction.Instruction{Kind: instruction.MoveAccounts, By: supervisor, From: instruction.Account{Member: defaulter, ID: "*"}}, 0, 3)
			d.add(instruction.Instruction{Kind: instruction.TakeOver, From: instruction.Account{Member: defaulter, ID: "saver"}, To: treasury, ISIN: ledgertest.Bonds[0], Quantity: 1})
		}
		d.blocks[i] = d.next
	}
	return d
}

func TestRecord(t *testing.T) {
	validators := chaintest.New(t, []uint64{1}).Genesis.Validators
	var days []recordedDay
	record := func(name string, d *day, version genesis.Version) {
		d.file.Version = version
		r := recordedDay{Name: fmt.Sprint(name, "-", d.seed), Version: version.Number(), Genesis: d.file, Opening: d.opening, Window: d.window, Allowance: d.allowance, SpareRoom: d.spareRoom}
		for _, b := range d.blocks {
			r.Blocks = append(r.Blocks, recordedBlock{b.Time, b.Bodies, b.Starts, b.Retires, b.calm})
		}
		for n, budget := range []int{budgets[d.seed%2], budgets[2+d.seed%3]} {
			play, l := recordedPlay{Budget: budget, Height: 15 + 20*n + int(d.seed%8)}, r.open(budget)
			for i, b := range r.Blocks {
				if play.Results = append(play.Results, b.execute(l, budget)); i+1 == play.Height {
					play.Checkpoint = checkpointOf(l)
				}
			}
			r.Plays = append(r.Plays, play)
		}
		days = append(days, r)
	}
	wide := roughness{hasRivalSides: true, isWide: true}
	for seed := range uint64(16) {
		record("contested", drawDay(seed, validators, contested), genesis.Version4)
		record("locking", drawDay(seed, validators, locking), genesis.Version4)
		record("tight", newTightDay(seed, validators), genesis.Version4)
		record("rough", newRoughDay(seed, validators, roughness{hasRivalSides: true}), genesis.Version4)
		record("wide", newRoughDay(3*seed, validators, wide), genesis.Version4)
		record("default", withDefaults(newRoughDay(200+seed, validators, roughness{})), genesis.Version4)
		record("locks-and-default", withDefaults(drawDay(seed, validators, locking)), genesis.Version4)
		d := newRoughDay(100+seed, validators, roughness{})
		d.file.Version = genesis.Version(genesis.OldestVersion + seed%2)
		d.blocks[24].Bodies = append(d.blocks[24].Bodies, ledgertest.Upgrade(d.file, d.blocks[24].Time))
		d.blocks[26].Starts, d.blocks[28].Retires = 1, true
		record("upgraded", d, d.file.Version)
	}
	must.Do(os.WriteFile("days.json", must.Get(json.Marshal(days)), 0o600))
}
END
(cd "$tests" && go test -run 'TestRecord$' .)
gzip --best --no-name <"$tests/days.json" >"$2"
