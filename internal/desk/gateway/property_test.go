package gateway

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
)

var sequences = flag.Int("sequences", 200, "how many random sequences of messages to try")

// An order is an instruction, or one request. Orders that follow each other may share a message.
type order struct {
	label, txID string
	// change is toHold, toRelease or toHurry. It is empty for an order with a message of its own.
	change  string
	message []byte
	words   string
}

// A sequence is what a back office sends, about trades that are linked but never compete for bonds or for a side.
type sequence struct {
	*rand.Rand
	orders []order
	// early and late are the sides of the other member or a colleague, by our TxId. They come before our messages, and after them.
	early, late map[string]instruction.Instruction
	txIDs       []string
	// fixed are those that may not be modified or cancelled, and otherSide pairs those between own accounts.
	fixed     map[string]bool
	otherSide map[string]string
	// isTangled makes links, matches and cancellations likelier, and has the requests follow all instructions.
	// hasHub instead gives one trade both its links, among a few sales. With isAgreed all are matched, and none is cancelled.
	hasClaim, isTangled, hasHub, isAgreed, mayFix bool
	// troubles is nil on a disk that has none.
	troubles *troubles
}

func newSequence(seed uint64) *sequence {
	return &sequence{Rand: rand.New(rand.NewPCG(seed, 0)), early: map[string]instruction.Instruction{}, late: map[string]instruction.Instruction{},
		fixed: map[string]bool{}, otherSide: map[string]string{}, hasClaim: seed%4 == 0, isTangled: seed%2 == 1, hasHub: seed%4 == 3,
		isAgreed: seed%8 == 3, mayFix: seed%3 == 0}
}

// newOffice returns an office before the first message, and the TxId of its market claim, if it has one.
func (s *sequence) newOffice(t *testing.T) (o *office, claim string) {
	o = inMemory(t)
	return o, s.prepare(o)
}

func (s *sequence) prepare(o *office) (claim string) {
	o.ownTrade("false")
	if !s.hasClaim {
		return ""
	}
	o.offer(o.purchase("SHORT", 5000))
	o.sendAndSettle("short", o.sale("SHORT", "500.00", "5000"))
	o.offerAndSettle(instruction.Instruction{Kind: instruction.Coupon, Ref: "COUPON", From: instruction.Account{Member: 1, ID: "1"}, ISIN: bond, Quantity: 100,
		Currency: "USD", Amount: 1, Record: midnight.UnixMilli(), Schedule: instruction.Schedule{Due: midnight.Add(time.Hour).UnixMilli()}})
	o.now = midnight
	o.settle()
	return o.newest(func(in *instruction.Instruction) bool { return in.Kind == instruction.Claim }).Instruction.Ref
}

func (s *sequence) anyTxID() string { return s.txIDs[s.IntN(len(s.txIDs))] }

func (s *sequence) draw(o *office, claim string) {
	messages := s.drawTrades(o)
	for _, id := range s.txIDs {
		s.orders = append(s.orders, s.drawInstruction(o, id, messages[id]))
	}
	s.Shuffle(len(s.orders), func(i, j int) { s.orders[i], s.orders[j] = s.orders[j], s.orders[i] })
	if claim != "" {
		s.txIDs = append(s.txIDs, claim)
	}
	requests := []string{"hold", "hold", "release", "release", "release", "hurry", "cancel"}
	if s.isAgreed {
		requests = append(requests[:len(requests)-1], "hurry")
	} else if s.isTangled {
		requests = append(requests[1:], "cancel", "cancel")
	}
	for i := range 2 + s.IntN(10) {
		next := order{txID: s.anyTxID(), words: requests[s.IntN(len(requests))]}
		if next.change = map[string]string{"hold": toHold, "release": toRelease, "hurry": toHurry}[next.words]; next.change == "" {
			next.message = o.request(cancel, "", append(withID(fmt.Sprint("C", i)), "<SctiesSttlmTxId>.*</SctiesSttlmTxId>", "<OthrTxId><Id>"+next.txID+"</Id></OthrTxId>")...)
		}
		first := 1 + slices.IndexFunc(s.orders, func(earlier order) bool { return earlier.txID == next.txID })
		if s.isTangled {
			first = len(messages)
		}
		s.orders = slices.Insert(s.orders, first+s.IntN(1+len(s.orders)-first), next)
	}
	for i := range s.orders {
		if s.orders[i].label = fmt.Sprintf("m%02d", i); i > 0 && s.orders[i].change != "" && s.orders[i-1].change != "" && s.IntN(2) == 0 {
			s.orders[i].label = s.orders[i-1].label
		}
	}
}

