package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The node is cut off before the gift, and the query comes after that has been confirmed.
func TestAQueryIsAnsweredOnlyAsOfAFreshBlock(t *testing.T) {
	o := inMemory(t)
	o.settle()
	o.isCutOff = true
	o.send("query", messagetest.Example(t, "query.semt.021.xml"))
	o.run(3)
	o.expect("")
	o.offer(o.gift("missed", 10))
	o.step()
	o.isCutOff = false
	o.settle()
	o.expect(`
		sese.025 10
		semt.002.query 1010`)
}

// A datedNetwork judges a block by its time, as the client does.
type datedNetwork struct{ Network }

func (datedNetwork) IsFresh(block *receipt.Block, asked time.Time) bool {
	return int64(block.Time)+2000 > asked.UnixMilli()
}

// Two messages need the same answer, such as whether a bond is registered. It changes while the first one's question is under way.
func TestAMessageGetsNoAnswerThatWasTrueOnlyBeforeItCame(t *testing.T) {
	for _, sort := range []string{"question", "fact", "fact that is asked for on an old block"} {
		now, truth, underWay := morning, "old", []func(){}
		ended, end := context.WithCancel(t.Context())
		end()
		g := &Gateway{running: t.Context(), patience: ended, now: func() time.Time { return now }, start: func(work func()) { underWay = append(underWay, work) }}
		g.Network, g.final = datedNetwork{}, &receipt.Block{Height: 1, Time: uint64(now.UnixMilli())}
		plain, kept := questions[int, string]{}, newFacts[int, string]()
		take := func(message *queued) (answer string) {
			g.taking = message
			ask, said := kept.answer, truth
			if sort == "question" {
				ask = plain.answer
			}
			answer, _ = ask(g, 0, func(context.Context, int) (string, error) { return said, nil })
			return answer
		}
		endTurn := func() {
			plain.endTurn()
			kept.asked.endTurn()
			for _, work := range underWay {
				work()
			}
			underWay = nil
		}
		first, second := &queued{listedAt: now}, &queued{listedAt: now.Add(3 * time.Second)}
		if sort == "fact that is asked for on an old block" {
			now = second.listedAt
		}
		take(first)
		endTurn()
		now, truth, g.final = second.listedAt, "new", &receipt.Block{Height: 3, Time: g.final.Time + 2000}
		if answer := take(first); answer != "old" {
			t.Errorf("%s: the first message must not wait for ever, but gets %q", sort, answer)
		}
		if answer := take(second); answer == "old" {
			t.Errorf("%s: the second message gets the old answer", sort)
		}
		endTurn()
		take(second)
		if endTurn(); take(second) != "new" {
			t.Errorf("%s: the second message gets no answer of its own", sort)
		}
	}
}
