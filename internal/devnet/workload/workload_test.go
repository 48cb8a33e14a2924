package workload

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

func files(name, text string) fstest.MapFS {
	dir := fstest.MapFS{
		StakeFile:     {Data: []byte("validator,stake,region\n1,5,west\n0,7,east\n")},
		HoldingsFile:  {Data: []byte("member,account,asset,quantity\n1,2,USD,3\n")},
		TransfersFile: {Data: []byte(strings.Join(transferColumns, ",") + "\n")},
	}
	dir[name] = &fstest.MapFile{Data: []byte(text)}
	return dir
}

func TestReadsWhatScriptsWrite(t *testing.T) {
	text := "\ufeffnote," + strings.Join(transferColumns, ",") + "\r\n" +
		"x,10.0,\"a, \"\"b\"\"\",FOP,1,2,3,4,NOTANISIN,-5,,\r\n"
	workload, err := read(files(TransfersFile, text))
	if err != nil {
		t.Fatal(err)
	}
	want := Transfer{At: 10, Ref: `a, "b"`, Terms: Terms{Kind: FOP, From: Account{1, 2}, To: Account{3, 4}, ISIN: "NOTANISIN", Quantity: OutOfRange}}
	if workload.Transfers[0] != want || workload.Validators[0].Stake != 7 || !slices.Equal(workload.Members(), []uint64{1, 3}) {
		t.Errorf("read %+v", workload)
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for _, test := range []struct{ file, text, want string }{
		{StakeFile, "validator,stake,region\n1,5,west\n", "validator: 0 is missing"},
		{StakeFile, "validator,stake,region\n0,9223372036854775807,a\n1,1,a\n", "line 3: stake"},
		{HoldingsFile, "member,account,asset\n", "quantity"},
		{TransfersFile, strings.Join(transferColumns, ",") + "\n0,r,GIFT,1,1,1,1,X,1,,\n", "line 2: kind"},
		{TransfersFile, strings.Join(transferColumns, ",") + ",priority\n0,r,FOP,1,1,1,1,X,1,,,urgent\n", "line 2: priority"},
		{TransfersFile, strings.Join(transferColumns, ",") + ",expected\n0,r,FOP,1,1,1,1,X,1,,,unmatched\n", "line 2: expected"},
		{TransfersFile, strings.Join(transferColumns, ",") + ",after_row\n0,r,FOP,1,1,1,1,X,1,,,\n0,s,FOP,1,1,1,1,X,1,,,1\n", "line 3: after_row"},
		{FaultsFile, `[{"at_ms":1,"action":"melt"}]`, "action"},
		{FaultsFile, `[{"at_ms":1,"action":"slow","validators":[0],"factor":0.5}]`, "factor"},
		{FaultsFile, `[{"at_ms":1,"action":"stutter","validators":[0],"freeze_ms":5}]`, "every_ms"},
		{FaultsFile, `[{"at_ms":1,"action":"lose_packets","validators":[0],"loss":5}]`, "loss"},
		{FaultsFile, `[{"at_ms":1,"action":"kill","validators":[2]}]`, "validators: 2"},
		{FaultsFile, `[{"at_ms":1,"action":"restart_old_disk","validators":[0],"disk_from_ms":2}]`, "disk_from_ms"},
		{FaultsFile, `[{"at_ms":1,"action":"partition","sides":[[0],[0,1]]}]`, "sides: 0"},
		{FaultsFile, `[{"at_ms":1,"action":"byzantine","validators":[0],"behaviour":"sulk"}]`, "behaviour"},
	} {
		if _, err := read(files(test.file, test.text)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: error %v, want %q", test.text, err, test.want)
		}
	}
}

func TestUnreachable(t *testing.T) {
	partition := Fault{Sides: [][]int{{0}, {1}, {2}}}
	oneWay := Fault{Sides: partition.Sides, OneWay: true}
	got := [][]int{partition.Unreachable(1), partition.Unreachable(3), oneWay.Unreachable(0), oneWay.Unreachable(1)}
	if want := [][]int{{0, 2}, nil, {1}, nil}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(FaultsFile, `[{"at_ms":1,"action":"partition","sides":[[0],[1]]}]`)
	f.Add(StakeFile, "validator,stake,region\n0,1,a\n")
	f.Add(TransfersFile, strings.Join(transferColumns, ",")+"\n0,r,DVP,1,1,1,1,X,1,USD,1\n")
	f.Fuzz(func(t *testing.T, name, text string) {
		if workload, err := read(files(name, text)); err == nil {
			for _, fault := range workload.Faults {
				workload.Describe(fault)
			}
		}
	})
}

func TestAValidatorListedTwiceCountsOnce(t *testing.T) {
	faults, err := parseFaults([]byte(`[{"action": "kill", "validators": [2, 0, 2]}, {"action": "partition", "sides": [[1, 1], [2]]}]`), 3)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(faults[0].Validators, []int{2, 0}) || !slices.Equal(faults[1].Sides[0], []int{1}) {
		t.Errorf("got %+v", faults)
	}
}
