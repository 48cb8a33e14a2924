package gateway

import (
	"context"
	"errors"
	"maps"

	"github.com/tidewater-clearing/tidewater/client"
)

// maxQuestions bounds the questions of one sort that are under way.
const maxQuestions = 256

// errWait means that a message can't be acted on yet, and that nothing has gone wrong.
var errWait = errors.New("not yet")

// questions are asked of the network beside the turns, so that a slow answer holds up only what needs it. An answer is
// forgotten at the end of the turn that reads it, since it may not stay true.
type questions[Key comparable, Answer any] map[Key]*question[Answer]

type question[Answer any] struct {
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
	q, ctx := &question[Answer]{done: make(chan struct{})}, g.running
	all[key], g.hasAsked = q, true
	g.start(func() {
		defer close(q.done)
		ctx, cancel := context.WithTimeout(ctx, networkTimeout)
		defer cancel()
		q.answer, q.err = ask(ctx, key)
	})
}

// answer poses a question, and returns errWait if it has no answer yet. Only a turn that has posed a new question waits
// at all, and for no longer than turnPatience.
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
	q.wasRead = true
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
	asked  questions[Key, Answer]
	known  map[Key]Answer
	height uint64
}

func newFacts[Key comparable, Answer any]() facts[Key, Answer] {
	return facts[Key, Answer]{asked: questions[Key, Answer]{}, known: map[Key]Answer{}}
}

func (f *facts[Key, Answer]) answer(g *Gateway, key Key, ask func(context.Context, Key) (Answer, error)) (none Answer, err error) {
	if g.taking != nil && !g.isFreshFor(g.taking) {
		return none, errWait
	}
	asOfFinal := func(ctx context.Context, key Key) (Answer, error) { return ask(client.AllowStale(ctx), key) }
	if f.height != g.final.Height {
		f.height = g.final.Height
		clear(f.known)
	}
	answer, isKnown := f.known[key]
	if !isKnown {
		if answer, err = f.asked.answer(g, key, asOfFinal); err == nil {
			f.known[key] = answer
		}
	}
	return answer, err
}
