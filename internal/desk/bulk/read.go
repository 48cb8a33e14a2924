// Package bulk submits a CSV file of instructions.
//
// It keeps no note of how far it got. The ledger answers a repeated instruction
// with its first receipt, so the way to resume is to send the whole file again.
package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/csvfile"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

// maxFaults bounds the bad lines that are reported at once.
const maxFaults = 100

// A Line is an instruction, with the keys that will sign it when its turn comes.
type Line struct {
	Number      int
	Instruction instruction.Instruction
	Leeway      drafts.Leeway
	signers     []instruction.Signer
}

// Signers returns the keys that sign the line, its sender's first.
func (l *Line) Signers() []instruction.Signer { return l.signers }

// Void turns the line into its sender's void of its ref.
func (l *Line) Void() {
	in := &l.Instruction
	*l = Line{Number: l.Number, Instruction: instruction.Instruction{Kind: instruction.Void, By: in.Sender(), Ref: in.Ref, Expiry: in.Expiry}, signers: l.signers[:1]}
}

// unasked stands for the hashes that a line leaves out.
var unasked = instruction.Hashes{Delivers: instruction.Hash{1}, Returns: instruction.Hash{2}}

// LacksHashes reports whether the line has a lock whose agent must still be asked for its hashes.
func (l *Line) LacksHashes() bool {
	return l.Instruction.Lock != nil && l.Instruction.Lock.Hashes == unasked
}

// Read checks a whole file, and reports each bad line. There must be at least one
// signer. The first is the sender of every line that names no other.
func Read(source io.Reader, signers []instruction.Signer, calendar drafts.Calendars) ([]Line, error) {
	rows, err := csvfile.NewReader(source, format())
	if err != nil {
		return nil, err
	}
	file := reading{signers: signers, calendar: calendar, refs: map[name]int{}}
	var faults []error
	for len(faults) < maxFaults {
		row, err := rows.Next()
		if err == io.EOF {
			return file.lines, errors.Join(append(faults, checkLinks(file.lines))...)
		}
		if err == nil {
			if err = file.add(row.Line, fieldsOf(row)); errors.Is(err, drafts.ErrNoCalendar) {
				return nil, err
			}
			row.Refuse(err)
			err = row.Err()
		}
		if _, ofOneLine := errors.AsType[*csvfile.LineError](err); ofOneLine {
			faults = append(faults, err)
		} else if err != nil {
			return nil, err
		}
	}
	return nil, errors.Join(append(faults, errors.New("the rest was not read"))...)
}

// FromFields is Read for a program's lines, which count from 1. Their fields are spelt as in a receipt, so amounts are in
// minor units. It changes the maps.
func FromFields(all []map[string]string, signers []instruction.Signer, calendar drafts.Calendars) ([]Line, error) {
	file := reading{signers: signers, calendar: calendar, refs: map[name]int{}, lines: make([]Line, 0, len(all))}
	var faults []error
	for i := 0; i < len(all) && len(faults) < maxFaults; i++ {
		err := checkNames(all[i])
		if err == nil {
			err = file.addExact(i+1, all[i])
		}
		if errors.Is(err, drafts.ErrNoCalendar) {
			return nil, err
		} else if err != nil {
			faults = append(faults, &csvfile.LineError{Line: i + 1, Err: err})
		}
	}
	return file.lines, errors.Join(append(faults, checkLinks(file.lines))...)
}

func checkNames(fields map[string]string) error {
	for name := range fields {
		if !slices.Contains(columns, name) {
			return fmt.Errorf("%.60q is not a field of any instruction", name)
		}
	}
	return nil
}

var columns = append(slices.Clip(drafts.Names), drafts.SettlementDate, drafts.RecordDate, drafts.ClosingDate)

// quotedRefs is a column that only files have. On a line where it is true, ref and target are in quotation marks and may have
// escapes. That is the only way for a file to name a ref with a space at either end.
const quotedRefs = "quoted_refs"

func format() csvfile.Format {
	f := csvfile.Format{NoOthers: true, NoShortLines: true, NoOpenEnd: true}
	for _, column := range columns {
		f.Columns = append(f.Columns, column+"?")
	}
	f.Columns = append(f.Columns, quotedRefs+"?")
	return f
}

// amountOf reads an amount by its currency's decimals, so it blames a misspelt currency first.
func amountOf(row *csvfile.Row, column, currencyColumn string) string {
	currency := strings.ToUpper(row.Trimmed(currencyColumn))
	if currency != "" && instruction.CheckCurrency(currency) != nil {
		row.Fail(currencyColumn, "is not three letters, such as EUR")
	}
	return row.Number(column, instruction.Decimals(currency))
}

