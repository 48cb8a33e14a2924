package founding

import (
	"fmt"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
)

// readOpening reads the files of accounts and of holdings. Either path may be empty.
func readOpening(accounts, holdings string) (o Opening, err error) {
	if accounts != "" {
		o.Accounts, err = readAccounts(accounts)
	}
	if holdings != "" && err == nil {
		o.Holdings, err = readHoldings(holdings)
	}
	return o, err
}

func readAccounts(path string) ([]ledger.Account, error) {
	listed := firstLines[instruction.Account]{}
	return csvfile.CollectFile(path, []string{"member", "account", "unsolicited?", csvfile.NoOthers}, func(row *csvfile.Row) ledger.Account {
		account := readAccount(row)
		listed.note(row, "account", account)
		return ledger.Account{Account: account, Unsolicited: row.Bool("unsolicited")}
	})
}

// readHoldings refuses a second line for one account and asset. It could be a second lot, or the first one pasted twice.
func readHoldings(path string) ([]ledger.Holding, error) {
	listed := firstLines[ledger.Holding]{}
	return csvfile.CollectFile(path, []string{"member", "account", "asset", "quantity", csvfile.NoOthers}, func(row *csvfile.Row) ledger.Holding {
		holding := ledger.Holding{Account: readAccount(row), Asset: strings.ToUpper(row.Word("asset"))}
		row.Refuse(instruction.CheckAsset(holding.Asset))
		listed.note(row, "asset", holding)
		holding.Quantity = row.Uint("quantity")
		return holding
	})
}

// firstLines has the line on which each thing was listed.
type firstLines[Thing comparable] map[Thing]int

func (f firstLines[Thing]) note(row *csvfile.Row, column string, thing Thing) {
	if first, listed := f[thing]; listed {
		row.Fail(column, fmt.Sprintf("is repeated: line %d has it too, for the same member and account", first))
	}
	f[thing] = row.Line
}

func readAccount(row *csvfile.Row) instruction.Account {
	account := instruction.Account{Member: row.Uint("member"), ID: row.Word("account")}
	if instruction.CheckAccountID(account.ID) != nil {
		row.Fail("account", "is not 1 to 35 printable ASCII characters")
	}
	return account
}
