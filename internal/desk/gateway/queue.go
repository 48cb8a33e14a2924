package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022"
)

// A queued is a message that has been claimed, and has yet to be acted on. Its file stays in the inbox until then.
type queued struct {
	name string
	// seen means that the file has been glanced at, which has set txIDs and isInstruction.
	seen          bool
	txIDs         []string
	isInstruction bool
	// parsed is set if the message has been read ahead.
	parsed *arrival
}

// An arrival is a message from the inbox.
type arrival struct {
	*iso20022.Message
	number uint64
	label  string
	data   []byte
	// faults are why the message can't be parsed.
	faults iso20022.Faults
	// overtakes means that an earlier message, about other TxIds, is still waiting.
	overtakes bool
}

// readMessages acts on a turn's worth of the queue, in order. A message may have to wait: for an answer from the network,
// or for room among the instructions that are on their way. It then holds up only later messages about its own trades.
// So the gateway reads on through any backlog, to find the holds and cancellations behind it.
func (g *Gateway) readMessages() (trouble error) {
	room := min(maxUnanswered-g.withoutReceipt(), turnSize)
	others := g.readAhead(room)
	heldUp, anyWaits := map[string]bool{}, false
	g.queue = slices.DeleteFunc(g.queue, func(q *queued) (isDone bool) {
		if room <= 0 && others == 0 {
			return false
		}
		if !q.isInstruction {
			others--
		}
		if (room > 0 || !q.isInstruction) && !slices.ContainsFunc(q.txIDs, func(id string) bool { return heldUp[id] }) {
			a := g.parse(q)
			a.overtakes, q.parsed = anyWaits, nil
			switch err := g.take(*a); {
			case err == nil:
				g.Waiting.set(a.number, nil)
				g.read, room = append(g.read, q.name), room-1
				return true
			case !errors.Is(err, errWait):
				trouble = cmp.Or(trouble, err)
			}
		}
		anyWaits = true
		for _, id := range q.txIDs {
			heldUp[id] = true
		}
		return false
	})
	return trouble
}

// readAhead parses the first messages of the queue, and glances at the new ones behind those, on all cores. It returns how
// many of the queue's messages are not instructions.
func (g *Gateway) readAhead(first int) (others int) {
	var due []func()
	for i, q := range g.queue {
		if !q.seen {
			number, _ := splitName(q.name)
			g.Progress.Read = max(g.Progress.Read, number)
			g.Waiting.set(number, &struct{}{})
		}
		if i < first {
			due = append(due, func() { q.parsed = g.parse(q) })
		} else if !q.seen {
			due = append(due, func() { g.glance(q) })
		}
	}
	sideBySide(g.start, len(due), func(i int) { due[i]() })
	for _, q := range g.queue {
		if !q.isInstruction {
			others++
		}
	}
	return others
}

// parseForNextTurn parses the messages that the next turn will take or answer, while this one waits for the disk. It closes
// the channel when it has done.
func (g *Gateway) parseForNextTurn() <-chan struct{} {
	next, answered, done := g.queue[:min(len(g.queue), turnSize)], g.nextToBeAnswered(), make(chan struct{})
	g.start(func() {
		defer close(done)
		sideBySide(g.start, len(answered), func(i int) { answered[i].parsed = answered[i].source() })
		sideBySide(g.start, len(next), func(i int) { next[i].parsed = g.parse(next[i]) })
	})
	return done
}

func (g *Gateway) glance(q *queued) {
	data, _ := g.folders.readClaimed(q.name)
	if id := iso20022.GlanceAtTxID(data); id != "" {
		q.seen, q.txIDs, q.isInstruction = true, []string{id}, true
	} else {
		g.parse(q)
	}
}

func (g *Gateway) parse(q *queued) *arrival {
	if q.parsed != nil {
		return q.parsed
	}
	data, err := g.folders.readClaimed(q.name)
	a := &arrival{data: data}
	a.number, a.label = splitName(q.name)
	a.Message, a.faults = iso20022.Parse(a.data)
	if err != nil {
		g.Log.Warn("a message can't be read", "error", err)
		a.faults = faultOf("OTHR", "The file can't be opened. It must be a plain file that the gateway may read.")
	}
	q.seen, q.txIDs, q.isInstruction = true, a.TransactionIDs(), a.Kind.IsInstruction()
	return a
}

// claim adds the next messages of the inbox to the queue. A listing is used up before another is made. The longer the
// queue, whose files are in the inbox too, the more turns pass between listings.
func (g *Gateway) claim() (err error) {
	if g.sinceListing++; len(g.listed) == 0 && g.sinceListing > len(g.queue)/(2*claimSize) {
		g.sinceListing = 0
		if g.listed, err = g.folders.arrived(); err != nil {
			return err
		}
	}
	last, count := g.Progress.Read, min(len(g.listed), claimSize)
	if len(g.queue) > 0 {
		newest, _ := splitName(g.queue[len(g.queue)-1].name)
		last = max(last, newest)
	}
	claimed, err := g.folders.claim(g.listed[:count], last)
	g.listed = g.listed[count:]
	g.enqueue(claimed)
	return err
}

func (g *Gateway) enqueue(names []string) {
	for _, name := range names {
		g.queue = append(g.queue, &queued{name: name})
	}
}
