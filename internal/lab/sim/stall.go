package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// stallSettleTime lets votes that were already on their way arrive, and a stall's
	// traffic reach every relay that it ever will.
	stallSettleTime = time.Minute
	// stallTransferEvery keeps a long stall's backlog within a few blocks.
	stallTransferEvery = 10 * time.Second
	// flat is the factor by which memory may grow and still count as not growing.
	flat = 1.1
)

// onTheBrink returns a world and its victims, who hold exactly a third of all stake minus less units. It adjusts two
// of the study's stakes for that.
func (s Study) onTheBrink(seed, less uint64) (*world, stake.Set, error) {
	w, err := s.world(seed)
	if err != nil {
		return nil, nil, err
	}
	table := w.network.Table
	victims := w.choose(nil, table.Total()/3)
	others := slices.DeleteFunc(table.Largest(), victims.Has)
	if victims.Len() == 0 {
		return nil, nil, fmt.Errorf("no validator holds a third of the stake or less")
	}
	held := table.Sum(victims)
	third := max(held+less, (table.Total()-held+1)/2)
	s.Stakes = slices.Clone(s.Stakes)
	s.Stakes[slices.Collect(victims.All())[0]] += third - less - held
	s.Stakes[others[0]] += 2*third + less - (table.Total() - held)
	w, err = s.world(seed)
	return w, victims, err
}

// Brink drops a third of all stake less one unit, so that every vote is needed.
func (s Study) Brink(seed uint64) (Measurement, error) {
	w, victims, err := s.onTheBrink(seed, 1)
	if err != nil {
		return Measurement{}, err
	}
	w.beginStudy(transferEvery)
	w.run(s.warmUp() + before + w.upTo(s.Parameters.BlockInterval.Duration()))
	w.drop(victims, seed%2 == 1)
	return w.measure("a third less one", w.now-before, w.now+after)
}

// A Stall is what happened while exactly a third of all stake was away.
type Stall struct {
	// Early and Late are the bytes that all running cores held, after the first
	// minute and at the end.
	Early, Late int
	// Traffic is that of all but the first minute.
	Traffic Traffic
	// ResumedIn runs from their return until every waiting transfer is confirmed.
	ResumedIn time.Duration
	// QuorumIn runs from their return until the first of them votes, which makes a quorum.
	QuorumIn time.Duration
}

// Stall drops exactly a third of all stake, for a minute plus length. It checks that nothing is attested, that memory
// stays flat, and that the chain resumes by itself.
func (s Study) Stall(seed uint64, length time.Duration) (stall Stall, err error) {
	w, victims, err := s.onTheBrink(seed, 0)
	if err != nil {
		return stall, err
	}
	w.beginStudy(stallTransferEvery)
	w.run(s.warmUp() + before + w.upTo(s.Parameters.BlockInterval.Duration()))
	restart := w.drop(victims, false)
	var lastVotedAt uint64 // Only the victims' last votes can complete a quorum.
	for victim := range victims.All() {
		lastVotedAt = max(lastVotedAt, w.machines[victim].signedThrough)
	}
	w.run(stallSettleTime)
	final := w.judge.highest
	stall.Early = w.footprint()
	stall.Traffic = w.traffic(length)
	stall.Late = w.footprint()
	if w.judge.attestable > lastVotedAt || w.judge.highest > final {
		w.fail("the chain moved without a quorum")
	}
	if float64(stall.Late) > flat*float64(stall.Early) {
		w.fail("memory grew from %d to %d bytes", stall.Early, stall.Late)
	}
	returnedAt, waiting := w.now, w.load.submittedBetween(0, w.now)
	restart()
	w.runUntil(patience, func() bool {
		return slices.ContainsFunc(w.machines, func(m *machine) bool { return victims.Has(m.index) && m.isVoting() })
	})
	stall.QuorumIn = w.now - returnedAt
	if !w.runUntil(patience, func() bool { return allConfirmed(waiting) }) {
		w.fail("the chain has not resumed")
	}
	stall.ResumedIn = w.now - returnedAt
	return stall, w.failure
}

// footprint returns the bytes that the running engines' consensus can reach, counting once
// what they share. Unlike the heap's size, it is exact and leaves out the simulator.
func (w *world) footprint() (bytes int) {
	seen := map[uintptr]bool{}
	for _, m := range w.machines {
		if m.process != nil {
			bytes += reachable(reflect.ValueOf(m.process.engine).Elem().FieldByName("router"), seen)
		}
	}
	return bytes
}

// reachable returns the bytes that can be reached from a value and are not in seen. It doesn't follow interfaces,
// which in a core lead to its host and keys.
func reachable(value reflect.Value, seen map[uintptr]bool) (bytes int) {
	switch value.Kind() {
	case reflect.Pointer:
		if !value.IsNil() && !seen[value.Pointer()] && value.Type() != reflect.TypeFor[*chain.Network]() && value.Type() != reflect.TypeFor[*epoch.History]() {
			seen[value.Pointer()] = true
			bytes = int(value.Type().Elem().Size()) + reachable(value.Elem(), seen)
		}
	case reflect.Struct:
		for i := range value.NumField() {
			bytes += reachable(value.Field(i), seen)
		}
	case reflect.Slice:
		bytes = value.Len() * int(value.Type().Elem().Size())
		for i := range value.Len() {
			bytes += reachable(value.Index(i), seen)
		}
	case reflect.Map:
		bytes = value.Len() * int(value.Type().Key().Size()+value.Type().Elem().Size())
		for entries := value.MapRange(); entries.Next(); {
			bytes += reachable(entries.Value(), seen)
		}
	}
	return bytes
}
