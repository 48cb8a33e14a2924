package statement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// restartedWith returns a chain that has been restarted after some transfers, and a desk that has confirmed that.
func restartedWith(t *testing.T, refs ...string) *past {
	p := forkWith(t, refs...)
	p.restart()
	return p
}

func (p *past) restart() {
	p.stepAt(2*time.Hour, 4)
	confirmed := []genesis.Hash{p.Restart()}
	p.stepAt(3*time.Hour, 4)
	p.client.Close()
	p.client = must.Get(client.New(client.Options{Genesis: p.Genesis, Nodes: []client.Node{{Address: p.Nodes[0].Address}}, ConfirmedRestarts: confirmed}))
	must.Get(p.client.Final(p.past()))
}

func (p *past) exportText() string {
	var out strings.Builder
	must.Succeed(p.t, Export{}.Run(p.past(), p.client, p.signer(1), NewExportTable(&out)))
	return out.String()
}

func (p *past) losses(exports ...string) *Losses {
	losses := must.Get(NewLosses(p.client.Verifier(), 1))
	losses.restarts[0].Time = milliseconds(p.began.Add(2 * time.Hour))
	for _, export := range exports {
		must.Succeed(p.t, losses.AddExport(strings.NewReader(export), false))
	}
	return losses
}

func (p *past) expectLost(losses *Losses, want ...string) {
	p.t.Helper()
	found, err := losses.Find(p.past(), p.client, p.signer(1))
	var refs []string
	for _, loss := range found.Lost {
		refs = append(refs, loss.Ref)
	}
	if err != nil || !slices.Equal(slices.Compact(refs), want) {
		p.t.Errorf("%v are lost, want %v: %v", refs, want, err)
	}
}

func TestWhatWasSentAgainIsNotLostThoughItIsExportedTwice(t *testing.T) {
	before, kept := forkWith(t, "both", "again", "lost").exportText(), restartedWith(t, "both")
	kept.expectLost(kept.losses(before), "again", "lost")
	kept.Offer(kept.Transfer("again", 7).Encode())
	kept.stepAt(4*time.Hour, 4)
	kept.expectLost(kept.losses(before, kept.exportText()), "lost")
}

func TestAnExportOfRelease02ShowsWhatWasLost(t *testing.T) {
	var old strings.Builder
	for line := range strings.Lines(forkWith(t, "both", "lost").exportText()) {
		old.WriteString(strings.Join(strings.Split(line, ",")[:slices.Index(columns, "counterparty_client")+1], ",") + "\n")
	}
	kept := restartedWith(t, "both")
	kept.expectLost(kept.losses(old.String()), "lost")
}

func TestAnotherMembersExportIsRefused(t *testing.T) {
	kept := restartedWith(t, "kept")
	if err := must.Get(NewLosses(kept.client.Verifier(), 2)).AddExport(strings.NewReader(kept.exportText()), false); err == nil {
		t.Error("all of its rows would be listed as lost")
	}
}

// Two builds can give a block that both chains have different results, in its child.
func TestAReceiptOfTheLastCommonBlockCanBeLost(t *testing.T) {
	kept := restartedWith(t)
	losses := kept.losses()
	losses.restarts[0].Common, losses.common = 3, 3
	must.Succeed(t, losses.AddReceipt(receipt.Claim{Instruction: *kept.Transfer("wrong", 7), Height: 3}, losses.restarts[0]))
	kept.expectLost(losses, "wrong")
}

// Bug 1563.
func TestARowBelowTheListOfAnUntracedRestartCanBeLost(t *testing.T) {
	before, kept := forkWith(t, "both", "lost").exportText(), restartedWith(t, "both")
	losses := kept.losses()
	losses.restarts[0].Common, losses.restarts[0].MayGoDeeper, losses.common = 100, true, 100
	must.Succeed(t, losses.AddExport(strings.NewReader(before), false))
	if kept.expectLost(losses, "lost"); losses.Common() != 0 {
		t.Errorf("it vouches for all up to height %d", losses.Common())
	}
}

// Bug 1563.
func TestWithoutAnArchiveOnlyWhatAnUntracedRestartListsIsJudged(t *testing.T) {
	p := newPast(t)
	p.Chain = apitest.StartPruning(t, 1, 0, func(file *genesis.File) {
		file.Time, file.Parameters.CheckpointInterval = uint64(p.began.UnixMilli()), 8
	})
	for ref := range 60 {
		p.Offer(p.Transfer(ref, 1).Encode())
		p.stepAt(time.Hour, 2)
	}
	confirmed := []genesis.Hash{p.RestartUntraced()}
	p.stepAt(3*time.Hour, 4)
	p.client = must.Get(client.New(client.Options{Genesis: p.Genesis, Nodes: []client.Node{{Address: p.Nodes[0].Address}}, ConfirmedRestarts: confirmed}))
	defer p.client.Close()
	must.Get(p.client.Final(p.past()))
	losses := p.losses()
	restart := losses.restarts[0]
	must.Succeed(t, losses.AddReceipt(receipt.Claim{Instruction: *p.Transfer(0, 1), Height: 1}, restart))
	must.Succeed(t, losses.AddReceipt(receipt.Claim{Instruction: *p.Transfer("lost", 1), Height: restart.Base + 1}, restart))
	found, err := losses.Find(p.past(), p.client, p.signer(1))
	if err != nil || len(found.Lost) != 1 || found.Lost[0].Ref != "lost" || len(found.Unjudged) != 1 {
		t.Errorf("%d are lost, and %d unjudged: %v", len(found.Lost), len(found.Unjudged), err)
	}
}
