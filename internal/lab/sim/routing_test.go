package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// withSmallLeaves has 13 relays, and 8 leaves that are too small for a seat.
func withSmallLeaves(t *testing.T) *world {
	return running(t, 13, slices.Concat(slices.Repeat([]uint64{1_000_000}, 13), slices.Repeat([]uint64{1}, 8))...)
}

// traced returns every message of the next while.
func traced(w *world, length time.Duration) string {
	var trace bytes.Buffer
	w.trace, w.messages = &trace, true
	w.run(length)
	w.trace, w.messages = nil, false
	return trace.String()
}

func TestALeafIsSentNoListOfBatches(t *testing.T) {
	w := running(t, 8, slices.Concat(slices.Repeat([]uint64{40}, 8), []uint64{39})...)
	blocks := 0
	for line := range strings.Lines(traced(w, 10*time.Second)) {
		_, addressed, _ := strings.Cut(line, "-> [")
		to, message, _ := strings.Cut(addressed, "]: ")
		if !slices.Contains(strings.Fields(to), "8") || !strings.HasPrefix(message, "candidate") && !strings.HasPrefix(message, "validated") {
			continue
		}
		blocks++
		if !strings.HasSuffix(message, " 0 batches\n") {
			t.Fatal(line)
		}
	}
	if blocks == 0 {
		t.Fatal("it was shown no block")
	}
}

func TestALeafThatSilentlyLosesEveryUplinkSoonFollowsTheChainAgain(t *testing.T) {
	w := withSmallLeaves(t)
	leaf := w.machines[19].process
	opening := w.machines[0].process.router.Status().Opening
	w.run(opening.Sub(w.machines[0].process.clock()) + 20*time.Millisecond)
	lost := leaf.router.Status().Uplinks
	w.drop(stake.SetOf(lost...), false)
	// Its height is overdue after two timeouts, and its uplinks then have one and a half to answer.
	expect(t, w, w.parameters.IterationTimeout.Duration()*7/2, "it has new uplinks", func() bool {
		return slices.ContainsFunc(leaf.router.Status().Uplinks, func(uplink stake.Index) bool { return !slices.Contains(lost, uplink) })
	})
	height := w.nextHeight()
	expect(t, w, promised, "it follows the chain", func() bool { return leaf.final.Height >= height })
}

func TestASilentUplinkIsReplacedAfterTheNextSeal(t *testing.T) {
	w := withSmallLeaves(t)
	leaf := w.machines[19].process
	lost := leaf.router.Status().Uplinks[3]
	w.drop(stake.SetOf(lost), false)
	expect(t, w, 5*time.Second, "it is replaced", func() bool {
		uplinks := leaf.router.Status().Uplinks
		return len(uplinks) == int(w.parameters.Uplinks) && !slices.Contains(uplinks, lost)
	})
}

// Nothing public may tell an attacker which relays to become.
func TestALeafDrawsOtherUplinksAtEveryStart(t *testing.T) {
	w := withSmallLeaves(t)
	var used stake.Set
	for range 10 {
		w.crash(w.machines[19], true)
		w.start(w.machines[19])
		used.AddAll(stake.SetOf(w.machines[19].process.router.Status().Uplinks...))
	}
	if used.Len() < 10 {
		t.Fatalf("ten starts used only %d of the 13 relays", used.Len())
	}
}

func TestANewUplinkShowsAMemberItsCandidate(t *testing.T) {
	w := running(t, 8, slices.Concat(slices.Repeat([]uint64{40}, 8), []uint64{39})...)
	const leaf = 8
	uplinks := w.machines[leaf].process.router.Status().Uplinks
	stranger := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(uplinks, m.index) })].process
	validated := func(p *poll) bool { return p.statement.Kind == chain.Validate && p.signers.Has(stranger.index) }
	for height, end := w.nextHeight(), w.now+promised; w.now < end && !slices.ContainsFunc(w.judge.polls[height], validated); {
		w.advance() // Until it has the candidate, and before that can have been validated.
	}
	sent := stranger.router.Receive(stranger.clock(), leaf, &overlay.Sync{}).Send
	if !slices.ContainsFunc(sent, func(e overlay.Envelope) bool {
		_, is := e.Message.(*overlay.Candidate)
		return is && e.To[0] == leaf
	}) {
		t.Fatalf("it sent %+v", sent)
	}
}
