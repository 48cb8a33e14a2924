package founding

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"io"
	"strings"
	"sync"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
)

// progressEvery is how many lines are read between two reports of progress: a second or two.
const progressEvery = 1_000_000

// readOpening reads the files of accounts and of holdings. Either path may be empty.
func readOpening(accounts, holdings string, progress io.Writer) (o Opening, err error) {
	var accountsErr error
	var reading sync.WaitGroup
	if accounts != "" {
		reading.Go(func() { o.Accounts, accountsErr = readAccounts(accounts, io.Discard) })
	}
	if holdings != "" {
		o.Holdings, err = readHoldings(holdings, progress)
	}
	reading.Wait()
	return o, cmp.Or(accountsErr, err)
}

func readAccounts(path string, progress io.Writer) ([]ledger.Account, error) {
	columns := []string{"member", "account", "unsolicited?", csvfile.NoOthers}
	return readDistinct(path, columns, "account", progress, func(a ledger.Account) instruction.Account { return a.Account }, func(row *csvfile.Row) ledger.Account {
		return ledger.Account{Account: readAccount(row), Unsolicited: row.Bool("unsolicited")}
	})
}

func readUnits(path string) ([]ledger.Unit, error) {
	columns := []string{"isin", "currency", "face_decimals", csvfile.NoOthers}
	return readDistinct(path, columns, "isin", io.Discard, func(u ledger.Unit) string { return u.ISIN }, func(row *csvfile.Row) ledger.Unit {
		unit, decimals := ledger.Unit{ISIN: strings.ToUpper(row.Word("isin")), Currency: strings.ToUpper(row.Word("currency"))}, row.Uint("face_decimals")
		row.Refuse(cmp.Or(instruction.CheckISIN(unit.ISIN), instruction.CheckCurrency(unit.Currency)))
		if unit.FaceDecimals = uint8(decimals); decimals > instruction.MaxFaceDecimals {
			row.Fail("face_decimals", fmt.Sprint("must be from 0 to ", instruction.MaxFaceDecimals))
		}
		return unit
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

// readDistinct refuses a line, at some column, if an earlier one has the same name.
func readDistinct[Value any, Name comparable](path string, columns []string, column string, progress io.Writer, nameOf func(Value) Name, convert func(*csvfile.Row) Value) ([]Value, error) {
	count := 0
	values, err := csvfile.CollectFile(path, columns, func(row *csvfile.Row) Value {
		if count++; count%progressEvery == 0 {
			fmt.Fprintf(progress, "Read %d million lines of %s\n", count/progressEvery, path)
		}
		return convert(row)
	})
	first, second, repeated := findRepeat(values, nameOf)
	if !repeated {
		return values, err
	}
	index, firstLine := 0, 0
	_, err = csvfile.CollectFile(path, columns, func(row *csvfile.Row) (nothing struct{}) {
		if index == first {
			firstLine = row.Line
		} else if index == second {
			row.Fail(column, fmt.Sprintf("is repeated: line %d has it too, for the same member and account", firstLine))
		}
		index++
		return nothing
	})
	return nil, cmp.Or(err, fmt.Errorf("%s has a line that is repeated", path))
}

// findRepeat returns the index of the first value that has an earlier one's name, after that one's. A Go map of the names
// would take as long as all the rest of founding.
func findRepeat[Value any, Name comparable](values []Value, nameOf func(Value) Name) (first, second int, found bool) {
	seed, counts := maphash.MakeSeed(), hashtable.New(len(values)) // by a name's hash, or the next that is free: its index plus one
	var hashes [64]uint64
	for start := 0; start < len(values); start += len(hashes) {
		some := values[start:min(start+len(hashes), len(values))]
		for i := range some {
			hashes[i] = maphash.Comparable(seed, nameOf(some[i]))
			counts.Prefetch(hashes[i])
		}
		for i, hash := range hashes[:len(some)] {
			for ; counts.Get(hash) != 0; hash++ {
				if first = int(counts.Get(hash) - 1); nameOf(values[first]) == nameOf(some[i]) {
					return first, start + i, true
				}
			}
			counts.Set(hash, uint64(start+i+1))
		}
	}
	return 0, 0, false
}

func readAccount(row *csvfile.Row) instruction.Account {
	account := instruction.Account{Member: row.ID("member"), ID: row.Word("account")}
	if instruction.CheckAccountID(account.ID) != nil {
		row.Fail("account", "is not 1 to 35 printable ASCII characters")
	}
	return account
}
