package scenario

import (
	"errors"
	"strconv"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// The scenarios in this file make more work for the validators that remain, or leave them less to do it with.

// StarvedOrders lists the ways of choosing which ledger nodes are starved.
var StarvedOrders = []string{"largest", "random"}

// starve is an outage during which a tenth of all ledger nodes, from among those that remain, have a tenth of a core.
// Nobody knows beforehand which will be the slowest, so by default it starves those that are missed most: the largest.
func (g *generator) starve() error {
	const cores = 0.1
	if g.Victims == "roles" {
		return errors.New("the victims must be known beforehand, so that the starved are not among them")
	}
	table, err := stake.NewTable(g.Recipe.Stakes)
	if err != nil {
		return err
	}
	if err := g.outage(); err != nil {
		return err
	}
	ledgerNodes := len(chain.RelaysOf(table, genesis.DefaultParameters(), genesis.NewestVersion))
	remaining := workload.Without(g.ranked(g.Starved), append(g.LargestFirst()[ledgerNodes:], away(g.Faults[0])...))
	starved := remaining[:min(len(remaining), (ledgerNodes+9)/10)]
	from, until := g.span()
	g.add(workload.Fault{At: from, Action: workload.Starve, Validators: starved, Cores: cores}, workload.Fault{At: until, Action: workload.Starve, Validators: starved})
	return nil
}

// away returns those whom a fault made by dropOut takes away.
func away(fault workload.Fault) []int {
	if fault.Action == workload.Partition {
		return fault.Sides[0]
	}
	return fault.Validators
}

// crashLoop restarts the victims again and again, after random times, so that they are killed sometimes while they
// start, and sometimes once they vote.
func (g *generator) crashLoop() error {
	const shortest, longest workload.Millis = 2_000, 6_000
	from, until := g.span()
	victims := g.victims(g.Victims, g.Recipe.Share)
	for at := from; at < until; at += shortest + workload.Millis(g.random.Int64N(int64(longest-shortest))) {
		g.add(workload.Fault{At: at, Action: workload.Restart, Validators: victims})
	}
	return nil
}

// A crowd is many trades that all end at one moment.
type crowd struct {
	at workload.Millis
	// lapses makes the trades short until that moment, when they lapse. Otherwise they fall due at that moment.
	lapses bool
}

const (
	crowdSize = 20_000
	// A crowd's trades are entered in the 10 s that end 5 s before its moment.
	crowdEntry, crowdNotice workload.Millis = 10_000, 15_000
)

// deadlines freezes the victims twice: as a crowd falls due, and as another lapses.
func (g *generator) deadlines() error {
	const frozen workload.Millis = 20_000
	g.crowds = []crowd{{at: 20_000}, {at: 60_000, lapses: true}}
	for _, crowd := range g.crowds {
		g.lastAtLeast((crowd.at + frozen).Duration())
		g.add(g.dropOut(g.victims(g.Victims, g.Recipe.Share), "pause", crowd.at, crowd.at+frozen)...)
	}
	return nil
}

func (m *market) crowd(c crowd) []workload.Transfer {
	rows := make([]workload.Transfer, crowdSize)
	for row := range rows {
		terms := m.plainTerms()
		if c.lapses {
			terms = m.shortTerms(row, c.at)
		} else {
			terms.Due = c.at
		}
		ref := "D" + strconv.FormatInt(int64(c.at), 10) + "-" + strconv.Itoa(row)
		rows[row] = workload.Transfer{At: c.at - crowdNotice + crowdEntry*workload.Millis(row)/crowdSize, Ref: ref, Terms: terms}
	}
	return rows
}

func (g *generator) overload() error {
	from, until := g.span()
	g.surges = []surge{{from: from, until: until}}
	return nil
}
