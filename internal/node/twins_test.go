package node_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// isConfirmedInTime gives a transfer the 10 s that are promised.
func (n *network) isConfirmedInTime(ref string) bool {
	ctx, stop := context.WithTimeout(n.Context(), 10*time.Second)
	defer stop()
	_, err := n.client.Transfer(ctx, n.instruction(ref))
	return err == nil
}

// Both machines return just after the validator has dialled the first in vain for the fifth time, and rests for 1.6 s.
func TestADeskIsServedAfterAPowerCutOfAValidatorAndBothItsLedgerNodes(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	first := v.moveLedgerNode()
	standby := v.addStandby(first)
	first.stop()
	standby.stop()
	v.start()
	for vain := 0; vain < 5; {
		if strings.HasPrefix((<-v.ledgerEnded).Error(), "ledger.link") {
			vain++
		}
	}
	first.run(node.ServeLedgerNodes)
	standby.run(node.ServeLedgerNodes)
	if v.awaitStandby(); !n.isConfirmedInTime("after") {
		t.Errorf("everything runs, but no receipt comes, and on_standby is %s", v.metric("on_standby"))
	}
}

// loseFirstMachine starts a validator that is the whole network, and stops its first machine once the standby keeps up.
func (v *validator) loseFirstMachine(first *validator) {
	v.start()
	v.transfer("before")
	v.awaitStandby()
	v.transfer("on both")
	first.stop()
	v.awaitMetric("on_standby")
}

// The desk knows only the first machine.
func TestAFirstMachineThatStandsByPassesDesksOn(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	first := v.moveLedgerNode()
	v.addStandby(first)
	v.loseFirstMachine(first)
	first.run(node.ServeLedgerNodes)
	if n.transfer("passed on"); v.metric("on_standby") != "1" {
		t.Error("the first machine has taken over")
	}
}

func TestADeskFindsTheStandbyOfAFirstMachineThatIsGone(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	first := v.moveLedgerNode()
	standby := v.addStandby(first)
	standby.stop()
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	standby.home.Listen.API = free.Addr().String()
	n.check(free.Close())
	standby.run(node.ServeLedgerNodes)
	v.loseFirstMachine(first)
	listed, path := slices.Clone(n.cluster.Addresses), filepath.Join(t.TempDir(), "addresses.csv")
	listed[0].Standby = "https://" + standby.home.Listen.API
	n.check(config.WriteAddresses(path, listed))
	known := devnet.Network{Genesis: n.cluster.Genesis, Addresses: must.Get(config.ReadAddresses(path))}
	n.client = must.Get(client.New(client.Options{Genesis: known.Genesis, Nodes: known.Nodes([]int{0})}))
	defer n.client.Close()
	n.transfer("at the standby")
}

// A ledgerCut loses all that passes between two ledger nodes while it is set. Their validators still hear each other.
type ledgerCut struct{ atomic.Bool }

func (c *ledgerCut) Incoming(_ stake.Index, channel peer.Channel, _ []byte) (keep bool) {
	return channel == peer.Consensus || !c.Load()
}

func (c *ledgerCut) Outgoing(to stake.Index, channel peer.Channel, payload []byte) []byte {
	if !c.Incoming(to, channel, payload) {
		return nil
	}
	return payload
}

// Every Check needs both relays that are left. The cut is only around the first machine, so it ends with any takeover.
func TestAStandbyTakesOverFromALedgerNodeThatIsCutOffFromItsPeers(t *testing.T) {
	testkit.Slow(t)
	n := startNetworkOf(t, []uint64{35, 35, 30}, func(*genesis.Parameters) {})
	v, other, cut := n.validators[0], n.validators[1], new(ledgerCut)
	v.stop()
	other.stop()
	first := v.moveLedgerNode()
	v.addStandby(first)
	other.rewire = func(wiring *node.Wiring) { wiring.Tap = cut }
	v.start()
	other.start()
	n.transfer("before")
	n.validators[2].stop()
	n.transfer("with the first machine")
	v.awaitStandby()

	cut.Store(true)
	confirmed := make(chan bool, 1)
	go func() { confirmed <- n.isConfirmedInTime("during the cut") }()
	for ; len(confirmed) == 0; time.Sleep(100 * time.Millisecond) {
		cut.Store(v.metric("on_standby") != "1")
	}
	if ready := v.metric("standby_ready"); !<-confirmed {
		first.stop()
		cut.Store(false)
		n.transfer("with the standby")
		t.Errorf("no receipt came until the first machine was stopped, with standby_ready at %s", ready)
	}
}

// An install waits for that answer from each machine in turn.
func TestAStandbyThatIsReadySaysThatItIsHealthy(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	standby := v.addStandby(v.moveLedgerNode())
	standby.stop()
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	standby.home.Ledger.Admin = free.Addr().String()
	n.check(free.Close())
	v.start()
	n.transfer("before")
	standby.run(node.ServeLedgerNodes)
	v.awaitStandby()
	response := must.Get(http.Get("http://" + standby.home.Ledger.Admin + "/health"))
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("a ready standby answers %s", response.Status)
	}
}

// Bug 1562. The standby has an empty disk, and at first can fetch nothing.
func TestAStandbysMetricsHaveAFinalHeightOnlyOnceItHasCaughtUp(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v, cut := n.validators[0], new(ledgerCut)
	v.stop()
	standby := v.addStandby(v.moveLedgerNode())
	standby.stop()
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	standby.home.Ledger.Admin = free.Addr().String()
	n.check(free.Close())
	v.start()
	n.transfer("before")
	cut.Store(true)
	standby.rewire = func(wiring *node.Wiring) { wiring.Tap = cut }
	standby.run(node.ServeLedgerNodes)
	awaitPage := func(metric string) (page string) {
		for began := time.Now(); !strings.Contains(page, "\ntidewater_"+metric+" "); time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatal("it never gives", metric)
			}
			if response, err := http.Get("http://" + standby.home.Ledger.Admin + "/metrics"); err == nil {
				read, _ := io.ReadAll(response.Body)
				response.Body.Close()
				page = string(read)
			}
		}
		return page
	}
	if strings.Contains(awaitPage("pending_batches"), "\ntidewater_final_height ") {
		t.Error("it gives a height that may have fallen")
	}
	cut.Store(false)
	awaitPage("final_height")
}

// The first machine takes calls only at an address that the desk doesn't have.
func TestADeskThatCannotReachTheActiveFirstMachineIsServedByTheStandby(t *testing.T) {
	testkit.Slow(t)
	if openbug.Fails(t, 1806, "no receipt comes") {
		return
	}
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	first := v.moveLedgerNode()
	standby := v.addStandby(first)
	standby.stop()
	v.start()
	n.transfer("before")
	for first.stop(); v.metric("ledger_node_linked") != "0"; {
		time.Sleep(50 * time.Millisecond)
	}
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	first.home.Listen.API, standby.home.Listen.API = "127.0.0.1:0", free.Addr().String()
	n.check(free.Close())
	first.run(node.ServeLedgerNodes)
	v.awaitMetric("ledger_node_linked")
	standby.run(node.ServeLedgerNodes)
	v.awaitStandby()
	known := devnet.Network{Genesis: n.cluster.Genesis, Addresses: slices.Clone(n.cluster.Addresses)}
	known.Addresses[0].Standby = "https://" + standby.home.Listen.API
	n.client = must.Get(client.New(client.Options{Genesis: known.Genesis, Nodes: known.Nodes([]int{0})}))
	defer n.client.Close()
	if !n.isConfirmedInTime("at the standby") {
		t.Error("no receipt comes")
	}
}
