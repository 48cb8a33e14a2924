package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A node objects to an instruction by rejecting it, or by saying that its receipt
// has been pruned or that it is too old, which are treated alike. None comes with a proof, so one node's word is not enough.

// errStepPruned is ErrPruned for an instruction that is still open. It is no answer, but only a reason to wait.
var errStepPruned = errors.New("the newest step has been pruned")

// onObjections believes at once only what the client can check for itself.
func (c *Client) onObjections(l *link, s *submission, objections map[uint32]error) (answers []answer, _ error) {
	certain := map[uint32]error{}
	for index := range objections {
		if int64(index) >= int64(len(s.items)) {
			return nil, fmt.Errorf("%w: a rejection of nothing", ErrForged)
		}
		if fault := c.signatures.VerifyEach([][]byte{s.items[index].encoded})[0]; errors.Is(fault, instruction.ErrBadSignature) {
			certain[index] = rejected(fault)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, objection := range objections {
		switch it := s.items[index]; {
		case certain[index] != nil:
			answers = c.conclude(answers, s, it, nil, certain[index])
		case it.answered.Load(), it.parked && objection == errStepPruned:
		case it.parked:
			c.unpark(s, it)
		case objection == errStepPruned:
			it.saidOpen = true
			s.object(l, it, ErrPruned)
		default:
			s.object(l, it, objection)
		}
	}
	return answers, nil
}

// object notes that a node will not answer an item. It keeps the latest rejection.
func (s *submission) object(l *link, it *item, objection error) {
	it.objectors.Add(l.validator)
	if objection == ErrPruned || objection == ErrTooOld {
		it.objection, it.forgotten = cmp.Or(it.objection, objection), objection
		it.pruners.Add(l.validator)
	} else {
		it.objection = objection
		it.rejecters.Add(l.validator)
	}
	if h := s.copyAt(l); h != nil {
		h.refused = true
	}
	s.disputed = true
}

// verdict believes an objection once credible nodes agree on it and no working
// node that might yet get the instruction through has said otherwise. Unless an
// honest validator must be among them, every working node first gets its chance.
func (c *Client) verdict(s *submission, it *item) error {
	if it.objection == nil || !c.credible(it.objectors) {
		return nil
	}
	untried := func(l *link) bool { return l.working && !s.tried.Has(l.validator) }
	if !c.includesHonest(it.rejecters) && !c.includesHonest(it.pruners) && slices.ContainsFunc(c.links, untried) {
		return nil
	}
	for _, h := range s.copies {
		if h.link.working && !it.objectors.Has(h.link.validator) {
			return nil
		}
	}
	return adviseOnStamp(c.weigh(it), it.encoded)
}

// adviseOnStamp explains an objection to an instruction whose stamp was never set. Such instructions
// work until the network first forgets refs, so the mistake may show only long after it was made.
func adviseOnStamp(objection error, encoded []byte) error {
	rejection, rejected := errors.AsType[*RejectedError](objection)
	if objection != ErrTooOld && !(rejected && rejection.Field == "stamp") {
		return objection
	}
	if in, err := instruction.Decode(encoded); err != nil || in.Stamp != 0 {
		return objection
	}
	return fmt.Errorf("%w. Its Stamp is 0, which means 1970: set the Stamp of each new instruction to time.Now().UnixMilli(), and keep it for retries", objection)
}

// weigh says what credible objectors have agreed on. If they differ, only a side
// that must include an honest validator is believed: a liar could be on either.
func (c *Client) weigh(it *item) error {
	rejection, rejected := errors.AsType[*RejectedError](it.objection)
	if !rejected || c.includesHonest(it.pruners) {
		return it.forgotten
	}
	if it.pruners.Len() > 0 && !c.includesHonest(it.rejecters) {
		return fmt.Errorf("%w: %d no longer know of it, and %d say %s: %s", ErrDisputed, it.pruners.Len(), it.rejecters.Len(), rejection.Field, rejection.Problem)
	}
	rejection.Nodes = it.rejecters.Len()
	return rejection
}

// credible reports whether these nodes together can be taken at their word. They can if they hold so
// much stake that one must be honest. Otherwise it takes several, or all that the client was given.
func (c *Client) credible(nodes stake.Set) bool {
	const jury = 6
	return c.includesHonest(nodes) || nodes.Len() >= min(jury, len(c.candidates))
}

// includesHonest reports whether the validators hold a third of stake or more.
func (c *Client) includesHonest(nodes stake.Set) bool {
	table := c.table.network.Table
	held := table.Sum(nodes) // An observer has no stake.
	return held > table.Total()-stake.Quorum(table.Total())
}

// recount lets copies count again once all that their nodes rejected is gone.
func (s *submission) recount() {
	s.disputed = slices.ContainsFunc(s.items, func(it *item) bool { return it.objection != nil && !it.answered.Load() })
	for i := range s.copies {
		s.copies[i].refused = s.copies[i].refused && s.disputed
	}
}
