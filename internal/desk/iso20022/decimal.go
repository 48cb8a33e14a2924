package iso20022

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxDigits is what the schemas allow in a quantity or an amount, and
// maxFractionDigits how many of those may follow the point.
const maxDigits, maxFractionDigits = 14, 5

var decimalPattern = regexp.MustCompile(`^\+?([0-9]*)(?:\.([0-9]*))?$`)

// minorUnits returns text times ten to the decimals, if that is a whole number.
func minorUnits(text string, decimals int) (uint64, bool) {
	parts := decimalPattern.FindStringSubmatch(text)
	if parts == nil || parts[1]+parts[2] == "" {
		return 0, false
	}
	whole, fraction := strings.TrimLeft(parts[1], "0"), strings.TrimRight(parts[2], "0")
	if len(fraction) > min(decimals, maxFractionDigits) || len(whole+fraction) > maxDigits {
		return 0, false
	}
	units, err := strconv.ParseUint("0"+whole+fraction+strings.Repeat("0", decimals-len(fraction)), 10, 64)
	return units, err == nil
}

// unusualDecimals lists ISO 4217's currencies whose minor unit is not a hundredth.
var unusualDecimals = map[int]string{
	0: "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF",
	3: "BHD IQD JOD KWD LYD OMR TND",
	4: "CLF UYW",
}

// currencyDecimals fails for the codes, such as gold's, that have no minor unit.
func currencyDecimals(currency string) (int, bool) {
	for decimals, currencies := range unusualDecimals {
		if slices.Contains(strings.Fields(currencies), currency) {
			return decimals, true
		}
	}
	return 2, !strings.HasPrefix(currency, "X") || currency == "XCD" || currency == "XCG"
}
