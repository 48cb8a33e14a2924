package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
)

// The files of a workload's directory.
const (
	StakeFile     = "stake.csv"
	HoldingsFile  = "holdings.csv"
	TransfersFile = "transfers.csv"
	FaultsFile    = "faults.json"
)

var (
	stakeColumns    = []string{"validator", "stake", "region"}
	holdingColumns  = []string{"member", "account", "asset", "quantity"}
	transferColumns = []string{"at_ms", "ref", "kind", "from_member", "from_account", "to_member", "to_account", "isin", "quantity", "currency", "amount"}
)

// Read loads and checks the workload in a directory.
func Read(dir string) (*Workload, error) {
	workload, err := read(os.DirFS(dir))
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", dir, err)
	}
	return workload, nil
}

func read(dir fs.FS) (*Workload, error) {
	var w Workload
	var err error
	if w.Validators, err = readFile(dir, StakeFile, readValidators); err != nil {
		return nil, err
	}
	if w.Holdings, err = readFile(dir, HoldingsFile, readHoldings); err != nil {
		return nil, err
	}
	if w.Transfers, err = readFile(dir, TransfersFile, readTransfers); err != nil {
		return nil, err
	}
	schedule, err := fs.ReadFile(dir, FaultsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return &w, nil
	}
	if err == nil {
		w.Faults, err = parseFaults(schedule, len(w.Validators))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", FaultsFile, err)
	}
	return &w, nil
}

// ReadFaults reads further faults for the workload's validators, from a file in
// the format of faults.json.
func (w *Workload) ReadFaults(path string) ([]Fault, error) {
	schedule, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseFaults(schedule, len(w.Validators))
}

func readFile[Row any](dir fs.FS, name string, read func(io.Reader) ([]Row, error)) ([]Row, error) {
	file, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return rows, nil
}

func readValidators(source io.Reader) ([]Validator, error) {
	byNumber := map[uint64]Validator{}
	var total uint64
	err := csvfile.Read(source, stakeColumns, func(row *csvfile.Row) {
		number := row.Uint("validator")
		validator := Validator{Stake: row.Uint("stake"), Region: row.Word("region")}
		if _, listed := byNumber[number]; listed {
			row.Fail("validator", "is listed twice")
		}
		if validator.Stake > math.MaxInt64-total {
			row.Fail("stake", "takes the sum past 63 bits")
		}
		total += validator.Stake
		byNumber[number] = validator
	})
	if err != nil {
		return nil, err
	}
	if total == 0 {
		return nil, errors.New("stake: nobody has any")
	}
	validators := make([]Validator, len(byNumber))
	for number := range validators {
		var listed bool
		validators[number], listed = byNumber[uint64(number)]
		if !listed {
			return nil, fmt.Errorf("validator: %d is missing; validators count from 0", number)
		}
	}
	return validators, nil
}

// ReadHoldings reads opening positions from a file in the format of holdings.csv.
func ReadHoldings(path string) ([]Holding, error) {
	return csvfile.CollectFile(path, holdingColumns, readHolding)
}

// EachHolding visits the opening positions of the workload in a directory, and keeps none of them.
func EachHolding(dir string, visit func(Holding)) error {
	_, err := readFile(os.DirFS(dir), HoldingsFile, func(source io.Reader) ([]Holding, error) {
		return nil, csvfile.Read(source, holdingColumns, func(row *csvfile.Row) { visit(readHolding(row)) })
	})
	return err
}

func readHoldings(source io.Reader) ([]Holding, error) {
	return csvfile.Collect(source, holdingColumns, readHolding)
}

func readHolding(row *csvfile.Row) Holding {
	return Holding{
		Account:  Account{Member: row.ID("member"), Number: row.Uint("account")},
		Asset:    row.Word("asset"),
		Quantity: row.Uint("quantity"),
	}
}

