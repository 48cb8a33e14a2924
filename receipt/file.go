package receipt

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
)

const (
	fileFormat = "tidewater receipt 2"
	timeLayout = "2006-01-02T15:04:05.000Z"
)

// A Field is one line of a receipt as a person reads it.
type Field struct{ Name, Value string }

// Fields says in words what the receipt proves. Numbers are text, since many
// JSON readers would round them.
func (r *Receipt) Fields() []Field {
	fields := fieldList(append(describeLeaf(&r.Instruction, r.Outcome, r.Progress), Field{"height", decimal(r.Height)}))
	if r.calendar != nil && !r.isFormat1 {
		fields = append(fields, Field{"business_date", r.BusinessDate().String()})
	}
	fields.add(r.stamp != 0, "stamp", formatTime(r.stamp))
	fields.add(!r.IsByHistory(), "iteration", decimal(uint64(r.Iteration)))
	fields.add(!r.IsByHistory(), "block_hash", r.BlockHash.String())
	return append(fields, Field{"block_time", formatTime(int64(r.Time))}, Field{"chain_id", r.ChainID.String()})
}

// Describe lists the terms that the instruction's kind uses.
func Describe(in *instruction.Instruction) []Field {
	fields := []Field{{"kind", in.Kind.String()}, {"sender", decimal(in.Sender())}, {"ref", in.Ref}}
	add := func(used bool, more ...Field) {
		if used {
			fields = append(fields, more...)
		}
	}
	add(in.Kind.HasFrom(), Field{"from_member", decimal(in.From.Member)}, Field{"from_account", in.From.ID})
	add(in.Kind.HasTo(), Field{"to_member", decimal(in.To.Member)}, Field{"to_account", in.To.ID})
	add(in.ISIN != "", Field{"isin", in.ISIN}, Field{"quantity", decimal(in.Quantity)})
	add(in.Currency != "", Field{"currency", in.Currency}, Field{"amount", decimal(in.Amount)})
	add(in.Target != "", Field{"target", in.Target})
	if in.TargetSender != nil {
		add(true, Field{"target_sender", decimal(*in.TargetSender)})
	}
	add(in.ClosingLeg, Field{"closing_leg", "true"})
	add(in.Kind.HasSubject(), Field{"subject", decimal(in.Subject)})
	add(len(in.OtherOperators) > 0, Field{"other_operators", strings.Trim(fmt.Sprint(in.OtherOperators), "[]")})
	add(in.Key != instruction.Key{}, Field{"key", hex.EncodeToString(in.Key[:])})
	add(in.BIC != "", Field{"bic", in.BIC})
	add(in.SubjectName != "", Field{"name", in.SubjectName})
	add(in.Version != 0 || in.Kind == instruction.RevokeUser, Field{"version", decimal(in.Version)})
	add(in.Kind == instruction.Retract, Field{"serial", decimal(in.Serial)})
	add(in.Role != 0, Field{"role", in.Role.String()})
	add(in.Asset != "", Field{"asset", in.Asset})
	add(true, DescribeBondTerms(in.BondTerms)...)
	add(in.Date != 0, Field{"date", in.Date.String()})
	add(in.Kind == instruction.SetCutOffs, Field{"dvp_cutoff", in.CutOffs.DvP.String()})
	add(in.Kind == instruction.SetCutOffs, Field{"fop_cutoff", in.CutOffs.FoP.String()})
	add(in.CutOffZone != "", Field{"cutoff_zone", in.CutOffZone})
	add(true, describeChange(in.Change)...)
	add(in.Amendment != "", Field{"amendment", hex.EncodeToString([]byte(in.Amendment))})
	add(in.Kind == instruction.Open, Field{"unsolicited", strconv.FormatBool(in.Unsolicited)})
	add(in.Record != 0, Field{"record", formatTime(in.Record)})
	add(in.Kind == instruction.Reserve, Field{"until", formatTime(in.Until)})
	if l := in.Lock; l != nil {
		add(true, Field{"agent", decimal(l.Agent)}, Field{"outside_currency", l.Currency}, Field{"outside_amount", decimal(l.Amount)},
			Field{"deliver_hash", l.Delivers.String()}, Field{"return_hash", l.Returns.String()})
	}
	if in.Secret != nil {
		add(true, Field{"secret", in.Secret.String()})
	}
	add(true, describeUserFields(in)...)
	return append(fields, describeSchedule(in.Schedule)...)
}

