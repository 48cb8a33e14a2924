package workload

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func recipe(scenario string) Recipe {
	stakes := make([]uint64, 100)
	for rank := range stakes {
		stakes[rank] = 1_000_000 / uint64(rank+3)
	}
	small := DefaultRecipe()
	small.Stakes, small.Scenario = stakes, scenario
	small.Members, small.Accounts, small.Bonds = 10, 1000, 100
	small.Rate, small.BurstRate, small.Duration, small.FaultFor = 20, 100, 200*time.Second, 30*time.Second
	return small
}

func generate(t *testing.T, recipe Recipe) *Workload {
	t.Helper()
	workload, err := Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	return workload
}

func TestEveryScenarioSurvivesWritingAndReading(t *testing.T) {
	for _, scenario := range Scenarios {
		dir, written := t.TempDir(), generate(t, recipe(scenario.Name))
		if err := written.Write(dir); err != nil {
			t.Fatal(err)
		}
		read, err := Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		if len(read.Faults) == 0 {
			read.Faults = nil
		}
		if !reflect.DeepEqual(read, written) || !reflect.DeepEqual(written, generate(t, recipe(scenario.Name))) {
			t.Errorf("%s: not the same when read back or generated again", scenario.Name)
		}
	}
}

func TestTrafficIsAsAsked(t *testing.T) {
	workload := generate(t, recipe("healthy"))
	if len(workload.Transfers) != 4000 {
		t.Errorf("%d rows, want 4000", len(workload.Transfers))
	}
	first := map[string]Terms{}
	var paid, retried, reused int
	for _, transfer := range workload.Transfers {
		if err := instruction.CheckISIN(transfer.ISIN); err != nil {
			t.Fatal(err)
		}
		if transfer.Kind == DVP {
			paid++
		}
		switch terms, seen := first[transfer.Ref]; {
		case !seen:
			first[transfer.Ref] = transfer.Terms
		case terms == transfer.Terms:
			retried++
		default:
			reused++
		}
	}
	if paid < 1800 || paid > 2200 || retried == 0 || reused == 0 {
		t.Errorf("%d DvP, %d retries, %d reused refs", paid, retried, reused)
	}
}

func TestVictimsHoldTheShare(t *testing.T) {
	for _, order := range VictimOrders {
		asked := recipe("outage")
		asked.Victims = order
		workload := generate(t, asked)
		if share := workload.Share(workload.Faults[0].Validators); share > 0.3 || share < 0.285 {
			t.Errorf("%s: the victims hold %.4f", order, share)
		}
	}
	for scenario, quorate := range map[string]bool{"under-third": true, "third": false} {
		workload := generate(t, recipe(scenario))
		total := workload.Held(workload.Everyone())
		left := total - workload.Held(workload.Faults[0].Validators)
		other := left + 1
		if quorate {
			other = left - 1
		}
		if 3*left > 2*total != quorate || 3*other > 2*total == quorate {
			t.Errorf("%s: leaves %d of %d, which is not at the edge", scenario, left, total)
		}
	}
	stampede := generate(t, recipe("stampede"))
	if crowd := stampede.Faults[0].Validators; len(crowd) != 40 || stampede.Share(crowd) > 0.3 {
		t.Errorf("the stampede has %d validators with %.3f of stake", len(crowd), stampede.Share(crowd))
	}
}

func TestRandomSchedulesCanBePlayedAndEndWhole(t *testing.T) {
	for seed := range uint64(100) {
		asked := recipe("random")
		asked.Seed, asked.Rate = seed, 0
		workload := generate(t, asked)
		down := make([]bool, len(workload.Validators))
		for _, fault := range workload.Faults {
			if err := fault.check(down); err != nil {
				t.Fatalf("seed %d: %+v: %v", seed, fault, err)
			}
		}
		if len(workload.Faults) == 0 || slices.Contains(down, true) {
			t.Errorf("seed %d: %d faults, down at the end: %v", seed, len(workload.Faults), down)
		}
	}
}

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
		{FaultsFile, `[{"at_ms":1,"action":"melt"}]`, "action"},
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

func TestStarvingAddsToAnOutageTheLargestLedgerNodesThatRemain(t *testing.T) {
	starve, twin := generate(t, recipe("starve")), generate(t, recipe("outage"))
	away, starved := starve.Faults[0].Validators, starve.Faults[1].Validators
	if !reflect.DeepEqual(starve.Transfers, twin.Transfers) || !slices.Equal(away, twin.Faults[0].Validators) {
		t.Error("the two differ in more than the starving")
	}
	if want := Without(starve.LargestFirst(), away)[:4]; !slices.Equal(starved, want) {
		t.Errorf("starved %v, want %v", starved, want)
	}
}

func TestCrowdsEndJustAsTheVictimsFreeze(t *testing.T) {
	workload := generate(t, recipe("deadlines"))
	due, lapsing := map[Millis]int{}, map[Millis]int{}
	for _, transfer := range workload.Transfers {
		due[transfer.Due]++
		lapsing[transfer.GiveUp]++
	}
	if first, second := workload.Faults[0], workload.Faults[2]; due[first.At] != 20_000 || lapsing[second.At] != 20_000 || second.Action != Pause {
		t.Errorf("%d fall due and %d lapse", due[first.At], lapsing[second.At])
	}
}