// fieldsOf returns a row's fields that are not empty, spelt as in a draft.
func fieldsOf(row *csvfile.Row) map[string]string {
	fields := map[string]string{}
	for column, text := range row.Filled {
		if slices.Contains(truthColumns, column) {
			isSet := row.Bool(column)
			if !isSet && !countsIfFalse(column, row.Trimmed("kind")) {
				continue // A spreadsheet may say FALSE on every line, whatever its kind.
			}
			text = strconv.FormatBool(isSet)
		}
		switch column {
		case "quantity":
			text = row.Number(column, 0)
		case "amount", "closing_amount":
			text = amountOf(row, column, "currency")
		case "outside_amount":
			text = amountOf(row, column, "outside_currency")
		case "trade_date", drafts.SettlementDate, drafts.RecordDate, drafts.ClosingDate, "maturity", "date", "give_up":
			text = row.Date(column)
		case "kind", "isin", "currency", "outside_currency":
			text = strings.ToUpper(text)
		case "from_account", "to_account": // take-over-list quotes a name that a spreadsheet would run.
			if strings.HasPrefix(text, `"`) && strings.EqualFold(row.Trimmed("kind"), instruction.TakeOver.String()) {
				var err error
				if text, err = strconv.Unquote(text); err != nil {
					row.Fail(column, "begins with a quotation mark, but is not a name as take-over-list quotes it")
				}
			}
		case "priority":
			text = strings.ToLower(text)
		}
		fields[column] = text
	}
	return fields
}

// IsEmptyIfFalse reports whether a column has truth values, and false in it says no more than an empty field does.
func IsEmptyIfFalse(column, kindsName string) bool {
	return slices.Contains(truthColumns, column) && !countsIfFalse(column, kindsName)
}

var truthColumns = []string{"wait", "hold", "partial", "unsolicited", "no_claims", "link_colleague", "closing_leg", "unpaid", quotedRefs}

// countsIfFalse reports whether false in a column says something else than an empty field does. Dates imply waiting, and a
// MODIFY leaves alone what it doesn't mention.
func countsIfFalse(column, kindsName string) bool {
	kind, err := instruction.ParseKind(strings.ToUpper(kindsName))
	return column == "wait" || column == "partial" && err == nil && kind == instruction.Modify
}

type name struct {
	sender uint64
	ref    string
}

type reading struct {
	signers  []instruction.Signer
	calendar drafts.Calendars
	lines    []Line
	refs     map[name]int // the line on which each ref was used
}

// rounded is what a spreadsheet makes of a ref of twelve digits or more. It would be a new ref, and pay the line again.
var rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

func (r *reading) add(number int, fields map[string]string) error {
	if ref := fields["ref"]; rounded.MatchString(ref) {
		return fmt.Errorf("ref: %q is a number that a spreadsheet has rounded; import the column as text", ref)
	}
	if err := unquoteRefs(fields); err != nil {
		return err
	}
	if err := drafts.ToMinorUnits(fields, fields["currency"]); err != nil {
		return err
	}
	return r.addExact(number, fields)
}

func unquoteRefs(fields map[string]string) error {
	if fields[quotedRefs] == "" {
		return nil
	}
	delete(fields, quotedRefs)
	for _, column := range []string{"ref", "target"} {
		ref, err := strconv.Unquote(cmp.Or(fields[column], `""`))
		if err != nil {
			return fmt.Errorf("%s: %q is not in quotation marks, though %s is true", column, fields[column], quotedRefs)
		}
		if fields[column] = ref; ref == "" {
			delete(fields, column)
		}
	}
	return nil
}

func (r *reading) addExact(number int, fields map[string]string) error {
	leeway := drafts.LeewayOf(fields, r.calendar)
	if err := drafts.ResolveDates(fields, r.calendar); err != nil {
		return err
	}
	if fields["wait"] == "false" { // It has kept the dates from implying true, and may be on a kind that lacks it.
		delete(fields, "wait")
	}
	if fields["agent"] != "" && fields["deliver_hash"]+fields["return_hash"] == "" {
		fields["deliver_hash"], fields["return_hash"] = unasked.Delivers.String(), unasked.Returns.String()
	}
	const anyExpiry = 1 // The real one is set on signing.
	in, err := drafts.Parse(fields, r.signers[0].Member, anyExpiry)
	if err != nil {
		return err
	}
	if !Takes(in.Kind) {
		return fmt.Errorf("kind: a %v has a command of its own", in.Kind)
	}
	if earlier, used := r.refs[name{in.Sender(), in.Ref}]; used {
		return fmt.Errorf("ref: %q is on line %d too", in.Ref, earlier)
	}
	r.refs[name{in.Sender(), in.Ref}] = number
	signers, err := r.signersOf(&in)
	r.lines = append(r.lines, Line{Number: number, Instruction: in, Leeway: leeway, signers: signers})
	return err
}

// Takes reports whether a file may have a kind.
func Takes(kind instruction.Kind) bool {
	isAboutCash := kind == instruction.ShareCash || kind == instruction.AskWithdrawal
	return isAboutCash || kind.IsForLock() || kind == instruction.TakeOver || !kind.ByOperators() && kind != instruction.ReplaceKey && kind < instruction.Amend
}

func (r *reading) signersOf(in *instruction.Instruction) (signers []instruction.Signer, _ error) {
	for _, member := range append([]uint64{in.Sender()}, in.Cosigners()...) {
		found := slices.IndexFunc(r.signers, func(s instruction.Signer) bool { return s.Member == member })
		if found < 0 {
			return nil, fmt.Errorf("member %d must sign this %v, and its key was not given", member, in.Kind)
		}
		signers = append(signers, r.signers[found])
	}
	return signers, nil
}
