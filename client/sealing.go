package client

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
)

// An envelope is sent again as it is, but for its dispatch, since relays know a copy by its bytes.
type envelope struct {
	encoded []byte
	count   int
	// dispatcher, unless it is nil, addresses each copy to its relay. sentAt is when the desk sent it, in Unix milliseconds.
	dispatcher *instruction.Signer
	sentAt     int64
	// mixed says that its instructions don't all have the same signers.
	mixed bool
}

// allButFirst is a SettleRequest's Unwanted.
func (e *envelope) allButFirst() []byte {
	bits := bytes.Repeat([]byte{0xff}, (e.count+7)/8)
	bits[0] &^= 1
	return bits
}

// enclose puts items in the envelope that has their instructions.
func (c *Client) enclose(items []*item, sealed instruction.Sealed, sentAt int64, dispatchers ...instruction.Signer) {
	e := &envelope{count: len(items), mixed: areMixed(items), sentAt: sentAt}
	e.dispatcher = items[0].dispatcher(sealed, append(slices.Clip(c.options.Dispatchers), dispatchers...))
	if e.dispatcher != nil {
		sealed = sealed.WithoutDispatch()
	}
	e.encoded = sealed.Encode()
	sealed, _ = instruction.ReadSealed(e.encoded) // so that the bodies share its memory
	for i, it := range items {
		if it.draft.Instruction != nil {
			spareInstructions.Put(it.draft.Instruction)
		}
		it.envelope, it.body, it.draft = e, sealed.Bodies[i], instruction.Draft{}
	}
}

func areMixed(items []*item) bool {
	return slices.ContainsFunc(items, func(it *item) bool { return it.cosigner() != items[0].cosigner() })
}

// spareInstructions are for drafts. An Instruction is five times the size of its body, which is all that is kept of it.
var spareInstructions = sync.Pool{New: func() any { return new(instruction.Instruction) }}

// copyForDraft shares nothing with the caller, who may change its instruction before this is signed.
func copyForDraft(in *instruction.Instruction) *instruction.Instruction {
	spare := spareInstructions.Get().(*instruction.Instruction)
	*spare = *in
	spare.TargetSender, spare.BondTerms, spare.Rights = copyOf(in.TargetSender), copyOf(in.BondTerms), copyOf(in.Rights)
	spare.Change.Priority, spare.Change.Partial = copyOf(in.Change.Priority), copyOf(in.Change.Partial)
	spare.OtherOperators, spare.Signatures = slices.Clone(in.OtherOperators), slices.Clone(in.Signatures)
	if in.Rights != nil {
		spare.Rights.Accounts, spare.Rights.Limits = slices.Clone(in.Rights.Accounts), slices.Clone(in.Rights.Limits)
	}
	return spare
}

func copyOf[Value any](value *Value) *Value {
	if value == nil {
		return nil
	}
	return new(*value)
}

// A class says which of a gathering's instructions may share an envelope. An envelope is taken or held back as a whole,
// so whatever may be at fault is kept from the rest. Nearly all are of one class.
type class struct {
	// keyVersion is that of the first key, which tells a member's users apart.
	keyVersion uint64
	// deadline is set if that is near. A relay holds an envelope back while it has one that has only just passed.
	deadline int64
	// asOf, unless it is 0, is the time that its signatures give: see SubmitAsOf.
	asOf int64
	// suspect is set once one of an envelope's keys has failed. It is one more than the cosigner's number.
	suspect uint64
	// most, unless it is 0, is how many may share an envelope.
	most int
	// alone is for one that has several cosigners, or bears a signature which the client has not made.
	alone bool
}

// fewInstructions make an envelope that finds room in any relay's express lane.
const fewInstructions = 8

func (o *order) suspect() { o.class.suspect = o.cosigner() + 1 }

func (a class) compare(b class) int {
	return cmp.Or(cmp.Compare(a.keyVersion, b.keyVersion), cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.asOf, b.asOf), cmp.Compare(a.suspect, b.suspect), cmp.Compare(a.most, b.most))
}

