package gateway

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// maxQuestions bounds the questions of one sort that are under way.
const maxQuestions = 256

// errWait means that a message can't be acted on yet, and that nothing has gone wrong.
var errWait = errors.New("not yet")

// questions are asked of the network beside the turns, so that a slow answer holds up only what needs it. An answer is
// forgotten at the end of the turn that reads it, since it may not stay true.
type questions[Key comparable, Answer any] map[Key]*question[Answer]

type question[Answer any] struct {
	posedAt time.Time
	done    chan struct{}
	answer  Answer
	err     error
	wasRead bool
}

// pose starts to ask, unless that has been done.
func (all questions[Key, Answer]) pose(g *Gateway, key Key, ask func(context.Context, Key) (Answer, error)) {
	if all[key] != nil || len(all) >= maxQuestions {
		return
	}
	q, ctx := &question[Answer]{posedAt: g.now(), done: make(chan struct{})}, g.running
	all[key], g.hasAsked = q, true
	g.start(func() {
		defer close(q.done)
		ctx, cancel := context.WithTimeout(ctx, networkTimeout)
		defer cancel()
		q.answer, q.err = ask(ctx, key)
	})
}

// answer poses a question, and returns errWait if it has no answer yet. Only a turn that has posed a new question waits
// at all, and for no longer than turnPatience. A message gets no answer to a question that was posed before it came.
func (all questions[Key, Answer]) answer(g *Gateway, key Key, ask func(context.Context, Key) (Answer, error)) (none Answer, _ error) {
	all.pose(g, key, ask)
	q := all[key]
	if q == nil {
		return none, errWait
	}
	if g.hasAsked {
		select {
		case <-q.done:
		case <-g.patience.Done():
		}
	}
	if !q.isDone() {
		return none, errWait
	}
	if q.wasRead = true; g.taking != nil && q.posedAt.Before(g.taking.listedAt) {
		return none, errWait
	}
	return q.answer, q.err
}

func (q *question[Answer]) isDone() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}

// endTurn forgets the answers that have been read. One that has not been gets one more turn.
func (all questions[Key, Answer]) endTurn() {
	maps.DeleteFunc(all, func(_ Key, q *question[Answer]) bool { return q.wasRead })
	for _, q := range all {
		q.wasRead = q.isDone()
	}
}

// facts are questions about the ledger's state, whose answers are kept until another block is final. A message
// gets one only once that block is fresh for it.
type facts[Key comparable, Answer any] struct {
	asked  questions[Key, fact[Answer]]
	known  map[Key]Answer
	height uint64
}

// A fact is true as of the block that was final when its question was posed. Others may have become final since.
type fact[Answer any] struct {
	answer Answer
	asOf   *receipt.Block
}

func newFacts[Key comparable, Answer any]() facts[Key, Answer] {
	return facts[Key, Answer]{asked: questions[Key, fact[Answer]]{}, known: map[Key]Answer{}}
}

func (f *facts[Key, Answer]) answer(g *Gateway, key Key, ask func(context.Context, Key) (Answer, error)) (none Answer, _ error) {
	final := g.final
	if g.taking != nil && !g.isFreshFor(g.taking) {
		return none, errWait
	}
	if f.height != final.Height {
		f.height = final.Height
		clear(f.known)
	}
	if answer, isKnown := f.known[key]; isKnown {
		return answer, nil
	}
	found, err := f.asked.answer(g, key, func(ctx context.Context, key Key) (fact[Answer], error) {
		answer, err := ask(client.AllowStale(ctx), key)
		return fact[Answer]{answer, final}, err
	})
	switch {
	case err != nil:
	case found.asOf.Height == final.Height:
		f.known[key] = found.answer
	case g.taking != nil && !g.Network.IsFresh(found.asOf, g.taking.listedAt):
		return none, errWait
	}
	return found.answer, err
}
