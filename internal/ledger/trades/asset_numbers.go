package trades

import "github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"

// assetNumbers gives assets' codes short numbers, from 1 on.
type assetNumbers struct {
	all hashtable.Table
	// last has the last currency and the last bond. A trade asks for each of its two several times.
	last [2]struct{ code, number uint64 }
}

func (a *assetNumbers) numberOf(code uint64) uint64 {
	const currencyBits = 16
	last := &a.last[min(code>>currencyBits, 1)]
	if last.code != code || last.number == 0 {
		last.code, last.number = code, a.find(code)
	}
	return last.number
}

func (a *assetNumbers) find(code uint64) uint64 {
	number := a.all.Get(code)
	if number == 0 {
		number = uint64(a.all.Len() + 1)
		a.all.Set(code, number)
	}
	return number
}