func (s *sequence) drawInstruction(o *office, id string, message []byte) order {
	words, named := "instruct", []string{id}
	isPledge := strings.HasPrefix(id, "PLEDGE")
	for _, position := range []string{"WITH", "AFTE"} {
		other, isLinked := s.anyTxID(), s.IntN(4) == 0 || s.isTangled && s.IntN(3) == 0
		if s.hasHub {
			other, isLinked = s.txIDs[len(named)], id == s.txIDs[0]
		}
		if isLinked && !slices.Contains(named, other) {
			link := linked(position, other)
			if isPledge {
				link[0] = "<AcctOwnr>"
			}
			message, words, named = messagetest.Change(o, message, link...), words+" "+position+" "+other, append(named, other)
		}
	}
	if s.fixed[id] = s.mayFix && !isPledge && s.IntN(3) == 0; s.fixed[id] {
		message, words = messagetest.Change(o, message, fixed...), words+" for good"
	}
	return order{txID: id, message: message, words: words}
}

func (s *sequence) drawTrades(o *office) map[string][]byte {
	messages := map[string][]byte{}
	deliver, receive := inMemory(o.T).ownTrade("false")
	kinds, count := []string{"EARLY", "LATE", "LATE", "FREE", "PLEDGE", "LONE", "OWN", "OWN"}, 2+s.IntN(3)
	switch {
	case s.isAgreed:
		kinds, count = []string{"EARLY"}, 3
	case s.hasHub:
		kinds, count = []string{"EARLY", "LATE"}, 3
	case s.isTangled:
		kinds, count = append(kinds, "EARLY", "EARLY", "EARLY"), count+1
	}
	for i := range count {
		quantity := fmt.Sprint(10 + i)
		add := func(id string, message []byte) string {
			if id += quantity; !strings.HasPrefix(id, "PLEDGE") && s.IntN(2) == 0 {
				id, message = id+"-HELD", messagetest.Change(o, message, onHold...)
			}
			s.txIDs = append(s.txIDs, id)
			messages[id] = messagetest.Change(o, message, "<TxId>[^<]*", "<TxId>"+id, "<FaceAmt>[^<]*", "<FaceAmt>"+quantity)
			return id
		}
		switch purchase := o.purchase(quantity, uint64(10+i)); kinds[s.IntN(len(kinds))] {
		case "EARLY":
			s.early[add("EARLY", o.sale("S"))] = purchase
		case "LATE":
			s.late[add("LATE", o.sale("S"))] = purchase
		case "FREE":
			add("FREE", o.delivery("F"))
		case "PLEDGE":
			add("PLEDGE", messagetest.Example(o, "pledge.semt.013.xml"))
		case "LONE":
			s.late[add("LONE", deliver)] = o.colleaguesSide(quantity, uint64(10+i))
		default:
			from, to := add("FROM", deliver), add("TO", receive)
			s.otherSide[from], s.otherSide[to] = to, from
		}
	}
	return messages
}

func (s *sequence) under(label string) []order {
	return slices.DeleteFunc(slices.Clone(s.orders), func(each order) bool { return each.label != label })
}

func (o *office) messageFor(id string, orders ...order) []byte {
	var pairs []string
	for _, each := range orders {
		if pairs = append(pairs, each.txID, each.change); each.message != nil {
			return each.message
		}
	}
	return o.requests(id, pairs...)
}

func (s *sequence) offerAll(o *office, sides map[string]instruction.Instruction, isDue func(txID string) bool) {
	for _, id := range s.txIDs {
		if side, has := sides[id]; has && isDue(id) && o.useOf(side.Sender(), side.Ref) == nil {
			o.offer(side)
		}
	}
	o.run(2)
}

func always(string) bool { return true }

// finish brings the last sides, and the time at which a claim is paid.
func (s *sequence) finish(o *office) {
	o.needArchive, o.feedIsDown, o.calendarIsDown = nil, false, false
	o.run(3 * len(s.orders))
	o.settle()
	s.offerAll(o, s.late, always)
	o.now = o.now.Add(time.Hour)
	o.settle()
}

// endsStopped reports whether a trade is cancelled, or held after its last release.
func (s *sequence) endsStopped(id string) (isHeld bool) {
	for _, each := range s.orders {
		switch {
		case each.txID != id || s.fixed[id]:
		case each.words == "cancel" && !s.fixed[s.otherSide[id]]:
			return true
		default:
			isHeld = each.change == toHold || isHeld && each.change != toRelease
		}
	}
	return isHeld
}