func formatTime(unixMilli int64) string { return time.UnixMilli(unixMilli).UTC().Format(timeLayout) }

func decimal(number uint64) string { return strconv.FormatUint(number, 10) }

func (r *Receipt) fileFields() []Field {
	finality, inclusion := r.Parts()
	return slices.Concat([]Field{{"format", label(fileFormat, r.isFormat1)}}, r.Fields(),
		[]Field{{"inclusion", hex.EncodeToString(inclusion)}, {"finality", hex.EncodeToString(finality)}})
}

// MarshalJSON returns the receipt's file: one flat object of strings.
// Verifier.Verify reads it back.
func (r *Receipt) MarshalJSON() ([]byte, error) {
	return marshalFields(cmp.Or(r.proven, r).fileFields())
}

func marshalFields(fields []Field) ([]byte, error) {
	size := 2
	for _, field := range fields {
		size += len(field.Name) + len(field.Value) + len(`,"":""`)
	}
	out, separator := make([]byte, 0, size), byte('{')
	for _, field := range fields {
		value, err := json.Marshal(field.Value)
		if err != nil {
			return nil, err
		}
		out = append(append(out, separator, '"'), field.Name...) // No name needs an escape.
		out, separator = append(append(out, '"', ':'), value...), ','
	}
	return append(out, '}'), nil
}

// verifyFile verifies a receipt in its JSON form. It checks the proof in the file, and then that the file's readable
// fields say exactly what the proof says. So a person who reads a file that passed is never misled.
func (v *Verifier) verifyFile(data []byte) (*Receipt, error) {
	claims, err := v.readFile(data, fileFormat)
	if err != nil {
		return nil, err
	}
	finality, err := hex.DecodeString(claims["finality"])
	if err != nil {
		return nil, fmt.Errorf("finality: %w", err)
	}
	inclusion, err := hex.DecodeString(claims["inclusion"])
	if err != nil {
		return nil, fmt.Errorf("inclusion: %w", err)
	}
	receipt, err := v.verifyParts(finality, inclusion)
	if err == nil {
		err = checkClaims(claims, receipt.fileFields())
	}
	if err != nil {
		return nil, err
	}
	return receipt, nil
}

func (v *Verifier) readFile(data []byte, format string) (map[string]string, error) {
	claims, err := readClaims(data)
	if err != nil {
		return nil, fmt.Errorf("not a receipt: %w", err)
	}
	if claims["format"] != v.label(format) {
		return nil, cmp.Or(v.checkFormat(claims["format"], format), fmt.Errorf("format: must be %q", v.label(format)))
	}
	if claims["chain_id"] != v.network.ID.String() {
		return nil, fmt.Errorf("chain_id: the receipt is from another chain than %v", v.network.ID)
	}
	return claims, nil
}

func checkClaims(claims map[string]string, fields []Field) error {
	for _, proven := range fields {
		if claimed := claims[proven.Name]; claimed != proven.Value {
			return fmt.Errorf("%s: the file says %.80q, but its proof says %.80q", proven.Name, claimed, proven.Value)
		}
		delete(claims, proven.Name)
	}
	if len(claims) > 0 {
		return fmt.Errorf("%.80q: the proof says nothing of this", slices.Sorted(maps.Keys(claims))[0])
	}
	return nil
}

// readClaims reads a flat JSON object of strings: what a file claims, before any of it is verified. It refuses a
// repeated name, which json.Unmarshal would accept, since that could show one value to a person and another to the
// verifier.
func readClaims(data []byte) (map[string]string, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if opening, _ := decoder.Token(); opening != json.Delim('{') || !json.Valid(data) {
		return nil, errors.New("neither a JSON object nor the compact form")
	}
	if err := strictjson.CheckText(data); err != nil {
		return nil, err
	}
	claims := map[string]string{}
	for decoder.More() {
		key, _ := decoder.Token() // Can't fail: the JSON is valid.
		value, _ := decoder.Token()
		name, _ := key.(string)
		text, isText := value.(string)
		if _, repeated := claims[name]; repeated || !isText {
			return nil, fmt.Errorf("%.80q must appear once, as a string", name)
		}
		claims[name] = text
	}
	return claims, nil
}
