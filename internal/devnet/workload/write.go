package workload

import (
	"bytes"
	"encoding/json"
	"errors"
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
	columns := transferColumns
	if w.hasSchedules() {
		columns = append(slices.Clip(columns), "due_ms", "give_up_ms")
	}
	return errors.Join(
		csvfile.WriteFile(filepath.Join(dir, StakeFile), stakeColumns, w.writeValidators),
		csvfile.WriteFile(filepath.Join(dir, HoldingsFile), holdingColumns, w.writeHoldings),
		csvfile.WriteFile(filepath.Join(dir, TransfersFile), columns, w.writeTransfers),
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

func (w *Workload) hasSchedules() bool {
	return slices.ContainsFunc(w.Transfers, func(transfer Transfer) bool { return transfer.Scheduled() })
}

func optional(at Millis) string {
	if at == 0 {
		return ""
	}
	return strconv.FormatInt(int64(at), 10)
}

func (w *Workload) writeTransfers(out *csvfile.Writer) {
	scheduled := w.hasSchedules()
	for _, transfer := range w.Transfers {
		out.Int(int64(transfer.At)).Text(transfer.Ref).Text(string(transfer.Kind))
		out.Uint(transfer.From.Member).Uint(transfer.From.Number).Uint(transfer.To.Member).Uint(transfer.To.Number)
		out.Text(transfer.ISIN).Uint(transfer.Quantity).Text(transfer.Currency).Uint(transfer.Amount)
		if scheduled {
			out.Text(optional(transfer.Due)).Text(optional(transfer.GiveUp))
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
