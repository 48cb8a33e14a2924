package csvfile

import (
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var strict = Format{Columns: []string{"name", "amount", "hold?", "client?"}, NoOthers: true, NoShortLines: true, NoOpenEnd: true}

func describe(file string) (rows string, err error) {
	err = strict.Read(iotest.HalfReader(strings.NewReader(file)), func(row *Row) {
		rows += fmt.Sprintf("%s %s %t|", row.Trimmed("name"), row.Number("amount", 2), row.Bool("hold"))
	})
	return rows, err
}

const clean = "name,amount,hold\nSociété,1497.50,true\nOak,1250000,false\n"

func TestAFileAsASpreadsheetSavesItReadsLikeACleanOne(t *testing.T) {
	for form, file := range map[string]string{
		"clean":                     clean,
		"Macintosh":                 strings.ReplaceAll(clean, "\n", "\r"),
		"remarks":                   strings.ReplaceAll(clean, "\n", ",Remarks\n"),
		"an exponent":               strings.Replace(clean, "1250000", "1.25000000E+06", 1),
		"Windows":                   strings.ReplaceAll(clean, "\n", "\r\n"),
		"no last line end":          strings.TrimSpace(clean),
		"a mark before a quote":     "\ufeff\"name\"" + clean[4:],
		"capitals":                  "Name, AMOUNT ,Hold\nSociété,1497.50,TRUE\nOak,1250000,FALSE\n",
		"empty rows":                ",,\n" + strings.ReplaceAll(clean, "e\n", "e\n,,\n  \n\n"),
		"a last separator":          strings.ReplaceAll(clean, "\n", ",\n"),
		"one only after the header": strings.ReplaceAll(clean, "e\n", "e,\n"),
		"an empty first column":     "," + strings.ReplaceAll(clean, "\n", "\n,"),
		"semicolons":                strings.ReplaceAll(clean, ",", ";"),
		"a line for Excel":          "sep=;\r\n" + strings.ReplaceAll(clean, ",", ";"),
		"English thousands":         "name,amount,hold\nSociété,\"1,497.50\",true\nOak,\"1,250,000\",\n",
		"German":                    "name;amount;hold\nSociété;1.497,50;true\nOak;1.250.000;\n",
		"French":                    "name;amount;hold\nSociété;1497,50;true\nOak;1\u202f250\u202f000;\n",
		"Unicode text":              must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))),
	} {
		if rows, err := describe(file); err != nil || rows != "Société 1497.50 true|Oak 1250000 false|" {
			t.Errorf("%s: %q, %v", form, rows, err)
		}
	}
}

func TestWhatIsAmbiguousIsRefusedWithItsCause(t *testing.T) {
	for file, want := range map[string]string{
		"":                                     "it is empty; its first line must name the columns, among name,amount,hold,client",
		"name,amount\nOak,1\nElm,125":          `line 3: the file ends in "125" without a line end`,
		"name,amount\nElm,1.25E+05\n":          "may have lost digits",
		"name,amount\nElm,125.":                "line 2: the file ends in",
		"name,amount\nSoci\xe9t\xe9,1\n":       `line 2: "Soci\xe9t\xe9" is not text in UTF-8`,
		"\ufeffname,amount\nSoci\xe9t\xe9,1\n": "is not text in UTF-8",
		"n\x00a\x00m\x00e\x00\n":               "is not text in UTF-8",
		"name;amount\nOak;250.000\n":           `line 2: amount: "250.000" could have decimals or thousands`,
		"name,amount\nOak,\"250,000\"\n":       "could have decimals or thousands",
		"name,amount\nOak,25,000\n":            "line 2: it has 3 fields, and the header 2",
		"name,amount,client\nOak,1,497.50,\n":  `line 2: amount: "1" may go on in the next field`,
		"name,amount,hold\nOak,1\n":            "line 2: it has 2 fields, and the header 3",
		"name,,amount\nOak,1,2\n":              "which has no name",
		"name,amount,Amount\n":                 "has the column amount twice",
		"name,amount,hodl\n":                   `the column "hodl" is none of`,
		"name,amount,hold\nOak,1,perhaps\n":    "is neither true nor false",
	} {
		if rows, err := describe(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %q, %v", file, rows, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(clean)
	f.Fuzz(func(t *testing.T, file string) {
		if _, err := describe(file); err != nil && !strings.HasPrefix(err.Error(), "line ") && !strings.HasPrefix(err.Error(), "it is empty") {
			t.Errorf("the error names no line: %v", err)
		}
	})
}

func TestADateIsReadOnlyIfItsFormHasOneReading(t *testing.T) {
	read := func(text string) ([]string, error) {
		return Collect(strings.NewReader("date\n"+text), []string{"date"}, func(row *Row) string { return row.Date("date") })
	}
	for _, text := range []string{"2027-06-03", "2027/06/03", "03.06.2027", "3 Jun 2027"} {
		if dates, err := read(text); err != nil || dates[0] != "2027-06-03" {
			t.Errorf("%s gives %v, %v", text, dates, err)
		}
	}
	if dates, err := read("03/06/2027"); err == nil {
		t.Errorf("it guesses %v", dates)
	}
}
