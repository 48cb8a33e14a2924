package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// A Unit says what the quantities of an opening bond count. If that were left to a later REGISTER, gateways would take
// hundredths for whole face amounts until then.
type Unit struct {
	ISIN, Currency string
	FaceDecimals   uint8
}

func encodeUnits(e codec.Encoder, units []Unit, known *state.Assets) error {
	if len(units) > 0 {
		e.Number(len(units))
	}
	for _, unit := range slices.SortedFunc(slices.Values(units), func(a, b Unit) int { return cmp.Compare(a.ISIN, b.ISIN) }) {
		if err := cmp.Or(instruction.CheckISIN(unit.ISIN), instruction.CheckCurrency(unit.Currency)); err != nil {
			return err
		}
		bond := known.Index(state.AssetCode(unit.ISIN))
		if bond == state.UnknownAsset {
			return fmt.Errorf("the bond %s has a unit, and is in none of them", unit.ISIN)
		}
		e.Numbers(uint64(bond), state.AssetCode(unit.Currency), uint64(unit.FaceDecimals))
	}
	return nil
}

// decodeUnits leaves the terms unfixed, so that an issuer can still give the others once, as for any opening bond.
func decodeUnits(d *codec.Decoder, at *state.Version) {
	if d.Want(1); len(d.Window) == 0 {
		return
	}
	count := d.Count(len(at.Assets.Codes))
	if count == 0 {
		d.Fail("trailing bytes")
	}
	for range count {
		bond, currency, decimals := d.Number(), d.Number(), d.Number()
		if bond >= uint64(len(at.Assets.Codes)) || currency == 0 || currency != uint64(uint16(currency)) || decimals > instruction.MaxFaceDecimals {
			d.Fail("a bad unit of a bond")
			return
		}
		at.Terms.Put(uint32(bond), state.Terms{Lot: state.Lot{Minimum: 1, Multiple: 1}, Currency: uint16(currency), FaceDecimals: uint8(decimals)})
	}
}
