package sim

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

func smallStudy(t *testing.T, validators int) Study {
	t.Helper()
	t.Parallel()
	stakes, err := stake.Generate("solana", validators, 0)
	if err != nil {
		t.Fatal(err)
	}
	return Study{Stakes: stakes, Parameters: withRelays(8), Share: 0.3}
}

func TestEveryOutageKeepsThePromisedWait(t *testing.T) {
	results, err := Each(0, len(victimOrders), smallStudy(t, 24).Outage)
	if err != nil {
		t.Fatal(err)
	}
	if summary := Summarize(results); summary.Worst >= promisedWait {
		t.Fatalf("%+v", summary)
	}
}

func TestEveryAttackKeepsThePromisedWait(t *testing.T) {
	tryEveryAttack(t, smallStudy(t, 24), 2, map[string]string{falseReady: "started a change early"})
}

func studyOfTheDefaults(t *testing.T) Study {
	study := smallStudy(t, 32)
	study.Parameters, study.Clients = genesis.DefaultParameters(), true
	return study
}

func TestEveryAttackOnTheDefaultsKeepsThePromisedWaitOfTheProductionClient(t *testing.T) {
	tryEveryAttack(t, studyOfTheDefaults(t), 1, nil)
}

func TestARelayReadsOnlyAStrangersQuotaFromALeafThatItHasSentNothing(t *testing.T) {
	if openbug.Fails(t, 522, "messages too many") {
		return
	}
	study := studyOfTheDefaults(t)
	study.Strategy, study.prepare = "crowd-tallies", holdToBudget
	_, err := study.Attack(0)
	must.Succeed(t, err)
}

// Where a few validators hold most of the stake, an adversary can seldom afford two proposers in a
// row. Here it can afford many, so desks would wait too long if relays let censors be.
func TestEveryAttackOnEqualStakesKeepsThePromisedWait(t *testing.T) {
	study := smallStudy(t, 40)
	study.Stakes = slices.Repeat([]uint64{1000}, len(study.Stakes))
	tryEveryAttack(t, study, 1, map[string]string{
		"drop-votes": "dropped votes", "false-roll": "called a false roll", "slow-collectors": "held a certificate back",
		"never-propose": "withheld a proposal", "late-and-thin": "left transfers out", "stuff-blocks": "stuffed a block",
		"rare-batch": "certified a block of its own", "ambush": "showed a secret block", "spoil-seal": "closed a rival",
		"strand-leaves": "stranded leaves", "forged-quorums": "swamped", "forged-certificates": "swamped", "forged-votes": "forged a vote",
		"hide-lists": "hid a block's lists", "dribble-batches": "dribbled a batch", "rotate-checkers": "certified a block of its own",
		"slow-every-step": "held a certificate back", "crowd-tallies": "crowded the tallies", "silence-collectors": "silenced the collectors",
		"request-everywhere": "requested everywhere", "private-batches": "dribbled a batch", "drain-relays": "asked for a block's worth",
		"frame-proposers": "offered what it won't send", "frame-and-spoil": "showed a rival", "censor-and-drop": "left transfers out",
		"hide-and-strand": "stranded leaves", "strand-then-spoil": "hid a rival's batches",
		"distract-relays": "distracted relays", "distract-and-mute": "distracted relays",
		"skip-first-wave": "attested early", "veto-blocks": "jumped the queue",
		"starve-fetches": "wasted requests", "starve-closing": "named rare batches", "bury-transfers": "front-ran a batch",
		"late-then-spoil": "completed a block late",
		"last-moment":     "completed a block late", "split-tickets": "split a ticket", "capture-uplinks": "told leaves first",
		"split-vote": "showed a secret block", "emergency-loop": "closed a rival", "late-seal": "sealed late",
		"favour-ratify-late": "held a certificate back", "keep-asking": "repeated a question", "pester-relays": "repeated a question",
		"shadow-chain": "went on in the shadow", "equivocate": "proposed two blocks", "lie-and-flood": "flooded", "forge": "forged a transfer",
		"starve-leaves": "starved a leaf", "starve-and-spoil": "starved a leaf", "capture-leads": "woke leaves", "desert-at-the-seal": "dropped votes",
	})
}

// tryEveryAttack also requires a trick of some strategies, since an attack that a change of the messages has disarmed keeps nobody waiting either.
func tryEveryAttack(t *testing.T, study Study, seeds int, tricks map[string]string) {
	for _, strategy := range Strategies() {
		t.Run(strategy, func(t *testing.T) {
			t.Parallel()
			study, seeds := study, seeds
			study.Strategy, study.prepare = strategy, holdToBudget
			if strings.HasSuffix(t.Name(), "ProductionClient/crowd-tallies") { // Bug 522.
				study.prepare = func(w *world) { newBudget(w).awaitsNews = true }
			}
			if strings.HasSuffix(t.Name(), "ProductionClient/flicker") {
				t.Run("version 2", func(t *testing.T) {
					study := study
					study.Version = genesis.OldestVersion
					results, err := Each(0, seeds, study.Attack)
					must.Succeed(t, err)
					if summary := Summarize(results); summary.Worst >= promisedWait || len(results[0].Bans) > 0 {
						t.Fatalf("%+v", summary)
					}
				})
			}
			if strategy == falseReady && tricks[strategy] != "" {
				seeds = 12 // Its trick needs an attacker to propose at the right moment, which about one seed in three gives.
			}
			if strategy == "late-seal" && tricks[strategy] != "" {
				seeds = 4 // Its trick needs a seal that only the attackers can complete, which three seeds in five give.
			}
			results, err := Each(0, seeds, study.Attack)
			if err != nil {
				t.Fatal(err)
			}
			if summary := Summarize(results); summary.Worst >= promisedWait {
				t.Fatalf("%+v", summary)
			}
			if trick := tricks[strategy]; trick != "" && !slices.ContainsFunc(results, func(m Measurement) bool { return m.Tricks[trick] > 0 }) {
				t.Errorf("no attacker %s", trick)
			}
			if strategy == "equivocate" && len(results[0].Bans) == 0 {
				t.Error("no equivocator was shed")
			}
			// The last two stay beyond their quotas, which earns a ban after half a minute.
			const overQuota = "it keeps sending more than its quota"
			earned := map[string]string{"equivocate": overlay.SignedTwice, "pester-relays": overQuota, "crowd-tallies": overQuota}[strategy]
			unearned := slices.DeleteFunc(results[0].Bans, func(reason string) bool { return reason == earned })
			if forges := strings.Contains(strategy, "forge") || strategy == "lie-and-flood"; !forges && len(unearned) > 0 {
				t.Errorf("attackers were banned %d times, first as %q, so they have sent what no longer passes for honest", len(unearned), unearned[0])
			}
		})
	}
}

