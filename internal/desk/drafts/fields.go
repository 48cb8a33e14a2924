// Package drafts reads instructions from named text fields, as people write them.
// The names are those of a receipt's fields. A Draft holds those fields in a file,
// which is passed round the members who must sign it.
package drafts

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Names lists the fields that an instruction's terms can have. A stamp is ignored: files that were written for format 1
// may have that column.
var Names = slices.Concat([]string{"ref", "stamp", "kind", "sender", "from_member", "from_account", "to_member", "to_account",
	"isin", "quantity", "currency", "amount", "target", "subject", "key", "bic", "version", "serial", "role", "asset", "amendment", "unsolicited", "record", "target_sender", "closing_leg",
	"other_operators", "maturity", "minimum", "multiple", "face_decimals", "date", "dvp_cutoff", "fop_cutoff", "cutoff_zone", "secret", unpaidName}, lockNames, scheduleNames, userNames)

// Parse returns a valid, unsigned instruction. An empty field is an absent one. A transfer's sender follows from its
// accounts. A kind that names its sender in By takes it from the field called sender, or from the sender argument if
// that field is absent.
func Parse(fields map[string]string, sender uint64, expiry int64) (instruction.Instruction, error) {
	kind, err := instruction.ParseKind(fields["kind"])
	if err != nil {
		return instruction.Instruction{}, err
	}
	r := reader{fields: fields}
	in := instruction.Instruction{
		Kind: kind, Ref: fields["ref"], Expiry: expiry, Target: fields["target"], TargetSender: r.targetSender(), ClosingLeg: r.flag("closing_leg"), Schedule: r.schedule(),
		From: instruction.Account{Member: r.number("from_member"), ID: fields["from_account"]},
		To:   instruction.Account{Member: r.number("to_member"), ID: fields["to_account"]},
		ISIN: fields["isin"], Quantity: r.number("quantity"), Currency: fields["currency"], Amount: r.number("amount"),
		Subject: r.number("subject"), Key: r.key(), BIC: fields["bic"], Unsolicited: r.flag("unsolicited"), Record: r.time("record"),
		OtherOperators: r.members("other_operators"), Lock: r.lock(), Secret: r.secret(),
		Governance: instruction.Governance{Version: r.number("version"), Serial: r.number("serial"), Role: r.role(kind), Asset: fields["asset"], Amendment: r.amendment()},
	}
	r.userFields(&in)
	r.ownFields(&in)
	if fields["sender"] != "" {
		sender = r.number("sender")
	}
	if kind.HasBy() {
		in.By = sender
	} else if fields["sender"] != "" && sender != in.Sender() {
		r.fail("sender", "this %v is sent by member %d", kind, in.Sender())
	}
	r.unpaid(&in)
	r.compare(&in)
	if r.err != nil {
		return in, r.err
	}
	return in, in.ValidateUnsigned()
}

// ParseKey reads a member's public key as `tidewater keygen member` prints it.
func ParseKey(text string) (key instruction.Key, ok bool) {
	err := wire.FromHex(key[:], []byte(text))
	return key, err == nil
}

// A reader converts fields, and keeps the first error that it meets.
type reader struct {
	fields map[string]string
	err    error
}

func (r *reader) fail(name, format string, arguments ...any) {
	if r.err == nil {
		r.err = &instruction.FieldError{Field: name, Problem: fmt.Sprintf(format, arguments...)}
	}
}

func (r *reader) number(name string) uint64 {
	number, err := strconv.ParseUint(r.fields[name], 10, 64)
	if err != nil && r.fields[name] != "" {
		r.fail(name, "%q is not a whole number that fits in 64 bits", r.fields[name])
	}
	return number
}

// members reads numbers that have spaces between them, and sorts them.
func (r *reader) members(name string) (members []uint64) {
	for text := range strings.FieldsSeq(r.fields[name]) {
		member, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			r.fail(name, "%q is not a member's number", text)
		}
		members = append(members, member)
	}
	slices.Sort(members)
	return members
}

func (r *reader) time(name string) (unixMilli int64) {
	if r.fields[name] == "" {
		return 0
	}
	parsed, err := time.Parse(time.RFC3339, r.fields[name])
	if err != nil {
		r.fail(name, "%q is not a time like 2027-01-04T09:30:00Z", r.fields[name])
	}
	return parsed.UnixMilli()
}

// flag reads true or false. An empty field is false.
func (r *reader) flag(name string) bool {
	if text := r.fields[name]; text != "" && text != "true" && text != "false" {
		r.fail(name, "%q is neither true nor false", text)
	}
	return r.fields[name] == "true"
}

func (r *reader) key() instruction.Key {
	key, ok := ParseKey(r.fields["key"])
	if !ok && r.fields["key"] != "" {
		r.fail("key", "must be 64 hexadecimal digits")
	}
	return key
}

func (r *reader) amendment() string {
	encoded, err := hex.DecodeString(r.fields["amendment"])
	if err != nil {
		r.fail("amendment", "must be hexadecimal")
	}
	return string(encoded)
}

func (r *reader) role(kind instruction.Kind) instruction.Role {
	if kind == instruction.AddUser { // Its role is among the rights.
		return 0
	}
	role, err := instruction.ParseRole(r.fields["role"])
	if r.fields["role"] != "" {
		r.err = cmp.Or(r.err, err)
	}
	return role
}

// compare checks that the fields given are exactly those that the instruction's kind uses. Zero is a valid member's
// number, so a missing field must not be read as member 0.
func (r *reader) compare(in *instruction.Instruction) {
	unused := maps.Clone(r.fields)
	delete(unused, "stamp")
	if in.Kind == instruction.Unlock || unused[unpaidName] == "false" {
		delete(unused, unpaidName)
	}
	for _, field := range receipt.Describe(in) {
		if r.fields[field.Name] == "" && field.Name != "sender" && field.Name != "unsolicited" {
			r.fail(field.Name, "missing")
		}
		delete(unused, field.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(unused)) {
		if unused[name] != "" && !(in.Kind.IsTrade() && slices.Contains(scheduleNames, name)) {
			r.fail(name, "has no place in this %v", in.Kind)
		}
	}
}
