package iso20022

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// These messages were written from market practice, without sight of this package. Don't adjust them to it.
func TestACustodiansMessagesKeepTheirVerdicts(t *testing.T) {
	const directory = "testdata/custodian/"
	verdicts := map[string]string{}
	for line := range strings.Lines(string(must.Get(os.ReadFile(directory + "verdicts.txt")))) {
		if name, verdict, _ := strings.Cut(strings.TrimSpace(line), " "); name != "#" {
			verdicts[name] = verdict
		}
	}
	paths := must.Get(filepath.Glob(directory + "*.xml"))
	if len(paths) != len(verdicts) {
		t.Errorf("there are %d messages and %d verdicts", len(paths), len(verdicts))
	}
	for _, path := range paths {
		if got, want := verdictOn(custodiansDesk(), must.Get(os.ReadFile(path))), verdicts[filepath.Base(path)]; got != want {
			t.Errorf("%s:\n got %s\nwant %s", path, got, want)
		}
	}
}

// custodiansDesk has the onboarding data that the messages' writer was given.
func custodiansDesk() *Desk {
	file := &genesis.File{BIC: network.BIC, Settlement: network.Settlement}
	for id := uint64(1); id <= 4; id++ {
		file.Members = append(file.Members, genesis.Member{ID: id, BIC: fmt.Sprintf("M%03dZZ22XXX", id)})
	}
	return &Desk{Network: file, Owner: Party{1, "M001ZZ22XXX"}, Find: Founders(file), Settings: Settings{
		TheirAccounts: map[string]string{"M002ZZ22XXX": "CUST-0002", "M003ZZ22XXX": "90210", "M004ZZ22XXX": "ACC4/BONDS"},
		CashAccounts:  map[string]string{"DCA-EUR-0001": "CUST-0001-OMNI", "DE89370400440532013000": "CUST-0001-OMNI"}}}
}

// verdictOn gives the codes of a message's faults, or else what it asks for.
func verdictOn(d *Desk, data []byte) string {
	m, in, faults := read(d, data)
	var words []string
	if faults == nil && m.Kind == SettlementInstruction {
		words = termsInWords(in)
	} else if faults == nil {
		for _, request := range must.Get(d.ReadRequests(m)) {
			words = append(words, request.Instruction.Kind.String(), request.Instruction.Target)
			faults = append(faults, request.Faults...)
		}
	}
	if faults != nil {
		words = nil
		for _, fault := range faults {
			words = append(words, fault.Code)
		}
	}
	return strings.Join(words, " ")
}

func termsInWords(in instruction.Instruction) []string {
	s := in.Schedule
	return strings.Fields(fmt.Sprintln(in.Kind, in.Ref, in.From, in.To, in.ISIN, in.Quantity,
		in.Currency, pick(in.Amount > 0, instruction.FormatAmount(in.Currency, in.Amount), ""),
		pick(s.Traded != 0, s.Traded.String(), ""), network.Calendar().DateAt(s.Due),
		pick(s.Hold, "hold", ""), pick(s.Partial, "partial", ""), pick(s.Priority != instruction.Normal, s.Priority.String(), ""), pick(s.After != "", "after "+s.After, "")))
}
