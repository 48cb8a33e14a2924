package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// withSmallLeaves has 12 relays, and 8 leaves that are too small for a seat.
func withSmallLeaves(t *testing.T) *world {
	return running(t, 12, slices.Concat(slices.Repeat([]uint64{1_000_000}, 12), slices.Repeat([]uint64{1}, 8))...)
}

// traced returns every message of the next while.
func traced(w *world, length time.Duration) string {
	var trace bytes.Buffer
	w.trace, w.messages = &trace, true
	w.run(length)
	w.trace, w.messages = nil, false
	return trace.String()
}

// copiesTo counts the messages of a trace that go to a validator and start with some words.
func copiesTo(trace, validator, words string) (count int) {
	for line := range strings.Lines(trace) {
		_, addressed, _ := strings.Cut(line, "-> [")
		to, message, _ := strings.Cut(addressed, "]: ")
		if strings.HasPrefix(message, words) && slices.Contains(strings.Fields(to), validator) {
			count++
		}
	}
	return count
}

func TestALeafGetsOneCopyOfABlockAndEveryUplinksWarrant(t *testing.T) {
	w := withSmallLeaves(t)
	const heights = 5
	trace := traced(w, heights*w.parameters.BlockInterval.Duration())
	blocks, warrants := copiesTo(trace, "19", "preview")+copiesTo(trace, "19", "warranted"), copiesTo(trace, "19", "certificate of validate")
	if blocks != heights || warrants != heights*int(w.parameters.Uplinks) {
		t.Fatalf("%d blocks and %d warrants in %d heights", blocks, warrants, heights)
	}
}

func TestAnUplinkThatWithholdsPreviewsIsPassedOver(t *testing.T) {
	w := withSmallLeaves(t)
	leaf := w.machines[19].process
	asked := func(trace string, relay stake.Index) int {
		return strings.Count(trace, fmt.Sprintf("v19 -> [%d]: PreviewRequest", relay))
	}
	uplinks, earlier := leaf.core.Status().Uplinks, traced(w, 2*time.Second)
	quickest := uplinks[slices.IndexFunc(uplinks, func(relay stake.Index) bool { return asked(earlier, relay) > 0 })]
	w.corrupt(w.machines[quickest], conduct{blocksSeal: true})
	trace := traced(w, 20*time.Second)
	if !strings.Contains(trace, fmt.Sprintf("v19 -> %v: request for block", uplinks)) {
		t.Error("it did not ask all its uplinks for the block")
	}
	if times := asked(trace, quickest); times != 1 || leaf.final.Height+2 < w.judge.highestAttested {
		t.Fatalf("it was asked %d times, and the leaf is at height %d of %d", times, leaf.final.Height, w.judge.highestAttested)
	}
}

func TestAPreviewIsNotSignedForAndAFalseOneDoesNoHarm(t *testing.T) {
	w := withSmallLeaves(t)
	leaf := w.machines[19].process
	w.run(1010 * time.Millisecond) // The height has just opened, so it has a previewer.
	height := leaf.core.Status().Ratified + 1
	for n := range uint64(100) {
		block := &chain.Block{Header: chain.Header{Height: height, Time: n, Contents: chain.ContentsHash(nil)}}
		for _, relay := range leaf.core.Status().Uplinks {
			if effects := leaf.core.Receive(leaf.clock(), relay, &consensus.Preview{Block: block}); len(effects.Save)+len(effects.Fetch) > 0 {
				t.Fatalf("%+v", effects)
			}
		}
	}
	expect(t, w, promised, "the leaf makes the height final", func() bool { return leaf.final.Height >= height })
}

// Once the outlook has come, a leaf without a seat has no vote to await an answer to.
func TestALeafThatLosesEveryUplinkAtTheOpeningSoonHasOthers(t *testing.T) {
	w := withSmallLeaves(t)
	w.run(1020 * time.Millisecond)
	leaf := w.machines[19].process
	lost := leaf.core.Status().Uplinks
	w.drop(stake.SetOf(lost...), false)
	expect(t, w, time.Second, "it has new uplinks", func() bool { return !slices.Equal(leaf.core.Status().Uplinks, lost) })
}

func TestANewUplinkShowsAMemberItsCandidate(t *testing.T) {
	w := running(t, 8, slices.Concat(slices.Repeat([]uint64{40}, 8), []uint64{39})...)
	const leaf = 8
	uplinks := w.machines[leaf].process.core.Status().Uplinks
	stranger := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(uplinks, m.index) })].process
	validated := func(p *poll) bool { return p.statement.Kind == chain.Validate && p.signers.Has(stranger.index) }
	for height, end := w.nextHeight(), w.now+promised; w.now < end && !slices.ContainsFunc(w.judge.polls[height], validated); {
		w.advance() // Until it has the candidate, and before that can have a warrant.
	}
	sent := stranger.core.Receive(stranger.clock(), leaf, &consensus.Position{}).Send
	if !slices.ContainsFunc(sent, func(e consensus.Envelope) bool {
		_, is := e.Message.(*consensus.Candidate)
		return is && e.To[0] == leaf
	}) {
		t.Fatalf("it sent %+v", sent)
	}
}
