// Package bulk submits a CSV file of instructions.
//
// It keeps no note of how far it got. The ledger answers a repeated instruction
// with its first receipt, so the way to resume is to send the whole file again.
package bulk

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

// maxFaults bounds the bad lines that are reported at once.
const maxFaults = 100

// A Line is an instruction, with the keys that will sign it when its turn comes.
type Line struct {
	Number      int
	Instruction instruction.Instruction
	signers     []instruction.Signer
}

// Read checks a whole file, and reports each bad line. There must be at least one
// signer. The first is the sender of every line that names no other.
func Read(source io.Reader, signers []instruction.Signer, calendar genesis.Calendar) ([]Line, error) {
	records := csv.NewReader(source)
	columns, err := readHeader(records)
	if err != nil {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	file := reading{columns: columns, signers: signers, calendar: calendar, refs: map[name]int{}}
	var faults []error
	for len(faults) < maxFaults {
		record, err := records.Read()
		if err == io.EOF {
			return file.lines, errors.Join(faults...)
		}
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			faults = append(faults, fmt.Errorf("line %d: %w", malformed.StartLine, malformed.Err))
			continue
		} else if err != nil {
			return nil, err
		}
		number, _ := records.FieldPos(0)
		if err := file.add(number, record); err != nil {
			faults = append(faults, fmt.Errorf("line %d: %w", number, err))
		}
	}
	return nil, errors.Join(append(faults, errors.New("the rest was not read"))...)
}

func readHeader(records *csv.Reader) ([]string, error) {
	const byteOrderMark = "\ufeff"
	columns, err := records.Read()
	if err != nil {
		return nil, fmt.Errorf("expected the names of the columns: %w", err)
	}
	names := append(slices.Clip(drafts.Names), drafts.SettlementDate, drafts.RecordDate)
	for i := range columns {
		columns[i] = strings.Trim(columns[i], " "+byteOrderMark)
		if !slices.Contains(names, columns[i]) || slices.Contains(columns[:i], columns[i]) {
			return nil, fmt.Errorf("the column %q is repeated, or is none of %s", columns[i], strings.Join(names, ","))
		}
	}
	return columns, nil
}

type name struct {
	sender uint64
	ref    string
}

type reading struct {
	columns  []string
	signers  []instruction.Signer
	calendar genesis.Calendar
	lines    []Line
	refs     map[name]int // the line on which each ref was used
}

func (r *reading) add(number int, record []string) error {
	fields := map[string]string{}
	for i, column := range r.columns {
		fields[column] = strings.TrimSpace(record[i])
	}
	if err := cmp.Or(toMinorUnits(fields), drafts.ResolveDates(fields, r.calendar)); err != nil {
		return err
	}
	const anyExpiry = 1 // The real one is set on signing.
	in, err := drafts.Parse(fields, r.signers[0].Member, anyExpiry)
	if err != nil {
		return err
	}
	if in.Kind.ByOperators() || in.Kind == instruction.ReplaceKey || in.Kind >= instruction.Amend {
		return fmt.Errorf("kind: a %v has a command of its own", in.Kind)
	}
	if earlier, used := r.refs[name{in.Sender(), in.Ref}]; used {
		return fmt.Errorf("ref: %q is on line %d too", in.Ref, earlier)
	}
	r.refs[name{in.Sender(), in.Ref}] = number
	signers, err := r.signersOf(&in)
	r.lines = append(r.lines, Line{number, in, signers})
	return err
}

// toMinorUnits rewrites a line's amount, which is in its currency's decimals.
func toMinorUnits(fields map[string]string) error {
	if fields["amount"] == "" || fields["currency"] == "" {
		return nil
	}
	units, err := instruction.ParseAmount(fields["currency"], fields["amount"])
	fields["amount"] = strconv.FormatUint(units, 10)
	return err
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
