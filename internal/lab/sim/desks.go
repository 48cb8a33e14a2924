package sim

import (
	"crypto"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/naive"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
)

// The timers.
const (
	// deskTrip is the longest one-way delay between a desk and a relay.
	deskTrip = 80 * time.Millisecond
	// resendPause is how long a desk waits for an answer before it tries another relay as well.
	resendPause = 1500 * time.Millisecond
	// issuePause is the longest between two submissions of new instructions.
	issuePause = time.Second
)

// maxPending keeps a long stall from taking most of a run's time in resending.
const maxPending = 200

// desks send random instructions of every kind until each is answered, as the API's callers do.
type desks struct {
	*world
	source *ledgertest.Source
	// opening counts the times that the desks have opened or closed. They issue new instructions while it is odd.
	opening int
	// clockless has the desks put no time in their signatures, so that a block of any date carries them out.
	clockless bool
	// signed has the body of everything that was properly signed.
	signed map[string]bool

	pending, confirmed []*order
	history            usedRefs
	// reused counts the orders whose refs other terms had used, and signedAgain those that needed a higher Checked.
	reused, signedAgain int
	// withdrawn counts those of which a cosigner had voided or used its ref.
	withdrawn   int
	receipts    int
	longestWait time.Duration
	slowest     *order
}

// An order is an instruction, and what has come of it.
type order struct {
	instruction.Instruction
	encoded  []byte
	signedAt time.Duration
	// isRandom says that no test has written it, so it may go into an envelope with others.
	isRandom bool
	// ownKey signs a petition.
	ownKey crypto.Signer
	// issuedAfter was the highest final height when it was issued.
	issuedAfter uint64
	// askedOf are the ledger nodes that took the order, and will send its receipt.
	askedOf  []*process
	answered bool
	// answers are the receipts that any relay has given for it.
	answers []answer
}

type answer struct {
	replica.Place
	leaf naive.Leaf
}

func (o *order) String() string { return fmt.Sprintf("%v %q of member %d", o.Kind, o.Ref, o.Sender()) }

// isTransfer reports whether the promise of a short wait covers the order. It doesn't cover operators' instructions
// and amendments, which may lose their authority on the way and get no outcome.
func (o *order) isTransfer() bool { return !o.Kind.ByOperators() && o.Amendment == "" }

func newDesks(w *world) desks {
	source := ledgertest.NewSource(w.random.Uint64())
	source.Schedules, source.Payouts, source.Collateral = w.Schedules, w.Schedules, w.Collateral
	source.Unordered = w.Forgetful
	return desks{world: w, source: source, signed: map[string]bool{}, history: usedRefs{uses: map[instruction.RefKey]firstUse{}}}
}

func (d *desks) open() {
	d.opening |= 1
	d.keepIssuing(d.opening)
}

func (d *desks) close() { d.opening += d.opening % 2 }

func (d *desks) keepIssuing(opening int) {
	if d.opening == opening {
		d.issue(8)
		d.after(d.upTo(issuePause), func() { d.keepIssuing(opening) })
	}
}

func (d *desks) allAnswered() bool { return len(d.pending) == 0 }

// issue sends at most so many new instructions.
func (d *desks) issue(most int) {
	if len(d.pending) >= maxPending {
		return
	}
	var orders []*order
	for _, body := range d.source.Block(most, dawn.Add(d.now+promisedWait).UnixMilli(), d.keyVersions()) {
		if in, err := instruction.DecodeBody(body); err == nil {
			if d.CosignerRefs {
				d.source.PutUnderOwnRefs(&in)
			}
			orders = append(orders, &order{Instruction: in, issuedAfter: d.judge.highest, isRandom: true})
		}
	}
	d.take(orders)
}

func (d *desks) take(orders []*order) {
	d.pending = append(d.pending, orders...)
	d.send(orders, d.random.IntN(len(d.relays)))
}

// keyVersions are the members' current ones, as of the naive ledger.
func (d *desks) keyVersions() map[uint64]uint64 {
	versions := map[uint64]uint64{}
	for id, member := range d.judge.ledger.Members {
		versions[id] = member.KeyVersion
	}
	return versions
}

// send gives a submission to the relays that accept connections, one after the other, until all of it is answered.
func (d *desks) send(orders []*order, turn int) {
	orders = slices.DeleteFunc(slices.Clone(orders), func(o *order) bool { return o.answered })
	if len(orders) == 0 {
		return
	}
	for _, o := range orders {
		d.sign(o)
	}
	running := slices.DeleteFunc(slices.Clone(d.relays), func(m *machine) bool { return m.desksNode() == nil })
	if len(running) > 0 {
		p := running[turn%len(running)].desksNode()
		p.after(d.upTo(deskTrip), func() { p.post(false, func(now time.Time) { d.submit(p, now, orders) }) })
	}
	d.after(resendPause, func() { d.send(orders, turn+1) })
}

