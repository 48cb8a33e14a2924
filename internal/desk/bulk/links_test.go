package bulk

import (
	"strings"
	"testing"
)

func TestALinkToALineThatCouldSettleAloneIsRefused(t *testing.T) {
	for rows, fault := range map[string]string{
		"A,, B,A,":       `line 3: with: "A" on line 2 could settle without this line`,
		"A,B, B,A, C,A,": `line 4: with: "A" on line 2 could settle without this line`,
		"A,B, B,C, C,A,": "",
		"A,,true B,A,":   "",
		"B,earlier,":     "",
	} {
		file := "ref,with,hold,kind,from_member,from_account,to_member,to_account,isin,quantity\n"
		for row := range strings.FieldsSeq(rows) {
			file += row + ",FOP,1,0,2,0,US0378331005,5\n"
		}
		if _, err := Read(strings.NewReader(file), signers, calendar); (err == nil) != (fault == "") || err != nil && !strings.Contains(err.Error(), fault) {
			t.Errorf("%s: got %v, want %q", rows, err, fault)
		}
	}
}
