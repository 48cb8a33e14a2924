package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tidewater-clearing/tidewater/internal/csvfile"
)

// Write saves the workload in a directory, replacing any that is there.
func (w *Workload) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	columns, extra := slices.Clone(transferColumns), w.extraColumns()
	for _, column := range extra {
		columns = append(columns, column.name)
	}
	return errors.Join(
		csvfile.WriteFile(filepath.Join(dir, StakeFile), stakeColumns, w.writeValidators),
		csvfile.WriteFile(filepath.Join(dir, HoldingsFile), holdingColumns, w.writeHoldings),
		csvfile.WriteFile(filepath.Join(dir, TransfersFile), columns, func(out *csvfile.Writer) { w.writeTransfers(out, extra) }),
		w.writeFaults(filepath.Join(dir, FaultsFile)),
	)
}

func (w *Workload) writeValidators(out *csvfile.Writer) {
	for number, validator := range w.Validators {
		out.Int(int64(number)).Uint(validator.Stake).Text(validator.Region).End()
	}
}

func (w *Workload) writeHoldings(out *csvfile.Writer) {
	for _, holding := range w.Holdings {
		out.Uint(holding.Account.Member).Uint(holding.Account.Number).Text(holding.Asset).Uint(holding.Quantity).End()
	}
}

// An extraColumn is an optional column of transfers.csv.
type extraColumn struct {
	name  string
	field func(row int, t *Transfer) string
}

// extraGroups are the optional columns. A group is written only if some row has a value in it.
var extraGroups = [][]extraColumn{
	{{"due_ms", func(_ int, t *Transfer) string { return optional(t.Due) }}, {"give_up_ms", func(_ int, t *Transfer) string { return optional(t.GiveUp) }}},
	{{"priority", func(_ int, t *Transfer) string { return optionalName(t.Priority) }}},
	{{"closing_amount", func(_ int, t *Transfer) string { return optionalName(t.ClosingAmount) }}},
	{{"expected", func(_ int, t *Transfer) string { return optionalName(t.Expected) }}},
	{{"after_row", afterRow}},
}

func afterRow(row int, t *Transfer) string {
	if t.Behind == 0 {
		return ""
	}
	return strconv.Itoa(row - t.Behind)
}

func (w *Workload) extraColumns() (used []extraColumn) {
	for _, group := range extraGroups {
		for row := range w.Transfers {
			if slices.ContainsFunc(group, func(column extraColumn) bool { return column.field(row, &w.Transfers[row]) != "" }) {
				used = append(used, group...)
				break
			}
		}
	}
	return used
}

func optionalName[Code ~uint8 | ~uint64](code Code) string {
	if code == 0 {
		return ""
	}
	return fmt.Sprint(code)
}

func optional(at Millis) string {
	if at == 0 {
		return ""
	}
	return strconv.FormatInt(int64(at), 10)
}

func (w *Workload) writeTransfers(out *csvfile.Writer, extra []extraColumn) {
	for row := range w.Transfers {
		transfer := &w.Transfers[row]
		out.Int(int64(transfer.At)).Text(transfer.Ref).Text(string(transfer.Kind))
		out.Uint(transfer.From.Member).Uint(transfer.From.Number).Uint(transfer.To.Member).Uint(transfer.To.Number)
		out.Text(transfer.ISIN).Uint(transfer.Quantity).Text(transfer.Currency).Uint(transfer.Amount)
		for _, column := range extra {
			out.Text(column.field(row, transfer))
		}
		out.End()
	}
}

// writeFaults puts each fault on one line, however many validators it names.
func (w *Workload) writeFaults(path string) error {
	lines := make([][]byte, len(w.Faults))
	for index, fault := range w.Faults {
		line, err := json.Marshal(fault)
		if err != nil {
			return err
		}
		lines[index] = append([]byte("\n  "), line...)
	}
	text := append(append([]byte("["), bytes.Join(lines, []byte(","))...), "\n]\n"...)
	return os.WriteFile(path, text, 0o644)
}
