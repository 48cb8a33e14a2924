package statement

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestNothingIsProvenOfTheHistoryThatAMigrationGaveUp(t *testing.T) {
	p := newPast(t)
	p.stepAt(time.Hour, 6)
	p.Offer(p.Transfer("kept", 7).Encode())
	p.stepAt(day+time.Hour, 4)
	p.stepAt(5*day, 4)
	file := *p.Genesis // The nodes keep their own.
	p.client = must.Get(client.New(client.Options{Genesis: &file, Nodes: []client.Node{{Address: p.Nodes[0].Address}}}))
	defer p.client.Close()
	early, later := must.Get(p.drawDay(1, 0).MarshalProven()), must.Get(p.drawDay(1, 2).MarshalProven())
	file.Predecessor = &genesis.Predecessor{RefsSince: 4, Height: 10, Time: milliseconds(p.began.Add(3*day - time.Hour))}

	_, verifyErr := Verify(p.client.Verifier(), early)
	_, byDate := DrawBetween(p.past(), p.client, p.signer(1), p.began, p.began.Add(day))
	_, byHeight := Draw(p.past(), p.client, p.signer(1), 3, 0)
	_, endsEarly := Draw(p.past(), p.client, p.signer(1), 4, 9)
	for i, err := range []error{endsEarly, verifyErr, byDate, byHeight, Export{}.Run(p.past(), p.client, p.signer(1), NewExportTable(io.Discard))} {
		if err == nil || !strings.Contains(err.Error(), "given up") {
			t.Errorf("request %d gives %v", i, err)
		}
	}
	must.Get(Verify(p.client.Verifier(), later))
	must.Get(Draw(p.past(), p.client, p.signer(1), 4, 0))
}
