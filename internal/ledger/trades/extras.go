package trades

import (
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// extras are what few trades have. Like its trade, a value that is in the register never changes.
type extras struct {
	// lot is the bond's as the trade entered. It is kept only for a trade that allows parts.
	lot state.Lot
}

var noExtras extras

// extra returns the trade's extras, to be read.
func (t *trade) extra() *extras {
	if t.extras == nil {
		return &noExtras
	}
	return t.extras
}

// ownExtras returns extras that may be changed, for a copy of a trade that is not in the register.
func (t *trade) ownExtras() *extras {
	t.extras = new(*t.extra())
	return t.extras
}

// keepTo has a trade's parts keep to a lot.
func (t *trade) keepTo(lot state.Lot) {
	if !t.partial || lot.Minimum == 1 {
		lot = state.Lot{}
	}
	if lot != t.extra().lot {
		t.ownExtras().lot = lot
	}
}

func encodeExtras(e codec.Encoder, x *extras) {
	if e.Numbers(codec.PackFlags(x != nil)); x != nil {
		e.Numbers(x.lot.Minimum, x.lot.Multiple)
	}
}

func decodeExtras(d *codec.Decoder) *extras {
	if d.Number() == 0 {
		return nil
	}
	return &extras{lot: state.DecodeLot(d)}
}
