// Package totals adds up a file's figures, for a person to compare with the system that the file came from.
package totals

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// mostBondsListed is how many bonds get a line each. More are given as one sum.
const mostBondsListed = 20

// Totals has the minor units of each currency and bond. A sum can outgrow 64 bits.
type Totals map[string]*big.Int

// Add does nothing if the asset is empty.
func (t Totals) Add(asset string, units uint64) {
	if asset == "" {
		return
	}
	if t[asset] == nil {
		t[asset] = new(big.Int)
	}
	t[asset].Add(t[asset], new(big.Int).SetUint64(units))
}

// InDecimals writes minor units of a currency, however many, and with their sign.
func InDecimals(asset string, units *big.Int) string {
	decimals := instruction.Decimals(asset)
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(decimals)), nil)
	return new(big.Rat).SetFrac(units, unit).FloatString(decimals)
}

// String has an indented line for each currency, and then for the bonds.
func (t Totals) String() string {
	var cash, bonds []string
	face := new(big.Int)
	for _, asset := range slices.Sorted(maps.Keys(t)) {
		if instruction.CheckCurrency(asset) == nil {
			cash = append(cash, fmt.Sprintf("  %s %s\n", asset, InDecimals(asset, t[asset])))
		} else {
			bonds = append(bonds, fmt.Sprintf("  %s %v\n", asset, t[asset]))
			face.Add(face, t[asset])
		}
	}
	if len(bonds) > mostBondsListed {
		bonds = []string{fmt.Sprintf("  %d bonds, with a face amount of %v in all\n", len(bonds), face)}
	}
	return strings.Join(append(cash, bonds...), "")
}

// MarshalJSON gives every asset's minor units as a string, like all other figures in JSON.
func (t Totals) MarshalJSON() ([]byte, error) {
	texts := make(map[string]string, len(t))
	for asset, units := range t {
		texts[asset] = units.String()
	}
	return json.Marshal(texts)
}
