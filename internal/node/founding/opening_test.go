package founding

import (
	"io"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// No relay could open such a ledger, and the founding would have to be done again.
func TestASupervisorOpensWithNoAccount(t *testing.T) {
	account := instruction.Account{Member: 9, ID: "1"}
	for _, opening := range []Opening{{Accounts: []ledger.Account{{Account: account}}}, {Holdings: []ledger.Holding{{Account: account, Asset: "EUR", Quantity: 1}}}} {
		file := &genesis.File{Members: []genesis.Member{{ID: 9}}, Roles: genesis.Roles{Supervisors: []uint64{9}}}
		if _, err := opening.Encode(io.Discard, file); err == nil || !strings.Contains(err.Error(), "9 is a supervisor") {
			t.Errorf("%+v gives %v", opening, err)
		}
	}
}
