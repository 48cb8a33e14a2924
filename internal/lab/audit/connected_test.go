package audit

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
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

// These cases pin the rule of docs/specification/workloads.md.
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
		if got := connectedFor(line); got != test.want {
			t.Errorf("%s: connected for %s, want %s", name, got, test.want)
		}
	}
}

// connectedFor writes the stretches with 70% in seconds, and leaves out the end of the run.
func connectedFor(line *timeline) string {
	var got []string
	for _, s := range line.spans(func(p period) bool { return isSeventyPercent(p.connected) }) {
		got = append(got, fmt.Sprintf("%d-", s.from/1000))
		if s.until < 200_000 {
			got[len(got)-1] += fmt.Sprint(s.until / 1000)
		}
	}
	return strings.Join(got, " ")
}

// Validator 0 hands its stake to 4. The tables vote jointly from 20 s to 40 s.
func TestDuringAChangeTheSmallerShareCounts(t *testing.T) {
	played, next := &workload.Workload{Validators: fiveValidators, Transfers: []workload.Transfer{{At: 200_000}}}, []uint64{0, 30, 30, 2, 38}
	change := []handover{{record.Table{Joint: true, Stakes: next}, 20_000}, {record.Table{Stakes: next}, 40_000}}
	for killed, want := range map[int]string{0: "0-10 40-", 4: "0-20"} {
		if got := connectedFor(newTimeline(played, []workload.Fault{kill(10, killed, 3)}, nil, nil, change)); got != want {
			t.Errorf("without validator %d: connected for %s, want %s", killed, got, want)
		}
	}
}

func TestARowIsLateOnceAndOnlyForWantOfAnyAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		late   int
		doctor func(*soundRun)
	}{
		"just under 10 s":              {0, func(s *soundRun) { s.Answers[15].Answered = 24_999 }},
		"10 s":                         {1, func(s *soundRun) { s.Answers[15].Answered = 25_000 }},
		"10 s with 67%":                {0, func(s *soundRun) { s.Answers[35].Answered = 47_000 }},
		"10 s under attack":            {1, func(s *soundRun) { s.Answers[100].Answered = 110_000 }},
		"a valid row is rejected":      {0, func(s *soundRun) { s.workload.Transfers[rowMalformed].ISIN = bond }},
		"a malformed row is forgotten": {1, func(s *soundRun) { s.forget(rowMalformed) }},
		"no step and no ending":        {1, func(s *soundRun) { s.Steps = s.Steps[:4]; s.forget(rowLapsed) }},
		"told to wait for a day":       {0, func(s *soundRun) { s.workload.Transfers[rowLapsed].GiveUp = 86_400_000; s.forget(rowLapsed) }},
	} {
		s := newSoundRun(t)
		test.doctor(s)
		if got := s.audit(t).Late; got != test.late {
			t.Errorf("%s: %d rows are late, want %d", name, got, test.late)
		}
	}
}

func TestOnlyAVeryLargeBacklogGetsMoreTime(t *testing.T) {
	line := &timeline{periods: []period{{span: span{0, 50_000}, connected: big.NewRat(69, 100)}, {span: span{50_000, 90_000}, connected: big.NewRat(7, 10)}}}
	for rows, want := range map[int]millis{1: 10_000, 194_999: 10_000, 195_000: 11_000, 210_000: 12_000} {
		waiting, answered := wait{span: span{0, 60_000}, allowed: promisedWait}, wait{span: span{0, 1000}}
		if owed := line.owed(append(slices.Repeat([]wait{waiting}, rows), answered)); len(owed) != rows || owed[0].allowed != want {
			t.Errorf("of %d rows %d are owed a receipt, the first in %d ms, want %d", rows, len(owed), owed[0].allowed, want)
		}
	}
}
