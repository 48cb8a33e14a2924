package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// An intake is one turn's pass through the queue. A message may have to wait: for an answer from the network, or for room
// among the instructions that are on their way. It then holds up only later messages under its own TxId. So the gateway reads
// on through any backlog, to find the holds and cancellations behind it. Those are tried at once. Of all else a turn tries
// only so much, so that it stays short. Whether what it has taken may be sent yet is for precedence to say.
type intake struct {
	*Gateway
	// heldUp are the TxIds of the messages that have been passed, and stopped those that the queue holds or cancels.
	// toBeHeld are those that it holds.
	heldUp, stopped, toBeHeld map[string]bool
	// room is for how many more instructions. Those before the message lastEntered need none, since all that fills the room
	// may be waiting for them.
	room        int
	lastEntered uint64
	tries       map[class]int
	// firstAbout and firstWith index so many of the unanswered entries, by TxId and by terms.
	firstAbout earliest[string]
	firstWith  earliest[side]
	indexed    int
	// unmatched has the sides that an instruction might match, for each pair of dates that has needed them.
	unmatched map[legsDue]map[side][]*instruction.Instruction
	// failing counts the messages that the network has failed, and unknownStops how many more may be tried that stop a trade
	// which has no entry.
	failing, unknownStops int
}

// Each class of messages has a turn's worth of tries, so that none can crowd out another.
type class struct {
	isInstruction, isUrgent, isRetry, isForAgent bool
	agent                                        uint64
}

// readMessages acts on a turn's worth of the queue, in order.
func (g *Gateway) readMessages() (trouble error) {
	g.turns++
	t, trouble := g.newIntake()
	g.queue = slices.DeleteFunc(g.queue, func(q *queued) (isDone bool) {
		if t.mayTry(q) && t.try(q) {
			return true
		}
		trouble = cmp.Or(trouble, unlessWaiting(q.hindrance))
		if waiting, is := q.hindrance.(awaitsAgent); is && trouble == nil && g.now().Sub(q.listedAt) > maxSilence {
			trouble = fmt.Errorf("a lock has waited for over %v for the hashes of its agent, member %d", maxSilence, waiting.agent)
		}
		for _, s := range g.untaken(q) {
			t.heldUp[s.txID] = s.txID != ""
		}
		return false
	})
	return trouble
}

func unlessWaiting(err error) error {
	if errors.Is(err, errWait) {
		return nil
	}
	return err
}

func (g *Gateway) newIntake() (_ *intake, trouble error) {
	t := &intake{Gateway: g, heldUp: make(map[string]bool, len(g.queue)), stopped: map[string]bool{}, tries: map[class]int{},
		toBeHeld: map[string]bool{}, firstAbout: earliest[string]{}, firstWith: earliest[side]{}}
	if len(g.listed) == 0 { // There may be a hold among those, and each turn that asks the nodes would put it off.
		t.room, t.unknownStops = min(maxUnanswered-g.withoutReceipt(), turnSize), maxUrgent
	}
	g.readAhead(t.room)
	for _, e := range g.unanswered {
		if e.Target == "" {
			t.lastEntered = max(t.lastEntered, e.Number)
		}
	}
	hasInstructions := false
	for _, q := range g.queue {
		if hasInstructions = hasInstructions || q.isInstruction; unlessWaiting(q.hindrance) != nil {
			t.failing++
		}
		for _, s := range q.about {
			if stops(s.kind) {
				t.stopped[s.txID] = true
			}
			if s.kind == instruction.Hold {
				t.toBeHeld[s.txID] = true
			}
		}
	}
	if hasInstructions && (t.room > 0 || t.lastEntered > 0) {
		if trouble = g.readHours(); trouble != nil {
			t.room, t.lastEntered = 0, 0
		}
	}
	return t, unlessWaiting(trouble)
}

func (t *intake) mayTry(q *queued) bool {
	c, isFree := class{isInstruction: q.isInstruction, isRetry: q.hindrance != nil}, len(q.about) == 0
	if waiting, is := q.hindrance.(awaitsAgent); is {
		c.isForAgent, c.agent = true, waiting.agent
	}
	isOfKnownTrade := false
	for _, s := range t.untaken(q) {
		if !t.heldUp[s.txID] { // An instruction is urgent only as a repeat, which stands between an open trade and its hold.
			isFree, c.isUrgent = true, c.isUrgent || t.stopped[s.txID] && (!q.isInstruction || t.entry(s.txID) != nil)
			isOfKnownTrade = isOfKnownTrade || t.entry(s.txID) != nil
		}
	}
	switch {
	case !isFree:
		return false
	case c.isUrgent && !c.isRetry && isOfKnownTrade:
		return true
	case c.isUrgent && !c.isRetry:
		t.unknownStops--
		return t.unknownStops >= 0
	case q.isInstruction && !c.isUrgent && t.room <= 0 && q.number > t.lastEntered, t.tries[c] == turnSize:
		return false
	case c.isRetry && !c.isUrgent && !t.isWorthRetrying(q):
		return false
	}
	t.tries[c]++
	return true
}

func (t *intake) isWorthRetrying(q *queued) bool {
	return t.turns >= q.retryAt && !(q.isInstruction && t.isUndecided(q.about[0].links.After, q.number))
}

// try reports whether it has finished with a message. The more have failed, the longer each pauses, so that all get their tries.
func (t *intake) try(q *queued) (isDone bool) {
	if q.hindrance = t.take(q, t); q.hindrance == nil {
		t.Waiting.set(q.number, nil)
		t.read, t.room = append(t.read, q.name), t.room-1
	} else if unlessWaiting(q.hindrance) != nil {
		q.retryAt = t.turns + 1 + 2*t.failing/turnSize
	}
	return q.hindrance == nil
}

// earliest has the lowest number of a message for each key.
type earliest[Key comparable] map[Key]uint64

func (e earliest[Key]) note(key Key, number uint64) {
	if key != *new(Key) && !e.isBefore(key, number) {
		e[key] = number
	}
}

func (e earliest[Key]) isBefore(key Key, number uint64) bool {
	first, has := e[key]
	return has && first < number
}

// isUndecided reports whether a message before some number has had no outcome yet, and is about a trade, its other side, or
// one that it is linked to.
func (t *intake) isUndecided(id string, before uint64) bool {
	trade := t.entry(id)
	if trade == nil || t.heldUp[id] {
		return t.heldUp[id]
	}
	for ; t.indexed < len(t.unanswered); t.indexed++ {
		if e := t.unanswered[t.indexed]; !e.answered() {
			about := t.subjectOf(e).txID
			t.firstAbout.note(about, e.Number)
			t.firstAbout.note(t.linked[about].With, e.Number)
			t.firstWith.note(sideOf(e.instruction()), e.Number)
		}
	}
	isAbout := func(id string) bool { return t.firstAbout.isBefore(id, before) }
	return slices.ContainsFunc([]string{id, trade.MatchedWith, t.linked[id].With, t.linked[id].After}, isAbout) ||
		trade.Outcome == instruction.Unmatched && t.firstWith.isBefore(sideOf(trade.instruction()).other(), before)
}