func TestAThirdLessOneUnitKeepsConfirming(t *testing.T) {
	if _, err := smallStudy(t, 24).Brink(0); err != nil {
		t.Fatal(err)
	}
}

func TestExactlyAThirdStallsInFlatMemoryAndResumes(t *testing.T) {
	study := smallStudy(t, 16)
	for seed, length := range []time.Duration{2 * time.Minute, 10 * time.Second, 10 * time.Second, 10 * time.Second} {
		stall, err := study.Stall(uint64(seed), length)
		if err != nil || stall.ResumedIn >= promisedWait || stall.ResumedIn-stall.QuorumIn >= 5*time.Second {
			t.Errorf("seed %d: %+v, %v", seed, stall, err)
		}
	}
}

func TestThoseWhoRejoinAmongRivalBlocksEndOnOneChain(t *testing.T) {
	study := smallStudy(t, 100)
	study.Stakes = slices.Repeat([]uint64{1000}, len(study.Stakes))
	results, err := Each(0, 3, study.Rejoin)
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range results {
		if result.Ratified < 2 || result.MetRatified[2]+result.MetRatified[3] == 0 || result.AgreedIn >= promisedWait {
			t.Error(result)
		}
	}
}

func TestASweepIsReportedAndPlotted(t *testing.T) {
	var table bytes.Buffer
	variants, err := smallStudy(t, 4).Sweep(&table, 0, 1)
	if err != nil || strings.Count(table.String(), "\n") != 1+len(variants) {
		t.Fatalf("%v\n%s", err, &table)
	}
	var image struct {
		Rows []struct{} `xml:"g"`
	}
	if err := xml.Unmarshal(Plot("Dusk's <values>", variants), &image); err != nil || len(image.Rows) != 1+len(variants) {
		t.Fatalf("%d rows, %v", len(image.Rows), err)
	}
}

func TestAnOutageDuringAHandoverKeepsThePromisedWait(t *testing.T) {
	results, err := Each(0, handoverSteps, smallStudy(t, 32).Handover)
	if err != nil {
		t.Fatal(err)
	}
	if summary := Summarize(results); summary.Worst >= promisedWait {
		t.Fatalf("%+v", summary)
	}
}

// Stuck leaves go from relay to relay, which takes minutes where there are many.
func TestMemoryStaysFlatWhileLeavesRove(t *testing.T) {
	study := smallStudy(t, 400)
	study.Parameters.MinimumRelays = 60
	if _, err := study.Stall(0, time.Minute); err != nil {
		t.Fatal(err)
	}
}

// In this run, a relay without stake hears of the new table's first closing block before it hears of that block's parent.
func TestARetiredRelayLeavesThoughItSkipsAHeight(t *testing.T) {
	study := smallStudy(t, 32)
	study.Parameters.EmergencyWait = 2100 // It is part of the chain's id, which decides the schedule.
	result, err := study.Handover(2)
	if err != nil || result.Waits.Quantile(1) >= promisedWait {
		t.Fatalf("%v, %v", result, err)
	}
}

// These seeds once cut off each relay just as the desk turned to it.
func TestTheClientKeepsThePromisedWaitThoughItsRelaysAreCutOffInTurn(t *testing.T) {
	t.Parallel()
	study := Study{Stakes: must.Get(stake.Generate("equal", 40, 0)), Parameters: withRelays(8), Share: 0.3, Strategy: "flicker", Clients: true}
	for _, seed := range []uint64{56, 208, 265} {
		if worst := must.Get(study.Attack(seed)).Waits.Quantile(1); worst >= promisedWait {
			t.Errorf("with seed %d a transfer waited %v", seed, worst)
		}
	}
}

// farApart is a study of 40 equal stakes in which every trip takes nearly the 80 ms that the protocol's sum allows.
func farApart(t *testing.T, strategy string) Study {
	study := smallStudy(t, 40)
	study.Stakes, study.Strategy = slices.Repeat([]uint64{1000}, len(study.Stakes)), strategy
	study.prepare = func(w *world) {
		w.delays.extra = 74 * time.Millisecond
		for _, m := range w.machines {
			m.region = 0
		}
	}
	return study
}

func TestAnAttestationThatIsShownEarlyEarnsNoVeto(t *testing.T) {
	result := must.Get(farApart(t, "veto-blocks").Attack(33))
	if result.Tricks["attested early"] == 0 || result.Tricks["vetoed a block"] > 0 {
		t.Errorf("the tricks are %v", result.Tricks)
	}
}