// checkIsStopped fails if the member alone could have stopped a trade, which is free to settle all the same.
func (s *sequence) checkIsStopped(o *office, id string) {
	_, isAgreed := s.early[id]
	if r := o.useOf(1, id); !r.Outcome.Ended() && r.Progress.Held == 0 && !isAgreed && !instruction.IsClaimRef(id) {
		o.Errorf("%s has not been stopped, and is '%v'", id, r.Outcome)
	}
}

// playInHaste sends the messages without waiting for replies, among others, while things go wrong. It returns the replies
// of all gateways that it has had.
func (s *sequence) playInHaste(o *office) (replies []file) {
	s.offerAll(o, s.early, always)
	if stuck := s.anyTxID(); s.IntN(2) == 0 {
		o.needArchive = []string{stuck}
		o.Log("stuck:", stuck)
	}
	var sent []string
	for _, next := range s.orders {
		if o.Log(next.label, next.txID, next.words); slices.Contains(sent, next.label) {
			continue
		}
		if s.isTangled && len(sent) == len(s.txIDs) && s.IntN(2) == 0 {
			o.Log("a pause")
			o.run(2 * len(sent))
		}
		if s.fixed[next.txID] && next.message != nil && s.IntN(2) == 0 {
			o.Log("the queue sticks before it")
			o.run(4)
			o.calendarIsDown = true
		}
		sent = append(sent, next.label)
		o.send(next.label, o.messageFor(next.label, s.under(next.label)...))
		s.troubles.mayKill()
		switch mishap := s.IntN(200); {
		case mishap < 40:
			o.Log("blocks:", 1+mishap%4)
			o.run(1 + mishap%4)
		case mishap < 50:
			o.Log("restart")
			o.run(2)
			o.restart()
		case mishap < 55:
			o.Log("the history comes or goes")
			o.feedIsDown = !o.feedIsDown
		case mishap < 60:
			replies = s.replay(o, sent, replies)
		case mishap < 64:
			o.Log("backlog")
			o.run(4)
			spoilt := o.sale("SPOILT", "500.00", "0")
			for i := range turnSize + s.IntN(turnSize) {
				o.send(fmt.Sprint(next.label, "x", i), spoilt)
			}
		case mishap < 70:
			o.Log("the queue sticks or moves")
			o.run(4)
			o.calendarIsDown = !o.calendarIsDown
		}
	}
	// Whatever is stuck, each trade on the ledger must by now have been stopped as it was told to be.
	o.run(3 * len(s.orders))
	s.dropUnread(slices.Concat(replies, o.received))
	isToBeStopped := func(id string) bool { return o.useOf(1, id) != nil && s.endsStopped(id) }
	for _, id := range s.txIDs {
		if isToBeStopped(id) {
			s.checkIsStopped(o, id)
		}
	}
	s.offerAll(o, s.late, isToBeStopped)
	s.troubles.endFlow()
	s.finish(o)
	return append(replies, o.received...)
}

func repliesTo(label string, replies []file) (texts []string) {
	for _, reply := range replies {
		if strings.HasSuffix(reply.name, "."+label+messageSuffix) {
			texts = append(texts, string(reply.data))
		}
	}
	return texts
}

// replay loses the state, and sends again whatever has had no reply. It does nothing while a message has had only some,
// or once a trade has been fixed, since only the state knows that.
func (s *sequence) replay(o *office, sent []string, earlier []file) []file {
	o.run(2)
	all := slices.Concat(earlier, o.received)
	for _, label := range sent {
		if count := len(repliesTo(label, all)); count > 0 && count < len(s.under(label)) || s.fixed[s.under(label)[0].txID] {
			return earlier
		}
	}
	o.Log("replay")
	o.replayToday()
	for _, label := range sent {
		if repliesTo(label, all) == nil {
			o.send(label, o.messageFor(label, s.under(label)...))
		}
	}
	return all
}

// playInOrder carries each order out before it sends the next. It leaves out the releases that never reached the hasty
// ledger, and were said to have been withdrawn by a later hold.
func (s *sequence) playInOrder(hasty *office, replies []file) *office {
	o, _ := s.newOffice(hasty.T)
	s.offerAll(o, s.early, always)
	for i, next := range s.orders {
		if s.cameLate(next, replies) {
			continue
		}
		mark := s.markOf(i)
		wasSent := hasty.newest(func(in *instruction.Instruction) bool { return instruction.MarkIn(in.Ref) == mark }) != nil
		if next.change != toRelease || wasSent || !strings.Contains(strings.Join(repliesTo(next.label, replies), ""), "later hold") {
			o.sendAndSettle(next.label, o.withoutMetLink(o.messageFor(fmt.Sprint(i), next)))
		}
	}
	s.finish(o)
	return o
}

