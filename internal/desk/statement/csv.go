package statement

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"io"
	"iter"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var columns = []string{"entry", "height", "account", "asset", "quantity", "kind", "ref", "counterparty", "time", "sender", "reason",
	"id", "date", "at_fault", "direction", "isin", "currency", "amount", "trade_date", "settlement_date",
	"common_ref", "client", "counterparty_account", "counterparty_client", "securities_account", "claim_for"}

// A Table writes the rows of a statement or an export as CSV. An export has one more column, for each movement's cursor.
type Table struct {
	lines *csv.Writer
	row   []string
	// when is the last movement's time and date, which the next nearly always shares.
	when struct {
		time               time.Time
		date               instruction.Date
		timeText, dateText string
	}
}

func newRows(output io.Writer) *Table {
	return &Table{lines: csv.NewWriter(output), row: make([]string, len(columns))}
}

// newTable writes the header of a statement.
func newTable(output io.Writer) *Table {
	t := newRows(output)
	t.write(columns, nil)
	return t
}

// NewExportTable writes the header of an export.
func NewExportTable(output io.Writer) *Table {
	t := newRows(output)
	t.row = append(t.row, "cursor")
	t.write(columns, nil)
	return t
}

// write writes a row that starts with some fields, and ends with terms unless they are nil.
func (t *Table) write(first []string, terms *Terms) {
	clear(t.row[:len(columns)])
	if rest := t.row[copy(t.row, first):]; terms != nil {
		amount := ""
		if terms.Currency != "" && terms.Rate == nil {
			amount = instruction.FormatAmount(terms.Currency, terms.Amount)
		}
		copy(rest, []string{terms.Direction, terms.ISIN, terms.Currency, amount, formatDate(terms.TradeDate), formatDate(terms.SettlementDate),
			Harmless(terms.CommonRef), Harmless(terms.Client), Harmless(terms.CounterpartyAccount), Harmless(terms.CounterpartyClient), Harmless(terms.SecuritiesAccount), Harmless(terms.ClaimFor)})
	}
	_ = t.lines.Write(t.row) // Flush reports any failure.
}

// Flush writes out the rows so far, and reports any failure.
func (t *Table) Flush() error {
	t.lines.Flush()
	return t.lines.Error()
}

// AddMovement adds a row whose entry is "movement" or "supply".
func (t *Table) AddMovement(entry string, m *Movement) {
	if w := &t.when; m.Time != w.time || m.Date != w.date {
		w.time, w.date, w.timeText, w.dateText = m.Time, m.Date, formatTime(m.Time), formatDate(m.Date)
	}
	if len(t.row) > len(columns) {
		t.row[len(columns)] = m.ID.Cursor()
	}
	t.write([]string{entry, decimal(m.Height), Harmless(m.Account), m.Asset, m.signedAmount(), m.Kind, Harmless(m.Ref), decimal(m.Counterparty),
		t.when.timeText, decimal(m.Sender), "", m.ID.String(), t.when.dateText, ""}, &m.Terms)
}

func (t *Table) addMovements(entry string, all []Movement) {
	for i := range all {
		t.AddMovement(entry, &all[i])
	}
}

// writeMovements has all cores make the rows, some thousands each at a time.
func writeMovements(output io.Writer, all []Movement) error {
	const atOnce = 4096
	texts := make([]bytes.Buffer, runtime.GOMAXPROCS(0))
	for len(all) > 0 {
		var making sync.WaitGroup
		for i := range texts {
			some := all[:min(len(all), atOnce)]
			all = all[len(some):]
			making.Go(func() {
				rows := newRows(&texts[i])
				rows.addMovements("movement", some)
				rows.lines.Flush()
			})
		}
		making.Wait()
		for i := range texts {
			if _, err := texts[i].WriteTo(output); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Table) addPositions(entry string, height uint64, all []receipt.Position) {
	for _, p := range all {
		t.write([]string{entry, decimal(height), Harmless(p.Account), p.Asset, instruction.FormatAmount(p.Asset, p.Quantity)}, nil)
	}
}

func (t *Table) addUnsettled(entry string, all iter.Seq[Unsettled]) {
	for u := range all {
		quantity := instruction.FormatAmount(u.Asset, u.Quantity)
		if u.Rate != nil {
			quantity = ""
		}
		t.write([]string{entry, decimal(u.Height), Harmless(u.Account), u.Asset, quantity, u.Kind, Harmless(u.Ref),
			decimal(u.Counterparty), formatTime(u.Time), decimal(u.Sender), u.Reason, "", "", u.AtFault}, &u.Terms)
	}
}

// WriteCSV writes the opening positions, the movements and the closing positions, and then the rest.
func (s *AccountStatement) WriteCSV(output io.Writer) error {
	t := newTable(output)
	t.addPositions("opening", s.FromHeight-1, s.Opening)
	if err := cmp.Or(t.Flush(), writeMovements(output, s.Movements)); err != nil {
		return err
	}
	t.addPositions("closing", s.ToHeight, s.Closing)
	t.addMovements("supply", s.Supply)
	t.addUnsettled("failed", slices.Values(s.Failed))
	t.addUnsettled("waiting", slices.Values(s.Waiting))
	t.addUnsettled("waiting", s.PackedWaiting)
	return t.Flush()
}

func (m *Movement) signedAmount() string {
	if m.Quantity < 0 {
		return "-" + instruction.FormatAmount(m.Asset, uint64(-m.Quantity))
	}
	return instruction.FormatAmount(m.Asset, uint64(m.Quantity))
}

func formatTime(moment time.Time) string {
	if moment.IsZero() {
		return ""
	}
	return moment.Format(time.RFC3339)
}

func formatDate(date instruction.Date) string {
	if date == 0 {
		return ""
	}
	return date.String()
}

// Harmless quotes a text, which another member may have written, if a spreadsheet
// would run it as a formula or a terminal would obey it.
func Harmless(text string) string {
	isOdd := func(r rune) bool { return r == '"' || r == '\\' || !strconv.IsPrint(r) }
	if strings.ContainsFunc(text, isOdd) || strings.IndexAny(text, "=+-@") == 0 {
		return strconv.Quote(text)
	}
	return text
}

// WriteCSV writes a row for each holder.
func (h *Holders) WriteCSV(output io.Writer) error {
	lines := csv.NewWriter(output)
	_ = lines.Write([]string{"member", "account", "quantity"}) // Error reports any failure.
	for _, held := range h.Holders {
		_ = lines.Write([]string{decimal(held.Member), Harmless(held.Account), instruction.FormatAmount(h.Asset, held.Quantity)})
	}
	lines.Flush()
	return lines.Error()
}
