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
	const file = "ref,kind,from_member,from_account,to_member,to_account,currency,amount,remarks,notes\n" +
		"A,PAY,1,0,2,0,EUR,5.00,rent,\"\nB,PAY,1,0,2,0,EUR,6.00,\",\n"
	if lines, err := Read(strings.NewReader(file), signers, calendar); err == nil && len(lines) != 2 {
		t.Errorf("a file with ditto marks is read as %d of 2 lines", len(lines))
	}
}

func TestNoNumberWithACommaShiftsALineIntoItsRemark(t *testing.T) {
	const sale = "ref,kind,from_member,from_account,to_member,to_account,isin,currency,quantity,amount,remarks\nA,DELIVER,1,0,2,0,XS2027000012,EUR,"
	const payment = "ref,kind,from_member,from_account,to_member,currency,amount,to_account,remarks\nA,PAY,1,0,2,EUR,"
	for file, isSound := range map[string]bool{
		sale + "1,500,1497.50": false, payment + "1,497.50,0": false, payment + "1497,50,0": false,
		sale + "5,497.50,rent": true, sale + "1500,500,rent": true, sale + "5,50,": true, payment + "5.00,497,rent": true,
	} {
		if _, err := Read(strings.NewReader(file+"\n"), signers, calendar); (err == nil) != isSound || err != nil && !strings.Contains(err.Error(), "without commas") {
			t.Errorf("%s: %v", file, err)
		}
	}
}
