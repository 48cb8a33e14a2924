package founding

import (
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// progressEvery is how many lines are read between two reports of progress: a second or two.
const progressEvery = 1_000_000

// readOpening reads the files of accounts and of holdings. Either path may be empty.
func readOpening(accounts, holdings string, progress io.Writer) (o Opening, err error) {
	if accounts != "" {
		o.Accounts, err = readAccounts(accounts, progress)
	}
	if holdings != "" && err == nil {
		o.Holdings, err = readHoldings(holdings, progress)
	}
	return o, err
}

func readAccounts(path string, progress io.Writer) ([]ledger.Account, error) {
	columns := []string{"member", "account", "unsolicited?", csvfile.NoOthers}
	return readDistinct(path, columns, "account", progress, func(a ledger.Account) instruction.Account { return a.Account }, func(row *csvfile.Row) ledger.Account {
		return ledger.Account{Account: readAccount(row), Unsolicited: row.Bool("unsolicited")}
	})
}

// readHoldings refuses a second line for one account and asset. It could be a second lot, or the first one pasted twice.
func readHoldings(path string, progress io.Writer) ([]ledger.Holding, error) {
	columns := []string{"member", "account", "asset", "quantity", csvfile.NoOthers}
	return readDistinct(path, columns, "asset", progress, func(h ledger.Holding) ledger.Holding { h.Quantity = 0; return h }, func(row *csvfile.Row) ledger.Holding {
		account, asset := readAccount(row), strings.ToUpper(row.Word("asset"))
		row.Refuse(instruction.CheckAsset(asset))
		return ledger.Holding{Account: account, Asset: asset, Quantity: row.Uint("quantity")}
	})
}

// readDistinct refuses a line, at some column, if an earlier one has the same name. A Go map of the names themselves would
// take more time and memory than all the rest of founding.
func readDistinct[Value any, Name comparable](path string, columns []string, column string, progress io.Writer, nameOf func(Value) Name, convert func(*csvfile.Row) Value) ([]Value, error) {
	var values []Value
	var lines []int32
	var counts hashtable.Table // by a name's hash, or the next that is free: how many values there were with it
	seed := maphash.MakeSeed()
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = csvfile.Read(file, columns, func(row *csvfile.Row) {
		value := convert(row)
		hash := maphash.Comparable(seed, nameOf(value))
		for ; counts.Get(hash) != 0; hash++ {
			if at := counts.Get(hash) - 1; nameOf(values[at]) == nameOf(value) {
				row.Fail(column, fmt.Sprintf("is repeated: line %d has it too, for the same member and account", lines[at]))
			}
		}
		if len(values) == cap(values) {
			values = slices.Grow(values, len(values))
		}
		values, lines = append(values, value), append(lines, int32(row.Line))
		if counts.Set(hash, uint64(len(values))); len(values)%progressEvery == 0 {
			fmt.Fprintf(progress, "Read %d million lines of %s\n", len(values)/progressEvery, path)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return values, nil
}

func readAccount(row *csvfile.Row) instruction.Account {
	account := instruction.Account{Member: row.Uint("member"), ID: row.Word("account")}
	if instruction.CheckAccountID(account.ID) != nil {
		row.Fail("account", "is not 1 to 35 printable ASCII characters")
	}
	return account
}
