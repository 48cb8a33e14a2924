package audit

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
)

func TestAQuotaExcusesARefusalOnlyWhileEnoughOthersMayBeOpen(t *testing.T) {
	row := func(kind workload.Kind, from, to workload.Account, sent, answered millis, outcome record.Outcome) *order {
		terms := workload.Terms{Kind: kind, From: from, To: to}
		return &order{Transfer: &workload.Transfer{Terms: terms}, first: sent, answer: &record.Answer{Answered: answered, Outcome: outcome}}
	}
	for refused, want := range map[*order]bool{
		row(workload.Matched, seller, buyer, 1000, 3000, record.Refused):     false,
		row(workload.Matched, seller, buyer, 11_000, 13_000, record.Refused): true,
		row(workload.DVP, seller, buyer, 11_000, 13_000, record.Refused):     false,
		row(workload.Matched, seller, buyer, 21_000, 23_000, record.Refused): false,
	} {
		r := &run{genesis: &genesis.File{Settlement: genesis.Settlement{MaxOpen: 2}}, record: &record.Record{Runs: make([]record.Run, 1)}}
		r.orders = []*order{row(workload.Matched, seller, buyer, 0, 20_000, record.Settled), row(workload.Matched, buyer, seller, 10_000, 30_000, record.Settled), refused}
		if got := r.quotas().mayHaveRefused(refused); got != want {
			t.Errorf("a %v at %d is excused: %v", refused.Kind, refused.first, got)
		}
	}
}