// submit does what the API does with a submission.
func (d *desks) submit(p *process, now time.Time, orders []*order) {
	if p.ledger.StatusAt(p.clock()).Condition == condition.CatchingUp {
		return
	}
	var fresh []*order
	for _, o := range orders {
		e, rejection := instruction.ParseEnvelope(o.encoded)
		if rejection == nil {
			rejection = p.ledger.Replica().Check(e)
		}
		switch {
		case rejection != nil:
			d.rejected(p, o, rejection)
		case d.fetch(p, o):
		default:
			o.askedOf, fresh = append(o.askedOf, p), append(fresh, o)
		}
	}
	if len(fresh) > 0 {
		_ = p.ledger.Submit(now, d.dispatch(p, 0, d.enclose(fresh)), nil) // It may be overloaded, and the desk will send again anyway.
	}
}

// rejected takes a rejection as the answer only if the ledger's rules allow for one.
// Otherwise the relay is behind, or the desk's key is, and the desk tries again.
func (d *desks) rejected(p *process, o *order, rejection error) {
	d.note("%v rejects %v: %v", p, o, rejection)
	isStranger := func(member uint64) bool { _, admitted := d.judge.ledger.Members[member]; return !admitted }
	switch {
	case errors.Is(rejection, instruction.ErrBadSignature):
		d.fail("%v rejects %v: %v", p, o, rejection)
	case errors.Is(rejection, ledger.ErrCheckHistory), o.HasCosignerRefs() && hasReason(rejection, instruction.CosignAgain):
		d.consultHistory(o)
	case errors.Is(rejection, ledger.ErrUsed):
		if !d.consultHistory(o) && p.ledger.Replica().Final().Height <= d.history.height {
			d.fail("%v rejects %v: %v", p, o, rejection)
		}
	case !o.isTransfer() || isStranger(o.Sender()) || isStranger(o.From.Member) || isStranger(o.To.Member),
		o.Kind == instruction.Repay && (isStranger(o.Subject) || isAbout(rejection, "signatures")): // It is not approved.
		d.finish(o)
	}
}

func hasReason(rejection error, reason instruction.Reason) bool {
	named, ok := errors.AsType[*instruction.FieldError](rejection)
	return ok && named.Reason == reason
}

func isAbout(rejection error, field string) bool {
	named, ok := errors.AsType[*instruction.FieldError](rejection)
	return ok && named.Field == field
}

// collect takes the receipts that a relay can send now that another block is final.
func (d *desks) collect(p *process) {
	for _, o := range slices.Clone(d.pending) {
		if slices.Contains(o.askedOf, p) {
			d.fetch(p, o)
		}
	}
}

// fetch reports whether a relay knows an order to be final. If it still has the receipt, the desk verifies and keeps it.
func (d *desks) fetch(p *process, o *order) bool {
	place, final := p.ledger.Replica().Recall(&o.Instruction)
	if !final {
		return false
	}
	switch err := d.verify(p, o, place); {
	case err != nil && place.Height <= o.issuedAfter:
		o.signedAt = d.now // The order repeats an old one, whose receipt this relay can't give. Searching for an archive is no part of the promised wait.
	case err == nil && !o.answered:
		d.confirmed = append(d.confirmed, o)
		d.finish(o)
	}
	return true
}

// verify checks a receipt as a desk would. The audit compares it with the naive ledger's.
func (d *desks) verify(p *process, o *order, place replica.Place) error {
	excerpt, err := p.ledger.Replica().Excerpt(place.Height, place.Index)
	if err != nil {
		return err
	}
	d.judge.checkProof(p, excerpt.Final.Finality)
	d.judge.recordFinal(p, *excerpt.Final.Finality.Header())
	body, _ := excerpt.Leaf(place.Index)
	executed, err := instruction.DecodeBody(body)
	hash, root := merkle.Leaf(excerpt.AppendLeaf(nil, place.Index)), excerpt.Final.Finality.Results().Outcomes
	if err != nil || !executed.Answers(o.encoded) || !merkle.Verify(root, hash, place.Index, excerpt.Len(), excerpt.Path(place.Index)) {
		d.fail("%v gives a false receipt for %v", p, o)
	}
	given := answer{place, leafOf(excerpt, place.Index)}
	o.answers = append(o.answers, given)
	d.receipts++
	return nil
}

// noteWait records an order's wait if it is the longest so far. It is called when the order is answered, or a new key
// makes its signature worthless.
func (d *desks) noteWait(o *order) {
	if wait := d.now + deskTrip - o.signedAt; !o.answered && o.isTransfer() && wait > d.longestWait {
		d.longestWait, d.slowest = wait, o
	}
}

func (d *desks) finish(o *order) {
	d.noteWait(o)
	o.answered, d.pending = true, slices.DeleteFunc(d.pending, func(other *order) bool { return other == o })
}
