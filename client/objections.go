package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// A node objects to an instruction by rejecting it, or by saying that its receipt
// has been pruned or that it is too old. None comes with a proof, and a desk that is told "it was never
// carried out" may send it afresh. So the client believes only what credible nodes agree on, reason and all.

// jury is how many nodes must object before the client gives up on finding credible ones.
const jury = 6

// An objection is one reason, and the nodes that have given it.
type objection struct {
	reason error // a *RejectedError, ErrPruned or ErrTooOld
	nodes  stake.Set
}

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

// object notes that a node will not answer an item. Only its first reason counts.
func (s *submission) object(l *link, it *item, reason error) {
	if !it.objectors.Has(l.validator) {
		at := slices.IndexFunc(it.objections, func(o objection) bool { return gist(o.reason) == gist(reason) })
		if at < 0 {
			at, it.objections = len(it.objections), append(it.objections, objection{reason: reason})
		}
		it.objections[at].nodes.Add(l.validator)
		it.objectors.Add(l.validator)
	}
	if h := s.copyAt(l); h != nil {
		h.refused = true
	}
	s.disputed = true
}

// gist is a reason without its figures, such as heights and times, on which honest nodes may differ.
func gist(reason error) string {
	return strings.Join(strings.FieldsFunc(reason.Error(), unicode.IsDigit), "#")
}

func (it *item) wasRejectedBy(node stake.Index) bool {
	return slices.ContainsFunc(it.objections, func(o objection) bool { return o.nodes.Has(node) && errors.As(o.reason, new(*RejectedError)) })
}

// verdict gives an objection as the answer once it is credible, unless a working node that has the
// instruction might yet get it through. If there are no more nodes to ask, the answer is ErrUnconfirmed.
func (c *Client) verdict(s *submission, it *item, now time.Time) error {
	if it.objections == nil || slices.ContainsFunc(s.copies, func(h holding) bool { return h.link.working && !it.objectors.Has(h.link.validator) }) {
		return nil
	}
	untried := func(l *link) bool { return l.working && !s.tried.Has(l.validator) }
	if slices.ContainsFunc(c.links, func(l *link) bool { return l.node.Own && untried(l) }) {
		return nil // It may keep the archive, and so know more than any others.
	}
	if reason := c.credibleReason(it); reason != nil {
		return adviseOnStamp(reason, it.encoded)
	}
	if slices.ContainsFunc(c.links, untried) {
		return nil
	}
	c.callWitnesses(now)
	switch {
	case c.mayHearMore() || it.objectors.Len() < min(jury, len(c.candidates)):
		return nil
	case it.saidOpen:
		return ErrPruned // That only has the client wait, which is safe on anybody's word.
	}
	commonest := slices.MaxFunc(it.objections, func(a, b objection) int { return a.nodes.Len() - b.nodes.Len() })
	return fmt.Errorf("%w; %d of %d say %q", ErrUnconfirmed, commonest.nodes.Len(), it.objectors.Len(), commonest.reason.Error())
}

// credibleReason prefers what the desk's own node says.
func (c *Client) credibleReason(it *item) error {
	at := slices.IndexFunc(it.objections, func(o objection) bool { return c.includesOwn(o.nodes) })
	if at < 0 {
		at = slices.IndexFunc(it.objections, func(o objection) bool { return c.credible(o.nodes) })
	}
	if at < 0 {
		return nil
	}
	if rejection, rejected := errors.AsType[*RejectedError](it.objections[at].reason); rejected {
		rejection.Nodes = it.objections[at].nodes.Len()
	}
	return it.objections[at].reason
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

// recount lets copies count again once all that their nodes rejected is gone.
func (s *submission) recount() {
	s.disputed = slices.ContainsFunc(s.items, func(it *item) bool { return it.objections != nil && !it.answered.Load() })
	for i := range s.copies {
		s.copies[i].refused = s.copies[i].refused && s.disputed
	}
}