// seal signs those of a gathering's items that are drafts. It returns the items that are to be sent, envelope by
// envelope, and the answers for the others.
func (c *Client) seal(items []*item) (sealed []*item, answers []answer) {
	items = slices.DeleteFunc(items, func(it *item) bool {
		err := it.ctx.Err()
		if err != nil {
			answers = append(answers, it.fail(err))
		}
		return err != nil
	})
	if len(items) == 0 || items[0].envelope != nil {
		return items, answers
	}
	items = dateReleases(items, rule.NoReleaseLiftsALaterHold.HoldsIn(c.ProtocolVersion()))
	return c.sealByClass(items, make([]*item, 0, len(items)), answers)
}

func (c *Client) sealByClass(items, sealed []*item, answers []answer) ([]*item, []answer) {
	if slices.ContainsFunc(items, func(it *item) bool { return it.class != items[0].class }) {
		slices.SortStableFunc(items, func(a, b *item) int { return a.class.compare(b.class) })
	}
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].class == items[0].class && !items[0].class.alone && count != items[0].class.most {
			count++
		}
		sealed, answers = c.sealTogether(items[:count], sealed, answers)
		items = items[count:]
	}
	return sealed, answers
}

// sealTogether signs drafts in as few envelopes as can be. It appends each either to sealed, or to answers.
func (c *Client) sealTogether(items, sealed []*item, answers []answer) ([]*item, []answer) {
	for drafts, sentAt := c.draftsOf(items); len(items) > 0; {
		envelope, err := instruction.Seal(c.ChainID(), c.secrets(), drafts...)
		count := max(len(envelope.Bodies), 1)
		switch {
		case err == nil:
			c.enclose(items[:count], envelope, sentAt)
			sealed = append(sealed, items[:count]...)
		case !errors.Is(err, instruction.ErrCannotSign):
			answers = append(answers, items[0].fail(rejected(err)))
		case areMixed(items) && items[0].class.suspect == 0:
			for _, it := range items {
				it.suspect()
			}
			return c.sealByClass(items, sealed, answers)
		default: // The key may take seconds to fail, and so is not asked again for each.
			return sealed, failAll(answers, items, err)
		}
		items, drafts = items[count:], drafts[count:]
	}
	return sealed, answers
}

// draftsOf returns the items' drafts. It gives each the highest Checked that the client can vouch for, and all signers
// the time at which the last was submitted, which it returns too.
func (c *Client) draftsOf(items []*item) (_ []instruction.Draft, latest int64) {
	keys := 0
	for _, it := range items {
		latest, keys = max(latest, it.submittedAt), keys+len(it.draft.Signers)
	}
	drafts, signers, signedAt := make([]instruction.Draft, len(items)), make([]instruction.Signer, 0, keys), time.UnixMilli(cmp.Or(items[0].class.asOf, latest))
	for i, it := range items {
		c.setChecked(&it.order, it.draft.Instruction)
		for _, signer := range it.draft.Signers {
			signers = append(signers, signer.At(signedAt))
		}
		drafts[i] = instruction.Draft{Instruction: it.draft.Instruction, Signers: signers}
		signers = signers[len(signers):]
	}
	return drafts, latest
}

// signAgain moves an outstanding item, whose keys the client has, to a new envelope. It returns the item's successor.
func (c *Client) signAgain(s *submission, it *item) *item {
	in := it.instruction()
	next := c.takeOut(s, it)
	in.Signatures, next.envelope, next.body = nil, nil, nil
	next.draft = instruction.Draft{Instruction: &in, Signers: it.signers}
	c.gather(next, s.route)
	return next
}

// takeOut ends a submission's care of an outstanding item, and returns the item's successor.
func (c *Client) takeOut(s *submission, it *item) *item {
	next := it.successor()
	it.answered.Store(true) // It stays, so that the others keep their indexes.
	it.leaveTail()
	c.leaveQueue(s, it)
	return next
}
