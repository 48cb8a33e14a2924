package csvfile

import (
	"strings"
	"testing"
)

func TestAWholeNumberIsNotCutAtItsComma(t *testing.T) {
	rows, err := NewReader(strings.NewReader("name,stake,note\nv,2,600,\n"), Format{Columns: []string{"name", "stake"}})
	if err != nil {
		t.Fatal(err)
	}
	row, err := rows.Next()
	if err != nil {
		t.Fatal(err)
	}
	if stake := row.Uint("stake"); row.Err() == nil {
		t.Errorf("2,600 is read as %d", stake)
	}
}
