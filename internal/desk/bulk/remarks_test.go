package bulk

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func TestARemarkSwallowsNoLineAndNoPartOfAnAmount(t *testing.T) {
	if openbug.Fails(t, 1549, `(?s)read as 1 of 2 lines.*pays 100 cents`) {
		return
	}
	const columns = "ref,kind,from_member,from_account,to_member,to_account,currency,amount,remarks\n"
	const dittos = "A,PAY,1,0,2,0,EUR,5.00,\"\nB,PAY,1,0,2,0,EUR,6.00,\"\n"
	if lines, err := Read(strings.NewReader(columns+dittos), signers, calendar); err == nil && len(lines) != 2 {
		t.Errorf("a file with ditto marks is read as %d of 2 lines", len(lines))
	}
	if lines, err := Read(strings.NewReader(columns+"A,PAY,1,0,2,0,EUR,1,497.50\n"), signers, calendar); err == nil {
		t.Errorf("1,497.50 pays %d cents", lines[0].Instruction.Amount)
	}
}
