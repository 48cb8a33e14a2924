package csvfile

import "testing"

func isTakenFor(original, saved string) bool {
	if !IsValue(original) || !MayBeRespelt(saved) {
		return false
	}
	originals := Originals[int]{}
	originals.Add(0, original)
	return originals.Find(0, saved) == original && originals.Find(1, saved) == ""
}

func TestANameIsKnownInTheSpellingThatASpreadsheetGivesIt(t *testing.T) {
	for original, spellings := range map[string][]string{
		"0042":              {"42", "42.0", "42,00", "042"},
		"1042":              {"1,042", "1.042", "1 042", "1,042.00"},
		"1.000":             {"1", "1000"},
		"12E3":              {"12000", "1.20E+04"},
		"20270109000000071": {"20270109000000000", "20270109000000100", "2.0270109e+16"},
		"20270109.001":      {"20270109"},
		"3-1":               {"1-Mar", "03-Jan", "03. Jan", "03-janv", "03/01/27", "46447"},
		"2027-01":           {"Jan-27", "2027-01-01"},
		"2027-01-09":        {"1/9/2027", "09.01.2027", "2027-01-09 00:00:00"},
		"01/09/2027":        {"1/9/2027", "01/09/27"},
		"SEPT2":             {"2-Sep", "Sep-02"},
		"MAR-45":            {"Mar-45"},
		"9:5":               {"9:05", "09:05:00 AM"},
		"(5)":               {"-5"},
		"5%":                {"5.00%", "0.05"},
		"Müller-1":          {"MÃ¼ller-1", "M?ller-1", "Mu\u0308ller-1"},
		"true":              {"TRUE"},
		"-A":                {"#NAME?"},
	} {
		for _, saved := range spellings {
			if !isTakenFor(original, saved) {
				t.Errorf("%s is not known as %s", original, saved)
			}
		}
	}
}

func TestTheNextNameOfASeriesIsNoRespelling(t *testing.T) {
	for earlier, next := range map[string]string{
		"0042": "0043", "999": "1000", "10": "100", "7.1": "7.2", "20270109000000099": "20270109000000101", "202701090001": "202701090000",
		"20270109.001": "20270109.002", "2027-01-02": "2027-02-01", "1/9/2027": "1/10/2027", "31-Jan": "1-Feb", "3-9": "3-10",
		"買-1": "売-1",
	} {
		if isTakenFor(earlier, next) {
			t.Errorf("%s is taken for %s", next, earlier)
		}
	}
	for _, text := range []string{"T-0042", "20270109-001", "2027-0001", "MARGIN-1", "DEC-000123", "1A", "0199c2f4-7b1e-7c3a-9d2e-5f6a7b8c9d0e"} {
		if IsValue(text) {
			t.Errorf("%s is taken for a value", text)
		}
	}
}
