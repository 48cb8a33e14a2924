package instruction

import "testing"

func TestAmountsAreWrittenInTheirCurrencysDecimals(t *testing.T) {
	for _, test := range []struct {
		asset, text string
		units       uint64
	}{
		{"USD", "497.50", 49750}, {"USD", "0.07", 7}, {"EUR", "0.00", 0}, {"JPY", "497", 497}, {"KWD", "0.500", 500},
		{"XAU", "3", 3}, {"US0378331005", "1000", 1000}, {"USD", "9999999999999999.99", MaxQuantity},
	} {
		units, err := ParseAmount(test.asset, test.text)
		if text := FormatAmount(test.asset, test.units); text != test.text || units != test.units || err != nil {
			t.Errorf("%+v: wrote %s, and read %d, %v", test, text, units, err)
		}
	}
	for _, text := range []string{"497.5", "+0497.50"} {
		if units, err := ParseAmount("USD", text); units != 49750 {
			t.Errorf("%s: read %d, %v", text, units, err)
		}
	}
	for _, text := range []string{"", ".", "497.505", "250.000", "-1", "1,000", "1e3", "1 ", "10000000000000000", "99999999999999999999"} {
		if units, err := ParseAmount("USD", text); err == nil {
			t.Errorf("%q: read %d", text, units)
		}
	}
}

func FuzzParseAmount(f *testing.F) {
	f.Add("USD", "497.50")
	f.Fuzz(func(t *testing.T, asset, text string) {
		units, err := ParseAmount(asset, text)
		if again, _ := ParseAmount(asset, FormatAmount(asset, units)); err == nil && again != units {
			t.Fatalf("%d came back as %d", units, again)
		}
	})
}
