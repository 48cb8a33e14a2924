package bulk

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestARemarkSwallowsNoLineAndNoPartOfAnAmount(t *testing.T) {
	const columns = "ref,kind,from_member,from_account,to_member,to_account,currency,amount,remarks\n"
	const dittos = "A,PAY,1,0,2,0,EUR,5.00,\"\nB,PAY,1,0,2,0,EUR,6.00,\"\n"
	if lines, err := Read(strings.NewReader(columns+dittos), signers, calendar); err == nil && len(lines) != 2 {
		t.Errorf("a file with ditto marks is read as %d of 2 lines", len(lines))
	}
	if lines, err := Read(strings.NewReader(columns+"A,PAY,1,0,2,0,EUR,1,497.50\n"), signers, calendar); err == nil {
		t.Errorf("1,497.50 pays %d cents", lines[0].Instruction.Amount)
	}
	for _, end := range []string{" \n", " ,\n"} {
		if _, err := Read(strings.NewReader(columns+"A,PAY,1,0,2,0,EUR,1,497.50"+end), signers, calendar); err == nil {
			t.Errorf("1,497.50 is taken before %q", end)
		}
	}
	const sound = "A,PAY,1,0,2,0,EUR,5.00,497\nB,PAY,1,0,2,0,EUR,6,\"first, second\nand third\"\n"
	if lines, err := Read(strings.NewReader(columns+sound), signers, calendar); err != nil || len(lines) != 2 {
		t.Errorf("sound remarks give %d lines, %v", len(lines), err)
	}
}

func TestTwoColumnsOfRemarksSwallowNoLine(t *testing.T) {
	if openbug.Fails(t, 1549, "is read as 1 of 2 lines") {
		return
	}
	const file = "ref,kind,from_member,from_account,to_member,to_account,currency,amount,remarks,notes\n" +
		"A,PAY,1,0,2,0,EUR,5.00,rent,\"\nB,PAY,1,0,2,0,EUR,6.00,\",\n"
	if lines, err := Read(strings.NewReader(file), signers, calendar); err == nil && len(lines) != 2 {
		t.Errorf("a file with ditto marks is read as %d of 2 lines", len(lines))
	}
}
