package instruction

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// unusualDecimals lists ISO 4217's currencies whose minor unit is not a hundredth. Currencies that have no minor unit,
// such as gold, are counted in whole units. The ledger bounds market claims by it, so a change needs a new protocol version.
var unusualDecimals = map[int][]string{
	0: strings.Fields("BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF XAG XAU XBA XBB XBC XBD XDR XPD XPT XSU XTS XUA XXX"),
	3: strings.Fields("BHD IQD JOD KWD LYD OMR TND"),
	4: strings.Fields("CLF UYW"),
}

// UnusualDecimals returns the currencies that don't have 2 decimal places, by how many they have. Don't modify it.
func UnusualDecimals() map[int][]string { return unusualDecimals }

// Decimals says how many decimal places an asset's minor unit stands for: 2 for USD, 0 for JPY. A bond has 0 decimal
// places, since it is counted in whole units of face amount.
func Decimals(asset string) int {
	if len(asset) != currencyLength {
		return 0
	}
	if decimals, unusual := decimalsOfUnusual()[asset]; unusual {
		return decimals
	}
	return 2
}

var decimalsOfUnusual = sync.OnceValue(func() map[string]int {
	byCurrency := map[string]int{}
	for decimals, currencies := range unusualDecimals {
		for _, currency := range currencies {
			byCurrency[currency] = decimals
		}
	}
	return byCurrency
})

// FormatAmount writes minor units of a currency or a bond as people do: 49750 of USD is 497.50.
func FormatAmount(asset string, units uint64) string { return FormatDecimal(units, Decimals(asset)) }

// FormatDecimal writes units with a decimal point before its last decimals digits: 5 with 2 decimals is 0.05.
func FormatDecimal(units uint64, decimals int) string {
	digits := strconv.FormatUint(units, 10)
	if decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, decimals+1-len(digits))) + digits
	return digits[:len(digits)-decimals] + "." + digits[len(digits)-decimals:]
}

var decimalPattern = regexp.MustCompile(`^\+?([0-9]*)(?:\.([0-9]*))?$`)

// ParseAmount is the inverse of FormatAmount. It never rounds. It refuses more decimals than the asset has, even zeros,
// since 250.000 is a quarter of a million in much of Europe.
func ParseAmount(asset, text string) (uint64, error) {
	units, valid := ParseDecimal(text, Decimals(asset))
	if _, decimals, _ := strings.Cut(text, "."); !valid || len(decimals) > Decimals(asset) {
		return 0, invalid("amount", "%.40q is not a number from 0 to %s, or has more decimals than the %d of %s",
			text, FormatAmount(asset, MaxQuantity), Decimals(asset), asset)
	}
	return units, nil
}

// ParseDecimal is the inverse of FormatDecimal, up to MaxQuantity. It accepts any number of leading zeros, and of
// trailing zeros after the point.
func ParseDecimal(text string, decimals int) (units uint64, valid bool) {
	parts := decimalPattern.FindStringSubmatch(text)
	if parts == nil || parts[1]+parts[2] == "" {
		return 0, false
	}
	fraction := strings.TrimRight(parts[2], "0")
	if len(fraction) > decimals {
		return 0, false
	}
	units, err := strconv.ParseUint("0"+parts[1]+fraction+strings.Repeat("0", decimals-len(fraction)), 10, 64)
	return units, err == nil && units <= MaxQuantity
}