var afterLink = regexp.MustCompile(`<Lnkgs><PrcgPos><Cd>AFTE</Cd></PrcgPos><Ref><SctiesSttlmTxId>([^<]*)</SctiesSttlmTxId></Ref></Lnkgs>`)

// withoutMetLink leaves out an AFTE of what has settled. To wait for each order takes so long that it would come too late.
func (o *office) withoutMetLink(message []byte) []byte {
	if link := afterLink.FindSubmatch(message); link != nil && o.outcomeOf(string(link[1])) == instruction.Settled {
		return afterLink.ReplaceAll(message, nil)
	}
	return message
}

func (s *sequence) markOf(i int) string {
	label := s.orders[i].label
	return markOf(label, i-slices.IndexFunc(s.orders, func(first order) bool { return first.label == label }), s.orders[i].txID)
}

// checkOwnHolds fails if a hold that no message asked for is left on a trade that nobody is cancelling.
func (s *sequence) checkOwnHolds(o *office, id string) {
	asked := map[string]bool{}
	for i := range s.orders {
		asked[s.markOf(i)] = true
	}
	unasked := o.newest(func(in *instruction.Instruction) bool {
		return in.Kind == instruction.Hold && in.Target == id && !asked[instruction.MarkIn(in.Ref)]
	})
	if r := o.useOf(1, id); unasked != nil && !r.Outcome.Ended() && r.Progress.Cancelling == 0 {
		o.Errorf("%s was held unasked, and is '%v'", id, r.Outcome)
	}
}

func (o *office) outcomeOf(id string) instruction.Outcome {
	if r := o.useOf(1, id); r != nil {
		return r.Outcome
	}
	return 0
}

// checkReplies holds what was said of an order against how its trade has ended.
func (o *office) checkReplies(sent order, replies []file) {
	isAboutOther := func(text string) bool { return !strings.Contains(text, "Id>"+sent.txID+"<") }
	texts, outcome := slices.DeleteFunc(repliesTo(sent.label, replies), isAboutOther), o.outcomeOf(sent.txID)
	if len(texts) == 0 {
		o.Errorf("%s has no reply about %s", sent.label, sent.txID)
	}
	cameTooLate := outcome == 0 && slices.ContainsFunc(replies, func(reply file) bool {
		return !isAboutOther(string(reply.data)) && strings.Contains(string(reply.data), "has settled already")
	})
	for code, isTrue := range map[string]bool{"DSET": outcome == instruction.Settled, "DCAN": outcome.Refused(), "CANS": outcome.Refused(),
		"CANI": outcome == instruction.Cancelled, "INVL": outcome.Refused() || cameTooLate, "NRGN": outcome.Ended() || cameTooLate} {
		if !isTrue && strings.Contains(strings.Join(texts, ""), ">"+code+"<") {
			o.Errorf("%s was told %s, but %s is '%v'", sent.label, code, sent.txID, outcome)
		}
	}
	confirmations := 0
	for _, reply := range o.received {
		if text := string(reply.data); strings.Contains(text, "<AcctSvcrTxId>") && !isAboutOther(text) {
			confirmations++
		}
	}
	if confirmations > 1 || (confirmations == 1) != (outcome == instruction.Settled) {
		o.Errorf("%s is '%v', and has %d confirmations", sent.txID, outcome, confirmations)
	}
}

// check draws the orders, and plays them in haste and in order.
func (s *sequence) check(hasty *office, claim string) {
	s.draw(hasty, claim)
	replies := s.playInHaste(hasty)
	orderly := s.playInOrder(hasty, replies)
	for _, id := range s.txIDs {
		if want := orderly.outcomeOf(id); hasty.outcomeOf(id) == instruction.Settled && want != instruction.Settled {
			hasty.Errorf("%s has settled, and in order it is '%v'", id, want)
		}
		if s.fixed[id] && hasty.outcomeOf(id) == instruction.Cancelled {
			hasty.Errorf("%s may not be cancelled, and was", id)
		}
		s.checkOwnHolds(hasty, id)
	}
	for _, sent := range s.orders {
		hasty.checkReplies(sent, replies)
	}
}

func TestNothingSettlesThatWouldNotIfEachMessageWereCarriedOutBeforeTheNext(t *testing.T) {
	for seed := range uint64(*sequences) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSequence(seed)
			hasty, claim := s.newOffice(t)
			s.check(hasty, claim)
		})
	}
}
