package client

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A backlog gathers rows on a clock of its own. Their refs sort in the order in which they were given.
type backlog struct {
	*Client
	now     time.Time
	given   []instruction.Instruction
	decided map[string]int64
}

func newBacklog(t *testing.T) *backlog {
	b := &backlog{Client: offlineClient(), now: time.UnixMilli(1_800_000_000_000), decided: map[string]int64{}}
	b.ctx, b.network, b.newest = t.Context(), b.table.network, &receipt.Block{Time: math.MaxInt64} // Nothing is withheld.
	b.simulation = &Simulation{Now: func() time.Time { return b.now }, After: func(time.Duration, func()) {}}
	return b
}

// give takes a row that was decided so long ago, or a plain one if that is negative.
func (b *backlog) give(t *testing.T, kind instruction.Kind, target string, age time.Duration) {
	in, done := instruction.Instruction{Kind: kind, By: 1, Ref: fmt.Sprintf("%02d", len(b.given)), Target: target}, func(*receipt.Receipt, error) {}
	if kind == instruction.Modify {
		in.Change.Partial = new(true)
	}
	b.given, b.decided[in.Ref] = append(b.given, in), b.now.Add(-max(age, 0)).UnixMilli()
	if age < 0 {
		must.Succeed(t, b.SubmitForFirst(t.Context(), &in, done, SignWith(payer)))
	} else {
		must.Succeed(t, b.SubmitAsOf(t.Context(), &in, b.now.Add(-age), done, SignWith(payer)))
	}
}

// envelopes seals what has been gathered.
func (b *backlog) envelopes(t *testing.T, holdsAreDated bool) (all [][]instruction.Instruction) {
	sealed, failed := b.sealByClass(dateReleases(b.gatherings[platform{sender: 1}].items, holdsAreDated), nil, nil)
	if answered := count(sealed, func(it *item) bool { return !it.isStandIn }); len(failed) > 0 || answered != len(b.given) {
		t.Fatalf("%d of %d will be answered, and %d have failed", answered, len(b.given), len(failed))
	}
	for i, it := range sealed {
		if i == 0 || it.envelope != sealed[i-1].envelope {
			all = append(all, nil)
		}
		all[len(all)-1] = append(all[len(all)-1], it.instruction())
	}
	return all
}

// judgeLanding lets the envelopes land in their order, and returns what went wrong for one trade.
func (b *backlog) judgeLanding(envelopes [][]instruction.Instruction, target string, holdsAreDated bool) error {
	ran, heldAt, lastHold, lastRelease := map[string]bool{}, int64(0), int64(0), int64(0)
	for _, in := range slices.Concat(envelopes...) {
		if in.Target != target || ran[in.Ref] {
			continue
		}
		ran[in.Ref] = true
		for _, earlier := range b.given {
			mayBePassed := holdsAreDated && (earlier.Kind == instruction.Hold || earlier.Kind == instruction.Release)
			if earlier.Target == target && earlier.Ref < in.Ref && !ran[earlier.Ref] && !mayBePassed {
				return fmt.Errorf("the %v %s has passed the %v %s", in.Kind, in.Ref, earlier.Kind, earlier.Ref)
			}
		}
		switch late := in.SignedAt() - b.decided[in.Ref]; {
		case in.Kind == instruction.Hold:
			heldAt, lastHold = max(heldAt, in.SignedAt()), max(lastHold, b.decided[in.Ref])
		case in.Kind != instruction.Release:
		case late > releaseSlack:
			return fmt.Errorf("the release %s is signed %d ms late", in.Ref, late)
		default:
			if lastRelease = max(lastRelease, b.decided[in.Ref]); in.SignedAt() >= heldAt {
				heldAt = 0
			}
		}
	}
	if holdsAreDated && lastHold > lastRelease && heldAt < lastHold {
		return fmt.Errorf("the last word was a hold at %d, but the trade is held as of %d", lastHold, heldAt)
	}
	for _, in := range slices.Backward(b.given) {
		if in.Target == target && in.Kind == instruction.Hold {
			break
		} else if in.Target == target && in.Kind == instruction.Release && b.decided[in.Ref] >= lastHold && heldAt != 0 {
			return fmt.Errorf("the last word was the release %s, but the trade is held", in.Ref)
		}
	}
	return nil
}

// Bug 1855. Envelopes may arrive in any order.
func TestWhatIsGatheredAboutOneTradeSharesAnEnvelopeAndPostdatesNoRelease(t *testing.T) {
	kinds := []instruction.Kind{instruction.Hold, instruction.Hold, instruction.Release, instruction.Release, instruction.Cancel, instruction.Modify}
	ages := []time.Duration{-1, -1, -1, -1, -1, -1, 0, 400 * time.Millisecond, 3 * time.Second}
	for seed := range uint64(400) {
		random, b, holdsAreDated := rand.New(rand.NewPCG(seed, 1855)), newBacklog(t), seed%4 != 0
		for range 12 {
			b.give(t, kinds[random.IntN(len(kinds))], fmt.Sprint("T", random.IntN(3)), ages[random.IntN(len(ages))])
			b.now = b.now.Add(time.Duration(random.IntN(900)) * time.Millisecond)
		}
		envelopes := b.envelopes(t, holdsAreDated)
		for landing := range 30 {
			random.Shuffle(len(envelopes), func(i, j int) { envelopes[i], envelopes[j] = envelopes[j], envelopes[i] })
			if err := b.judgeLanding(envelopes, fmt.Sprint("T", landing%3), holdsAreDated); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

// datedInABacklog dates items about one trade that were given 5 s apart. It returns the kinds that have the last one's time, and that time.
func datedInABacklog(kinds ...instruction.Kind) (together []instruction.Kind, asOf int64) {
	var items []*item
	for i, kind := range kinds {
		items = append(items, &item{order: order{submittedAt: int64(1 + 5000*i)}, draft: instruction.Draft{Instruction: &instruction.Instruction{Kind: kind}}})
	}
	last := items[len(items)-1]
	for _, it := range dateReleases(items, true) {
		if it.class == last.class {
			together = append(together, it.draft.Kind)
		}
	}
	return together, last.class.asOf
}

func TestNoHoldLeavesTheEnvelopeOfItsOwnTradeOrAnApproval(t *testing.T) {
	for _, kind := range []instruction.Kind{instruction.DVP, instruction.Approve} {
		if together, _ := datedInABacklog(kind, instruction.Release, instruction.Hold); together[0] != kind {
			t.Errorf("the hold may pass a %v", kind)
		}
	}
}

func TestModificationsAroundAHoldKeepTheirOrder(t *testing.T) {
	if together, _ := datedInABacklog(instruction.Modify, instruction.Release, instruction.Hold, instruction.Modify); together[0] != instruction.Modify {
		t.Errorf("the second modification may pass the first, in an envelope of %v", together)
	}
}

func TestAHoldBehindItsOwnTradeAndAReleaseKeepsItsTime(t *testing.T) {
	if _, asOf := datedInABacklog(instruction.DVP, instruction.Release, instruction.Hold); asOf != 0 {
		t.Errorf("the hold is dated back to %d", asOf)
	}
}
