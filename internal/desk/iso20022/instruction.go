package iso20022

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// memberScheme is the issuer of a proprietary id that is a member's number.
const memberScheme = "TDWR"

// transactionTypes are those that ask for nothing beyond one transfer. A repo,
// for one, implies a closing leg.
var transactionTypes = []string{"TRAD", "PORT", "OWNE", "OWNI", "PLAC"}

// idPattern, with maxID, is the schemas' RestrictedFINXMax16Text.
var idPattern = regexp.MustCompile(`^[0-9a-zA-Z\-?:().,'+ ]+(/[0-9a-zA-Z\-?:().,'+ ]+)*$`)

const maxID = 16

// Desk holds the settings, from outside the message, that are needed to read one.
type Desk struct {
	// Member is the account owner.
	Member uint64
	Now    time.Time
	// FaceDecimals says how many of a face amount's decimals the bond's minor
	// unit stands for. The ledger doesn't know; if negative, nor does the desk.
	FaceDecimals int
}

// A Message is a sese.023 instruction.
type Message struct {
	// Instruction is unsigned. It expires at the end of the settlement date, in UTC.
	Instruction instruction.Instruction

	// These are repeated in the confirmation as they were written.
	tradeDate, settlementDate, transactionType, amount string
	quantity                                           field
}

// Read returns the message's instruction, or every reason why it can't be
// honoured. Even then there is a Message to reject, if its TxId could be read.
func Read(data []byte, desk Desk) (*Message, error) {
	fields, err := flatten(data, "sese.023.002.11", "SctiesSttlmTxInstr")
	if err != nil {
		return nil, err
	}
	r := &reader{Desk: desk, fields: fields}
	m := &Message{Instruction: instruction.Instruction{Ref: r.take("TxId")}}
	in := &m.Instruction
	if !idPattern.MatchString(in.Ref) || len(in.Ref) > maxID {
		return nil, fmt.Errorf("TxId: must be 1 to %d characters of the SWIFT X set", maxID)
	}
	in.Kind, in.ISIN = r.kind(), r.take("FinInstrmId/ISIN")
	r.dates(m)
	r.quantity(m)
	r.parties(in)
	r.conditions(m)
	if in.Kind != instruction.FOP {
		r.payment(m)
	}
	for _, path := range slices.Sorted(maps.Keys(r.fields)) {
		r.fail(path, "the ledger can't honour this field")
	}
	if len(r.faults) == 0 {
		return m, in.ValidateUnsigned()
	}
	return m, errors.Join(r.faults...)
}

type reader struct {
	Desk
	fields map[string]string
	faults []error
}

// fail keeps only a field's first fault.
func (r *reader) fail(path, format string, arguments ...any) {
	if !slices.ContainsFunc(r.faults, func(err error) bool { return strings.HasPrefix(err.Error(), path+": ") }) {
		r.faults = append(r.faults, &instruction.FieldError{Field: path, Problem: fmt.Sprintf(format, arguments...)})
	}
}

func (r *reader) has(path string) bool {
	_, present := r.fields[path]
	return present
}

func (r *reader) take(path string) string {
	text := r.fields[path]
	delete(r.fields, path)
	if text == "" {
		r.fail(path, "missing")
	}
	return text
}

func (r *reader) oneOf(path string, allowed ...string) string {
	text := r.take(path)
	if !slices.Contains(allowed, text) {
		r.fail(path, "is %q, and must be %s", text, strings.Join(allowed, " or "))
	}
	return text
}

func (r *reader) number(path string) uint64 {
	number, err := strconv.ParseUint(r.take(path), 10, 64)
	if err != nil {
		r.fail(path, "must be a whole number that fits in 64 bits")
	}
	return number
}

func (r *reader) member(path string) uint64 {
	r.oneOf(path+"/Id/PrtryId/Issr", memberScheme)
	return r.number(path + "/Id/PrtryId/Id")
}

func (r *reader) date(path string) (string, time.Time) {
	text := r.take(path)
	day, err := time.Parse(time.DateOnly, text)
	if err != nil || day.Year() < 1970 {
		r.fail(path, "must be a date such as 2027-01-04")
	}
	return text, day
}

