package audit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
)

func fault(seconds workload.Millis, action workload.Action, validators ...int) workload.Fault {
	return workload.Fault{At: seconds * 1000, Action: action, Validators: validators}
}

var fiveValidators = []workload.Validator{{Stake: 30}, {Stake: 30}, {Stake: 30}, {Stake: 2}, {Stake: 8}}

func kill(at workload.Millis, validators ...int) workload.Fault {
	return fault(at, workload.Kill, validators...)
}

func cutInto(at workload.Millis, sides ...[]int) workload.Fault {
	return workload.Fault{At: at * 1000, Action: workload.Partition, Sides: sides}
}

// The audit and the report share no code, so each is held to these cases.
var connectedness = map[string]struct {
	faults []workload.Fault
	// newBlock is when a block is first heard of, if not zero.
	newBlock workload.Millis
	// want is the stretches with 70%, in seconds.
	want string
}{
	"a restart":                       {faults: []workload.Fault{kill(10, 0, 1), fault(20, workload.Restart, 0)}, want: "0-10 30-"},
	"a resume":                        {faults: []workload.Fault{fault(10, workload.Pause, 0, 1), fault(20, workload.Resume, 0)}, want: "0-10 30-"},
	"a heal":                          {faults: []workload.Fault{cutInto(10, []int{0, 1}, []int{2, 3, 4}), fault(20, workload.Heal)}, want: "0-10 30-"},
	"a heal that nobody needs":        {faults: []workload.Fault{cutInto(10, []int{0}, []int{1, 2, 3, 4}), fault(20, workload.Heal)}, want: "0-"},
	"one partition for another":       {faults: []workload.Fault{cutInto(10, []int{0}, []int{1, 2, 3, 4}), cutInto(20, []int{1}, []int{0, 2, 3, 4})}, want: "0-20 30-"},
	"one leaves as another counts":    {faults: []workload.Fault{kill(10, 0), fault(20, workload.Restart, 0), kill(30, 1)}, want: "0-"},
	"a lost disk":                     {faults: []workload.Fault{fault(20, workload.RestartEmptyDisk, 0), kill(31, 1)}, want: "0-31 50-"},
	"an old disk":                     {faults: []workload.Fault{fault(20, workload.RestartOldDisk, 0), kill(31, 1)}, want: "0-31 50-"},
	"a stall strands a lost record":   {faults: []workload.Fault{fault(20, workload.RestartEmptyDisk, 0), kill(29, 1)}, want: "0-29"},
	"a block on its way frees nobody": {faults: []workload.Fault{fault(20, workload.RestartEmptyDisk, 0), kill(29, 1)}, newBlock: 30, want: "0-29"},
	"a later block does":              {faults: []workload.Fault{fault(20, workload.RestartOldDisk, 0), kill(29, 1)}, newBlock: 35, want: "0-29 50-"},
	"so does a quorum under 70%": {faults: []workload.Fault{
		kill(10, 1, 3), fault(20, workload.RestartEmptyDisk, 0), fault(60, workload.Restart, 1),
	}, want: "0-10 70-"},
	"a pause after a lost disk ends 10 s after the resume": {faults: []workload.Fault{
		fault(20, workload.RestartEmptyDisk, 0), kill(31, 1), fault(50, workload.Pause, 0), fault(60, workload.Resume, 0),
	}, want: "0-31 70-"},
	"or 30 s after the start, if that is later": {faults: []workload.Fault{
		fault(20, workload.RestartEmptyDisk, 0), kill(31, 1), fault(32, workload.Pause, 0), fault(35, workload.Resume, 0),
	}, want: "0-31 50-"},
	"and so does a restart with the disk kept": {faults: []workload.Fault{
		fault(20, workload.RestartOldDisk, 0), kill(31, 1), kill(45, 0), fault(46, workload.Restart, 0),
	}, want: "0-31 56-"},
	"a wrong clock is no excuse": {faults: []workload.Fault{{At: 10_000, Action: workload.Clock, Validators: []int{0, 1}, Offset: 60_000}}, want: "0-"},
}

func TestWhoIsConnectedGoesByTheClock(t *testing.T) {
	for name, test := range connectedness {
		played := &workload.Workload{Validators: fiveValidators, Transfers: []workload.Transfer{{At: 200_000}}}
		line := newTimeline(played, test.faults, nil, map[uint64]*record.Observation{1: {At: test.newBlock * 1000}}, nil)
		var got []string
		for _, s := range line.spans(func(p period) bool { return isSeventyPercent(p.connected) }) {
			got = append(got, fmt.Sprintf("%d-", s.from/1000))
			if s.until < 200_000 {
				got[len(got)-1] += fmt.Sprint(s.until / 1000)
			}
		}
		if got := strings.Join(got, " "); got != test.want {
			t.Errorf("%s: connected for %s, want %s", name, got, test.want)
		}
	}
}

func TestOnlyAVeryLargeBacklogGetsMoreTime(t *testing.T) {
	for rows, want := range map[int]millis{1: 0, 194_999: 0, 195_000: 1000, 210_000: 2000} {
		waits := make([]wait, rows, rows+1)
		for row := range waits {
			waits[row].until = 60_000
		}
		answered := wait{span: span{0, 1000}}
		if got := backlogAllowance(append(waits, answered), 50_000); got != want {
			t.Errorf("%d rows get %d ms more, want %d", rows, got, want)
		}
	}
}
