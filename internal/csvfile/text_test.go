package csvfile

import "testing"

func TestOfANameAndItsRespellingAtMostOnePasses(t *testing.T) {
	for _, pair := range [][2]string{
		{"0042", "42"}, {"001-002", "2-Jan"}, {"5.", "5"}, {"1E3", "1.00E+03"}, {"20270109000000001", "20270109000000000"}, {"(5)", "-5"},
		{"MAR-45", "Mar-45"}, {"march45", "Mar-45"}, {"OUT-45", "out-45"}, {"JANV.-45", "janv.-45"}, {"MRZ-45", "Mrz 45"},
		{"12345678901234567890e1", "123456789012346000000"}, {"000000000000000000001", "00000000000000000001e0"},
		{"true", "TRUE"}, {"wahr", "WAHR"}, {"Zoë-1", "Zo?-1"}, {"Zoë-1", "ZoÃ«-1"}, {"=A1", "0"}, {"-A", "#NAME?"}, {"'T-1", "T-1"},
	} {
		if CheckStaysText(pair[0]) == nil && CheckStaysText(pair[1]) == nil {
			t.Errorf("both of %q pass", pair)
		}
	}
}

func TestUsualRefsPass(t *testing.T) {
	for _, name := range []string{"T-1001", "t1", "INV/2027/0042", "OUT-45", "SET-1", "MARKET-1", "MAR-2027-00001", "E5", "~claim-0a1b", "a.b_c:d", "0194c3a07e5b7d2e8f10a1b2c3d4e5f6"} {
		if err := CheckStaysText(name); err != nil {
			t.Errorf("%s %v", name, err)
		}
	}
}