func (r *reader) scaled(path string, decimals int) (string, uint64) {
	text := r.take(path)
	units, whole := minorUnits(text, decimals)
	if !whole {
		r.fail(path, "must be a number of at most %d digits, with at most %d decimals", maxDigits, decimals)
	}
	return text, units
}

func (r *reader) kind() instruction.Kind {
	const payment = "SttlmTpAndAddtlParams/Pmt"
	receives := r.oneOf("SttlmTpAndAddtlParams/SctiesMvmntTp", "DELI", "RECE") == "RECE"
	free := r.oneOf(payment, "APMT", "FREE") == "FREE"
	switch {
	case receives:
		if free {
			r.fail(payment, "a free delivery settles on the deliverer's instruction alone, so there is none to receive it")
		}
		return instruction.Receive
	case free:
		return instruction.FOP
	}
	return instruction.Deliver
}

func (r *reader) dates(m *Message) {
	const trade, settlement = "TradDtls/TradDt/Dt/Dt", "TradDtls/SttlmDt/Dt/Dt"
	var day time.Time
	m.settlementDate, day = r.date(settlement)
	if day.After(r.Now) {
		r.fail(settlement, "the ledger settles at once, so send this on that day (UTC)")
	}
	m.Instruction.Expiry = day.AddDate(0, 0, 1).UnixMilli() - 1
	if r.has(trade) {
		m.tradeDate, _ = r.date(trade)
	}
}

func (r *reader) quantity(m *Message) {
	const choice = "QtyAndAcctDtls/SttlmQty/Qty/"
	name, decimals := "Unit", 0
	if r.has(choice + "FaceAmt") {
		name, decimals = "FaceAmt", max(r.FaceDecimals, 0)
		if r.FaceDecimals < 0 {
			r.fail(choice+name, "the ledger counts minor units, so give Unit, or say with --face-decimals what they are")
		}
	}
	m.quantity.path = name
	m.quantity.text, m.Instruction.Quantity = r.scaled(choice+name, decimals)
}

// parties reads both accounts. The owner's own side needn't be named again, but must agree if it is.
func (r *reader) parties(in *instruction.Instruction) {
	const owner = "QtyAndAcctDtls/AcctOwnr"
	own, ownSide, other, otherSide := &in.From, "DlvrgSttlmPties/Pty1", &in.To, "RcvgSttlmPties/Pty1"
	if in.Kind == instruction.Receive {
		own, ownSide, other, otherSide = other, otherSide, own, ownSide
	}
	*own = instruction.Account{Member: r.Member, ID: r.take("QtyAndAcctDtls/SfkpgAcct/Id")}
	*other = instruction.Account{Member: r.member(otherSide), ID: r.take(otherSide + "/SfkpgAcct/Id")}
	for _, party := range []string{owner, ownSide} {
		if r.has(party+"/Id/PrtryId/Id") && r.member(party) != r.Member {
			r.fail(party, "is not member %d, whose key signs", r.Member)
		}
	}
	if account := ownSide + "/SfkpgAcct/Id"; r.has(account) && r.take(account) != own.ID {
		r.fail(account, "differs from QtyAndAcctDtls/SfkpgAcct/Id")
	}
}

// conditions accepts only the settlement conditions that ask for what the ledger does anyway.
func (r *reader) conditions(m *Message) {
	m.transactionType = r.oneOf("SttlmParams/SctiesTxTp/Cd", transactionTypes...)
	if hold := "SttlmParams/HldInd/Ind"; r.has(hold) {
		r.oneOf(hold, "false", "0")
	}
	if partial := "SttlmParams/PrtlSttlmInd"; r.has(partial) {
		r.oneOf(partial, "NPAR")
	}
}

func (r *reader) payment(m *Message) {
	const currency = "SttlmAmt/Amt/@Ccy"
	in := &m.Instruction
	in.Currency = r.take(currency)
	decimals, known := currencyDecimals(in.Currency)
	if !known {
		r.fail(currency, "%q has no minor unit", in.Currency)
	}
	m.amount, in.Amount = r.scaled("SttlmAmt/Amt", decimals)
	r.oneOf("SttlmAmt/CdtDbtInd", m.cashDirection())
}

func (m *Message) cashDirection() string {
	if m.Instruction.Kind == instruction.Receive {
		return "DBIT"
	}
	return "CRDT"
}
