package csvfile

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A typedFile is what its author wrote, and the rows that were meant.
type typedFile struct {
	text  string
	meant []string
}

// typeFile puts the columns in any order, and leaves out empty fields at a line's end. It may slip, by a number with a comma or by ditto marks.
func typeFile(random *rand.Rand, slips bool) (file typedFile) {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	columns := append([]string{"ref", "quantity", "amount", "give_up"}, []string{"remarks", "note", "memo"}[:1+random.IntN(3)]...)
	random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	file.text = strings.Join(columns, ",") + "\n"
	for range 1 + random.IntN(3) {
		meant := map[string]string{"ref": pick("A", "B-1"), "quantity": pick("1500", "25000", "1200000"), "amount": pick("1497.50", "12490.05", "3000.00")}
		var fields []string
		for _, column := range columns {
			text := meant[column]
			switch isSlip := slips && random.IntN(3) == 0; {
			case forPeople.MatchString(column) && isSlip:
				text = `"`
			case forPeople.MatchString(column):
				text = pick("", "", "rent", "12/03 rent", "1.2.2027", `"rent, May"`, "\"rent,\nand heat\"", "\"rent\n\"")
			case isSlip && (column == "quantity" || column == "amount"):
				whole, fraction, _ := strings.Cut(text, ".")
				thousands, point := pick(",", ",", "", " ", "\u00a0", "'", "."), ","
				for at := len(whole) - 3; at > 0; at -= 3 {
					whole = whole[:at] + thousands + whole[at:]
				}
				if thousands == "," {
					point = "."
				}
				if text = whole + point + (fraction + "00")[:2]; thousands == "," && strings.Trim(fraction, "0") == "" {
					text = pick(text, whole, whole+".-")
				}
				text += pick("", "", " EUR", "EUR", "€", "\u00a0€", " euros net")
			}
			fields = append(fields, text)
		}
		line := strings.Join(fields, ",")
		file.text += pick(line, strings.TrimRight(line, ",")) + "\n"
		file.meant = append(file.meant, meant["ref"]+" "+withoutZeros(meant["quantity"])+" "+withoutZeros(meant["amount"]))
	}
	return file
}

func withoutZeros(number string) string {
	whole, fraction, _ := strings.Cut(number, ".")
	return whole + "." + strings.TrimRight(fraction, "0")
}

// readTyped checks the fields as a file of instructions has them checked.
func readTyped(text string) (rows []string, _ error) {
	reader, err := NewReader(strings.NewReader(text), Format{Columns: []string{"ref", "quantity", "amount", "give_up"}, NoOthers: true})
	for err == nil {
		var row *Row
		if row, err = reader.Next(); err != nil {
			break
		}
		read := row.Trimmed("ref")
		for decimals, column := range []string{"quantity", "amount"} {
			number := withoutZeros(row.Number(column, 2*decimals))
			if _, fraction, _ := strings.Cut(number, "."); !isPlain(number) || number == "." || len(fraction) > 2*decimals {
				row.Fail(column, "is no number")
			}
			read += " " + number
		}
		if row.Trimmed("ref") == "" || strings.Contains(row.Text("ref"), "\n") || row.Trimmed("give_up") != "" {
			row.Fail("ref", "is no name, or give_up is no time")
		}
		rows, err = append(rows, read), row.Err()
	}
	if err == io.EOF {
		err = nil
	}
	return rows, err
}

// Bug 1549.
func TestATypedFileIsReadAsItsAuthorMeantOrRefused(t *testing.T) {
	random, faults := rand.New(rand.NewPCG(1549, 0)), 0
	for i := 0; i < 20_000 && faults < 10; i++ {
		slips := i%10 != 0
		file := typeFile(random, slips)
		if rows, err := readTyped(file.text); err == nil && !slices.Equal(rows, file.meant) || err != nil && !slips {
			faults++
			t.Errorf("%q is read as %q, %v", file.text, rows, err)
		}
	}
}

func TestNoAmountIsCutAtItsCommaBecauseWordsFollowIt(t *testing.T) {
	for _, amount := range []string{"1,497.50 EUR", "1,497.-"} {
		if rows, err := readTyped("ref,give_up,quantity,amount,remarks\nT-1,,5000," + amount + "\n"); err == nil {
			t.Errorf("%s is read as %v", amount, rows)
		}
	}
}

func TestAFieldThatOnlyBeginsWithDigitsIsNotTakenForTheRestOfANumber(t *testing.T) {
	for _, text := range []string{
		"give_up,amount,ref,quantity,remarks\n,500,1A,5000,rent\n", "give_up,amount,ref,quantity,remarks\n,500,123/1,5000,rent\n",
		"give_up,ref,amount,quantity,remarks\n,A,5.00,500,12 March\n", "give_up,ref,quantity,amount,remarks\n,A,5000,500.00,2 weeks\n",
	} {
		if _, err := readTyped(text); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}
