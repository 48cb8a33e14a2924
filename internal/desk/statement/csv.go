package statement

import (
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
)

// WriteCSV writes the opening positions, the movements and the closing positions, and then what failed and what waits.
func (s *AccountStatement) WriteCSV(output io.Writer) error {
	lines := csv.NewWriter(output)
	write := func(fields ...string) { _ = lines.Write(fields) } // lines.Error reports any failure below.
	decimal := func(number uint64) string { return strconv.FormatUint(number, 10) }
	writePositions := func(entry string, height uint64, positions []client.Position) {
		for _, p := range positions {
			write(entry, decimal(height), p.Account, p.Asset, instruction.FormatAmount(p.Asset, p.Quantity), "", "", "", "", "", "")
		}
	}
	write("entry", "height", "account", "asset", "quantity", "kind", "ref", "counterparty", "time", "sender", "reason")
	writePositions("opening", s.FromHeight-1, s.Opening)
	for _, m := range s.Movements {
		write("movement", decimal(m.Height), m.Account, m.Asset, m.signedAmount(),
			m.Kind, harmless(m.Ref), decimal(m.Counterparty), m.Time.Format(time.RFC3339), "", "")
	}
	writePositions("closing", s.ToHeight, s.Closing)
	writeUnsettled := func(entry string, all []Unsettled) {
		for _, u := range all {
			write(entry, decimal(u.Height), u.Account, u.Asset, instruction.FormatAmount(u.Asset, u.Quantity),
				u.Kind, harmless(u.Ref), decimal(u.Counterparty), u.Time.Format(time.RFC3339), decimal(u.Sender), u.Reason)
		}
	}
	writeUnsettled("failed", s.Failed)
	writeUnsettled("waiting", s.Waiting)
	lines.Flush()
	return lines.Error()
}

func (m *Movement) signedAmount() string {
	if m.Quantity < 0 {
		return "-" + instruction.FormatAmount(m.Asset, uint64(-m.Quantity))
	}
	return instruction.FormatAmount(m.Asset, uint64(m.Quantity))
}

// harmless quotes a ref, which may be another member's text, if a spreadsheet
// would run it as a formula or a terminal would obey it.
func harmless(ref string) string {
	if quoted := strconv.Quote(ref); quoted[1:len(quoted)-1] != ref || slices.Contains([]byte("=+-@"), ref[0]) {
		return quoted
	}
	return ref
}
