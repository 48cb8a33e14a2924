package bulk

import (
	"strings"
	"testing"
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
	const sound = "A,PAY,1,0,2,0,EUR,5.00,497\nB,PAY,1,0,2,0,EUR,6,\"first, second\nand third\"\n"
	if lines, err := Read(strings.NewReader(columns+sound), signers, calendar); err != nil || len(lines) != 2 {
		t.Errorf("sound remarks give %d lines, %v", len(lines), err)
	}
}
