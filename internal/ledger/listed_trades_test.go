package ledger

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestATradeThatIsModifiedAfterItsCutOffIsStillListedAsFailing(t *testing.T) {
	for version, want := range map[string]instruction.Outcome{"newest": instruction.FailingForSecurities, "version-4": instruction.AwaitingDate} {
		s := &script{T: t}
		s.run(t, &datadriven.TestData{Cmd: "ledger", CmdArgs: []datadriven.CmdArg{{Key: "dvp", Vals: []string{"16:00"}}, {Key: "fop", Vals: []string{"18:00"}}, {Key: version}}})
		for _, block := range [][2]string{{"Fri9:00", "sale DVP 0>2 bond=150 EUR=1 wait"}, {"Fri17:00", ""}, {"Fri17:30", "m MODIFY by=0 target=sale priority=top\nn MODIFY by=2 target=sale priority=top"}, {"Fri17:40", ""}, {"Fri17:50", ""}} {
			s.run(t, &datadriven.TestData{Cmd: "block", CmdArgs: []datadriven.CmdArg{{Key: "at", Vals: []string{block[0]}}}, Input: block[1]})
		}
		if _, open := s.play.OpenTrades(0); len(open) != 1 || open[0].Step != want {
			t.Errorf("%s lists %+v, and not %v", version, open, want)
		}
	}
}

func TestOneAccountsForecastReadsOnlyThatAccount(t *testing.T) {
	if openbug.Fails(t, 1475, "reads for an account that has no trade") {
		return
	}
	readsWith := func(trades int) (reads int) {
		s, lines := &script{T: t}, ""
		for i := range trades {
			lines += fmt.Sprintf("t%d DVP 0>2 bond=1 EUR=1 due=Mon9:00\n", i)
		}
		s.run(t, &datadriven.TestData{Cmd: "ledger"})
		for _, input := range []string{lines, "", ""} {
			s.run(t, &datadriven.TestData{Cmd: "block", CmdArgs: []datadriven.CmdArg{{Key: "at", Vals: []string{"Fri9:00"}}}, Input: input})
		}
		// Each read of the book first asks whether the caller has gone.
		must.Get(s.play.Forecast(Listing{Account: "OTHER", Limit: 100}, 5, func() error { reads++; return nil }))
		return reads
	}
	if few, many := readsWith(1), readsWith(readAtOnce+1); many > few {
		t.Errorf("it takes %d reads for an account that has no trade, and %d if the member has only one", many, few)
	}
}