func readTransfers(source io.Reader) ([]Transfer, error) {
	number := -1
	return csvfile.Collect(source, append(slices.Clip(transferColumns), "due_ms?", "give_up_ms?", "priority?", "closing_amount?", "expected?", "after_row?"), func(row *csvfile.Row) Transfer {
		number++
		transfer := Transfer{At: readMillis(row, "at_ms"), Ref: row.Text("ref"), Terms: Terms{
			Kind: Kind(row.Word("kind")),
			From: Account{Member: row.Uint("from_member"), Number: row.Uint("from_account")},
			To:   Account{Member: row.Uint("to_member"), Number: row.Uint("to_account")},
			Due:  readOptionalMillis(row, "due_ms"), GiveUp: readOptionalMillis(row, "give_up_ms"),
			Priority: readPriority(row), ClosingAmount: readUnits(row, "closing_amount"),
		}, Expected: readEnding(row), Behind: readBehind(row, number)}
		if !slices.Contains([]Kind{FOP, DVP, Pay, Matched}, transfer.Kind) {
			row.Fail("kind", "is not FOP, DVP, PAY or MATCHED")
		}
		if transfer.ClosingAmount != 0 && (transfer.Kind == FOP || transfer.Kind == Pay || transfer.Due <= transfer.At || transfer.GiveUp != 0) {
			row.Fail("closing_amount", "is only for a DVP or MATCHED row that has a later due_ms, and no give_up_ms")
		}
		if transfer.ClosingAmount != 0 && transfer.Behind != 0 {
			row.Fail("after_row", "is not for a repo, which must be sent before it is due to close")
		}
		if transfer.Kind != Pay {
			transfer.ISIN, transfer.Quantity = row.Word("isin"), readUnits(row, "quantity")
		}
		if transfer.Kind != FOP {
			transfer.Currency, transfer.Amount = row.Word("currency"), readUnits(row, "amount")
		}
		return transfer
	})
}

func readBehind(row *csvfile.Row, number int) int {
	if row.Trimmed("after_row") == "" {
		return 0
	}
	followed := row.Uint("after_row")
	if followed >= uint64(number) {
		row.Fail("after_row", "is not an earlier row; rows count from 0")
		return 0
	}
	return number - int(followed)
}

func readPriority(row *csvfile.Row) instruction.Priority {
	priority, err := instruction.ParsePriority(cmp.Or(row.Trimmed("priority"), instruction.Normal.String()))
	if err != nil {
		row.Fail("priority", "is not top, high or empty")
	}
	return priority
}

var outcomes = instruction.Outcomes()

func readEnding(row *csvfile.Row) instruction.Outcome {
	name := row.Trimmed("expected")
	if name == "" {
		return 0
	}
	for _, outcome := range outcomes {
		if outcome.Ended() && outcome.String() == name {
			return outcome
		}
	}
	row.Fail("expected", "is not an ending, such as settled or lapsed")
	return 0
}

func readOptionalMillis(row *csvfile.Row, column string) Millis {
	if row.Trimmed(column) == "" {
		return 0
	}
	return readMillis(row, column)
}

func readMillis(row *csvfile.Row, column string) Millis {
	value, err := strconv.ParseFloat(row.Trimmed(column), 64)
	if err != nil || !(value >= 0 && value <= maxMillis) {
		row.Fail(column, "is not a number of milliseconds")
	}
	return Millis(math.Round(value))
}

// readUnits reads a quantity or an amount. It accepts any integer, and leaves the ledger to judge it: one that is
// negative or too large becomes OutOfRange.
func readUnits(row *csvfile.Row, column string) uint64 {
	text := row.Trimmed(column)
	units, err := strconv.ParseUint(text, 10, 64)
	if err == nil || text == "" {
		return units
	}
	if _, err := strconv.ParseInt(text, 10, 64); errors.Is(err, strconv.ErrSyntax) {
		row.Fail(column, "is not an integer")
	}
	return OutOfRange
}
