package sim

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func isAbout(rejection error, field string) bool {
	named, ok := errors.AsType[*instruction.FieldError](rejection)
	return ok && named.Field == field
}

// giveUpOn ends the wait for an order that is too old. Its signing time was drawn to be too old, or became so during
// a fault.
func (d *desks) giveUpOn(o *order) {
	if !o.answered {
		d.tooOld++
		o.signedAt = d.now
		d.finish(o)
	}
}

// checkOnce checks that no instruction was carried out twice. It goes through the whole chain, and relies on nothing
// that the real or the naive ledger remembers. No terms may have two endings if one is settled, and an archive may
// have denied only terms that have no ending.
func (w *world) checkOnce() {
	endings := map[string][]instruction.Outcome{}
	for height, leaves := range w.judge.leaves {
		for _, leaf := range leaves {
			in, _ := instruction.DecodeBody([]byte(leaf.Body)) // Only a valid instruction gets a leaf.
			terms := string(in.AppendTerms(nil))
			earlier := endings[terms]
			if in.Kind.IsProceeds() || !leaf.Outcome.Ended() || leaf.Outcome == instruction.Expired && len(earlier) == 0 {
				continue
			}
			if len(earlier) > 0 && (leaf.Outcome != instruction.RefUsed && leaf.Outcome != instruction.Expired || earlier[0] != instruction.RefUsed) {
				w.fail("%v %q of member %d was %v, and then %v at height %d", in.Kind, in.Ref, in.Sender(), earlier, leaf.Outcome, height)
			}
			endings[terms] = append(earlier, leaf.Outcome)
		}
	}
	for _, o := range w.desks.denied {
		if had := endings[string(o.AppendTerms(nil))]; len(had) > 0 {
			w.fail("an archive denied %v, which was %v", o, had)
		}
	}
}
