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
	// seen means that it has been read before, which has set the fields below.
	seen          bool
	txIDs         []string
	isInstruction bool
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
	room, left := maxUnanswered-g.withoutReceipt(), turnSize
	heldUp, anyWaits := map[string]bool{}, false
	mustWait := func(q *queued) bool {
		return q.isInstruction && min(room, left) <= 0 || slices.ContainsFunc(q.txIDs, func(id string) bool { return heldUp[id] })
	}
	g.queue = slices.DeleteFunc(g.queue, func(q *queued) (isDone bool) {
		if !q.seen || !mustWait(q) {
			a, err := g.parse(q), errWait
			if a.overtakes = anyWaits; !mustWait(q) {
				err = g.take(a)
			}
			g.Progress.Read = max(g.Progress.Read, a.number)
			if err == nil {
				g.Waiting.set(a.number, nil)
				g.read, room, left = append(g.read, q.name), room-1, left-1
				return true
			}
			if g.Waiting.rows[a.number] == nil {
				g.Waiting.set(a.number, &struct{}{})
			}
			if !errors.Is(err, errWait) {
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

func (g *Gateway) parse(q *queued) (a arrival) {
	a.number, a.label = splitName(q.name)
	var err error
	a.data, err = g.folders.readClaimed(q.name)
	a.Message, a.faults = iso20022.Parse(a.data)
	if err != nil {
		g.Log.Warn("a message can't be read", "error", err)
		a.faults = faultOf("OTHR", "The file can't be opened. It must be a plain file that the gateway may read.")
	}
	q.seen, q.txIDs, q.isInstruction = true, a.TransactionIDs(), a.Kind == iso20022.SettlementInstruction
	return a
}

// claim adds the next messages of the inbox to the queue. A listing is used up before another is made. The longer the
// queue, whose files are in the inbox too, the more turns pass between listings.
func (g *Gateway) claim() (err error) {
	if g.sinceListing++; len(g.listed) == 0 && g.sinceListing > len(g.queue)/(8*claimSize) {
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
