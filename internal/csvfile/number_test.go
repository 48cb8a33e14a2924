package csvfile

import (
	"strings"
	"testing"
)

func readNumber(separator, text string) (number string, err error) {
	err = Read(strings.NewReader("name"+separator+"amount\nOak"+separator+`"`+text+"\"\n"), []string{"amount"}, func(row *Row) { number = row.Number("amount", 3) })
	return number, err
}

func TestANumberInAnyCountrysNotationKeepsItsValue(t *testing.T) {
	for _, separator := range []string{",", ";", "\t"} {
		for _, thousands := range []string{"", ",", ".", " ", "\u00a0", "\u202f", "'", "’"} {
			for _, point := range []string{".", ","} {
				for _, number := range []string{"0#125", "1#250", "1_250", "1_250#5", "1_497#50", "1_250#125", "1_000#000", "250_000#1250", "1_250_125", "12_250_125#500"} {
					text := strings.NewReplacer("_", thousands, "#", point).Replace(number)
					got, err := readNumber(separator, text)
					if point == thousands || (text == "1,250" || text == "1.250") && (err != nil || separator == "," && got == "1.250") {
						continue
					}
					if err != nil || got != strings.NewReplacer("_", "", "#", ".").Replace(number) {
						t.Errorf("%q between %q is read as %s, %v", text, separator, got, err)
					}
				}
			}
		}
	}
}

func TestMixedSeparatorsOfThousandsMakeNoNumber(t *testing.T) {
	for _, text := range []string{"1,250 125", "1.250 125", "1 250,125.50", "1 250.125,50", "1'250 125", "1 250,125,000", "1,250.125,000"} {
		if got, err := readNumber(";", text); err == nil && isPlain(got) {
			t.Errorf("%q is read as %s", text, got)
		}
	}
}
