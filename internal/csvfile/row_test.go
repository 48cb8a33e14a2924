package csvfile

import (
	"strings"
	"testing"
)

func TestAWholeNumberIsNotCutAtItsComma(t *testing.T) {
	for _, columns := range [][]string{{"name", "stake"}, {"name", "stake", "note"}} {
		rows, err := NewReader(strings.NewReader("name,stake,note\nv,2,600,\n"), Format{Columns: columns})
		if err != nil {
			t.Fatal(err)
		}
		row, err := rows.Next()
		if err != nil {
			t.Fatal(err)
		}
		if stake := row.Uint("stake"); row.Err() == nil {
			t.Errorf("with the columns %v, 2,600 is read as %d", columns, stake)
		}
	}
}

func TestALastSeparatorDoesNotJoinAnIDToItsStake(t *testing.T) {
	read := func(file string) ([][2]uint64, error) {
		return Collect(strings.NewReader(file), []string{"validator", "stake", NoOthers}, func(row *Row) [2]uint64 {
			return [2]uint64{row.ID("validator"), row.Uint("stake")}
		})
	}
	if rows, err := read("validator,stake\n3,600,\n"); err != nil || rows[0] != [2]uint64{3, 600} {
		t.Errorf("it gives %v, %v", rows, err)
	}
	for _, file := range []string{"validator,stake,remarks\n1,234,600,\n", "validator,stake\n1,234,600\n", "validator,stake\n3,1,600,\n"} {
		if rows, err := read(file); err == nil {
			t.Errorf("%q gives %v", file, rows)
		}
	}
}
