package bulk

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

const header = "\ufeffkind,ref,from_member,from_account,to_member,to_account,isin,quantity,currency,amount\n"

var signers = []instruction.Signer{{Member: 1}}

var calendar = drafts.Calendars{Calendar: new(genesis.File).Calendar(), Current: func() (genesis.Calendar, error) { return new(genesis.File).Calendar(), nil }}

func TestEveryBadLineIsNamed(t *testing.T) {
	file, want := header+"FOP,good,1,0,2,0,US0378331005,5,,\n", ""
	for _, bad := range [][2]string{
		{"FOP,a,1,,2,0,US0378331005,5,,", "line 3: from_account: missing"},
		{"FOP,b,1,0,2,0,US0378331005,5.5,,", `line 4: quantity: "5.5" is not a whole number that fits in 64 bits`},
		{"FOP,c,1,0,2,0,US0378331005,5,,0", "line 5: amount: has no place in this FOP"},
		{"DVP,d,1,0,2,0,US0378331005,5,USD,1", "line 6: member 2 must sign this DVP, and its key was not given"},
		{"FOP,good,1,0,2,0,US0378331005,6,,", `line 7: ref: "good" is on line 2 too`},
		{"FOP,e", "line 8: it has 2 fields, and the header 10"},
		{"GIFT,f,,,,,,,,", `line 9: kind: "GIFT" is not a kind of instruction`},
		{"FOP,2.02701E+11,1,0,2,0,US0378331005,5,,", `line 10: ref: "2.02701E+11" is a number that a spreadsheet has rounded; import the column as text`},
		{"PAY,g,1,0,2,0,,,USD.,12.50", `line 11: currency: "USD." is not three letters, such as EUR`},
	} {
		file, want = file+bad[0]+"\n", want+bad[1]+"\n"
	}
	if _, err := Read(strings.NewReader(file), signers, calendar); err == nil || err.Error()+"\n" != want {
		t.Errorf("got\n%v\nwant\n%s", err, want)
	}
	if _, err := Read(strings.NewReader("ref,kind,price\n"), signers, calendar); err == nil || !strings.Contains(err.Error(), `line 1: the column "price"`) {
		t.Errorf("an unknown column gives %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(header + "FOP,a,1,0,2,0,US0378331005,5,,\nFUND,b,,,2,0,,,USD,1\n")
	f.Fuzz(func(t *testing.T, file string) {
		lines, err := Read(strings.NewReader(file), signers, calendar)
		for _, line := range lines {
			if err == nil && (line.Instruction.ValidateUnsigned() != nil || line.Instruction.Sender() != 1) {
				t.Fatalf("%+v passed", line)
			}
		}
	})
}

func TestFalseIsObeyed(t *testing.T) {
	lines, err := Read(strings.NewReader(`kind,ref,target,priority,from_member,from_account,to_member,to_account,isin,quantity,settlement_date,wait,partial,hold
modify,a,T,high,,,,,,,,FALSE,FALSE,FALSE
MODIFY,b,T,high,,,,,,,,,,
FOP,c,,,1,0,2,0,US0378331005,5,2030-01-07,false,false,false
FOP,d,,,1,0,2,0,US0378331005,5,2030-01-07,,,
CANCEL,e,T,,,,,,,,,false,false,false
`), signers, calendar)
	if err != nil {
		t.Fatal(err)
	}
	if said, unsaid := lines[0].Instruction.Change.Partial, lines[1].Instruction.Change.Partial; said == nil || *said || unsaid != nil {
		t.Errorf("a MODIFY has %v for false, and %v for nothing", said, unsaid)
	}
	if said, unsaid := lines[2].Instruction.Schedule.Wait, lines[3].Instruction.Schedule.Wait; said || !unsaid {
		t.Errorf("a dated trade has wait %t for false, and %t for nothing", said, unsaid)
	}
}

func TestAPayoutThatSaysFalseDoesNotWait(t *testing.T) {
	lines, err := Read(strings.NewReader(`kind,ref,from_member,from_account,isin,quantity,currency,amount,give_up,wait
COUPON,c,1,0,US0378331005,1000,EUR,21.25,2030-01-07,false
`), signers, calendar)
	if err != nil || lines[0].Instruction.Schedule.Wait {
		t.Errorf("it waits, or is refused: %v", err)
	}
}
