package instruction

import (
	"cmp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Register enters Asset in the register, with its BondTerms if it is a bond. By is its issuer or cash agent.
// docs/specification/register.md has the rules.
const Register Kind = 45

// The endings that the register gives.
const (
	// UnknownBond and UnknownCurrency mean that an asset is not in the register.
	UnknownBond Outcome = iota + 37
	UnknownCurrency
	// Repaid means that the bond has been repaid, which closes its ISIN for good.
	Repaid
	// BelowMinimum and NotAMultiple mean that a quantity breaks its bond's terms.
	BelowMinimum
	NotAMultiple
	// AlreadyRegistered refuses a Register that would change the terms of a bond that somebody holds.
	AlreadyRegistered
)

// BondTerms are what the register knows of a bond.
type BondTerms struct {
	// Currency is that of its face amount. A trade may settle in another.
	Currency string
	// Maturity is zero for a perpetual bond. It stops nothing, since a bond in default goes on trading.
	Maturity Date
	// Minimum is the least that can be issued or traded at once. All such quantities are multiples of Multiple.
	Minimum, Multiple uint64
	// FaceDecimals is 2 for a bond whose quantities are hundredths of face amount. It needs protocol version 4.
	FaceDecimals uint8
}

// MaxFaceDecimals is as many as an ISO 20022 message can give.
const MaxFaceDecimals = 5

// IsCurrency tells a valid currency from a valid ISIN.
func IsCurrency(asset string) bool { return len(asset) == currencyLength }

func (in *Instruction) appendBondTerms(b []byte) []byte {
	if IsCurrency(in.Asset) {
		return b
	}
	terms := cmp.Or(in.BondTerms, new(BondTerms))
	b = wire.AppendUvarints(wire.AppendBytes(b, terms.Currency), uint64(terms.Maturity), terms.Minimum)
	if terms.FaceDecimals > 0 { // No multiple is 0, so that can announce them.
		b = wire.AppendUvarints(b, 0, uint64(terms.FaceDecimals))
	}
	return wire.AppendUvarints(b, terms.Multiple)
}

func (in *Instruction) readBondTerms(r *wire.Reader) {
	if IsCurrency(in.Asset) {
		return
	}
	in.BondTerms = &BondTerms{Currency: readText(r), Maturity: Date(r.Uvarint()), Minimum: r.Uvarint(), Multiple: r.Uvarint()}
	if in.BondTerms.Multiple == 0 {
		decimals := r.Uvarint()
		if decimals == 0 || decimals > MaxFaceDecimals {
			r.Fail("bad multiple or face decimals")
		}
		in.BondTerms.FaceDecimals, in.BondTerms.Multiple = uint8(decimals), r.Uvarint()
	}
}

func (in *Instruction) validateRegistration() error {
	terms := cmp.Or(in.BondTerms, new(BondTerms))
	switch err := CheckAsset(in.Asset); {
	case err != nil || IsCurrency(in.Asset) && in.BondTerms == nil:
		return err
	case IsCurrency(in.Asset):
		return invalid("asset", "a currency has no terms")
	case terms.Maturity < 0 || terms.Maturity > MaxDate:
		return invalid("maturity", "must be between the years 1970 and 9999")
	case terms.FaceDecimals > MaxFaceDecimals:
		return invalid("face_decimals", "must be from 0 to %d", MaxFaceDecimals)
	case terms.Multiple != 0 && terms.Minimum%terms.Multiple != 0:
		return invalid("minimum", "%d is not a multiple of %d", terms.Minimum, terms.Multiple)
	}
	return cmp.Or(CheckCurrency(terms.Currency), checkQuantity("minimum", terms.Minimum), checkQuantity("multiple", terms.Multiple))
}

// MaxNameSize bounds a member's name, in bytes.
const MaxNameSize = 140

func checkName(name string) error {
	if len(name) > MaxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return invalid("name", "must be UTF-8 of at most %d bytes, without control characters", MaxNameSize)
	}
	return nil
}
