package instruction

const (
	isinLength     = 12
	currencyLength = 3
)

// CheckISIN checks an ISIN's shape and check digit (ISO 6166).
func CheckISIN(isin string) error {
	if len(isin) != isinLength {
		return invalid("isin", "must have %d characters, not %d", isinLength, len(isin))
	}
	want, ok := ISINCheckDigit(isin[:isinLength-1])
	if !ok {
		return invalid("isin", "%q must be two capital letters, nine capital letters or digits, and a check digit", isin)
	}
	if isin[isinLength-1] != want {
		return invalid("isin", "%q has the wrong check digit", isin)
	}
	return nil
}

// ISINCheckDigit returns the character that completes the first eleven of an
// ISIN, or false if they have the wrong shape.
func ISINCheckDigit(body string) (byte, bool) {
	if len(body) != isinLength-1 || !isLetter(body[0]) || !isLetter(body[1]) {
		return 0, false
	}
	// The check digit comes from Luhn's sum, which doubles every second digit, starting from the right. A letter counts
	// as two digits: A is 10, and Z is 35.
	sum, doubled := 0, uint8(1)
	for i := len(body) - 1; i >= 0; i-- {
		step := &luhnSteps[body[i]]
		if !step.valid {
			return 0, false
		}
		sum += int(step.sum[doubled&1])
		doubled ^= step.flip
	}
	return '0' + byte((10-sum%10)%10), true
}

// luhnSteps holds, for each character, what it adds to Luhn's sum: sum[1] if its last digit is to be doubled, and
// sum[0] if not. flip is 1 for a single digit, after which the doubling alternates. Every ISIN of every instruction is
// checked, and with this table the loop needs no branch that depends on whether a character is a letter or a digit.
var luhnSteps = func() (steps [256]struct {
	sum   [2]uint8
	flip  uint8
	valid bool
}) {
	double := func(digit uint8) uint8 { return digit*2/10 + digit*2%10 }
	for value := range uint8(36) {
		step := &steps["0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"[value]]
		tens, units := value/10, value%10
		step.sum, step.valid = [2]uint8{units + double(tens), double(units) + tens}, true
		if tens == 0 {
			step.flip = 1
		}
	}
	return steps
}()

// CheckCurrency checks that a currency is three capital letters.
func CheckCurrency(currency string) error {
	if len(currency) != currencyLength || !isLetter(currency[0]) || !isLetter(currency[1]) || !isLetter(currency[2]) {
		return invalid("currency", "%.16q is not three capital letters", currency)
	}
	return nil
}

// CheckAsset accepts an ISIN or a currency.
func CheckAsset(asset string) error {
	if len(asset) == currencyLength {
		return CheckCurrency(asset)
	}
	return CheckISIN(asset)
}

func isLetter(c byte) bool { return 'A' <= c && c <= 'Z' }
