package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
)

func TestANewGatewayAnswersBeforeItHasAnnouncedAllAllegementsAndOmitsNone(t *testing.T) {
	const count = 2*turnSize + 1
	o := inMemory(t)
	for i := range count {
		o.offer(o.purchase(fmt.Sprint("P", i), 1))
	}
	o.settle()
	o.loseState()
	o.send("a", []byte("<junk/>"))
	o.turn()
	if o.collect(); len(o.received) > turnSize+1 {
		t.Errorf("its first turn wrote %d files", len(o.received))
	}
	o.restart()
	for range 3 {
		o.settle()
	}
	if notices := strings.Count(o.summary(), "sese.028"); notices != count || len(o.received) != count+1 {
		t.Errorf("it has written %d notices, and %d files", notices, len(o.received))
	}
}

func TestAListedTradeRestsThroughARestartUntilItIsAskedFor(t *testing.T) {
	o := inMemory(t)
	o.sendAndSettle("a", o.sale("S"))
	o.sendAndSettle("b", o.sale("T"))
	o.loseState()
	o.settle()
	if o.restart(); len(o.gateway.Entries.rows) != 0 || len(o.gateway.Resting.rows) != 2 {
		t.Fatalf("%v are awake, and %v rest", o.gateway.Entries.keys(), o.gateway.Resting.keys())
	}
	o.sendAndSettle("c", o.request(cancel, "S"))
	o.expectOnLedger("S", instruction.Cancelled)
	if o.restart(); o.gateway.entry("S") != nil || o.gateway.entry("T").Outcome != instruction.Unmatched {
		t.Errorf("it has %v and %v", o.gateway.Entries.keys(), o.gateway.Resting.keys())
	}
}
