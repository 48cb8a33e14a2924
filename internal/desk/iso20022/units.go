package iso20022

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// ErrNoSuchBond is a Register's answer for a bond that it lacks.
var ErrNoSuchBond = errors.New("not in the register")

// A Register says how many decimals of face amount the ledger's unit of a bond stands for. A nil one says 0.
type Register func(isin string) (decimals int, _ error)

// faceDecimals goes by the Settings only where the register has no decimals.
func (d *Desk) faceDecimals(register Register, isin string) (decimals int, err error) {
	if register != nil && instruction.CheckISIN(isin) == nil {
		decimals, err = register(isin)
	}
	return cmp.Or(decimals, d.FaceDecimals[isin]), err
}

// lastDecimals are those to go by for an instruction that the ledger has. One in no registered bond has moved nothing.
func (d *Desk) lastDecimals(isin string) (decimals int, isKnown bool) {
	decimals, err := d.faceDecimals(d.LastRegister, isin)
	return decimals, err == nil || errors.Is(err, ErrNoSuchBond)
}

// faceAmount writes a quantity of a bond as its face amount. If the bond's unit is not known just now, it writes the quantity
// under the name for the ledger's units, which is just as true.
func (d *Desk) faceAmount(isin string, quantity uint64) (name, text string) {
	if decimals, isKnown := d.lastDecimals(isin); isKnown {
		return "FaceAmt", instruction.FormatDecimal(quantity, decimals)
	}
	return "Unit", strconv.FormatUint(quantity, 10)
}

func (d *Desk) quantityAt(path, isin string, quantity uint64) *element {
	name, text := d.faceAmount(isin, quantity)
	return leaf(path+"/"+name, text)
}

func (d *Desk) quantityInWords(isin string, quantity uint64) string {
	name, text := d.faceAmount(isin, quantity)
	return text + pick(name == "Unit", " units", "")
}
