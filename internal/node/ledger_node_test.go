package node_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// startNetworkThatNeedsAVote leaves a bare quorum running, so nothing is ratified without validator 0. The relays are
// the first four, and a Check needs 42%, which two of them have without it.
func startNetworkThatNeedsAVote(t *testing.T) *network {
	n := startNetworkOf(t, []uint64{16, 16, 21, 22, 13, 12}, func(p *genesis.Parameters) { p.MinimumRelays = 4 })
	n.validators[1].stop()
	n.validators[5].stop()
	return n
}

func TestAValidatorVotesOnWhileItsLedgerNodeFailsAndRestartsIt(t *testing.T) {
	n := startNetworkThatNeedsAVote(t)
	v := n.validators[0]
	v.ledgerDisk.broken.Store(true)
	select {
	case err := <-v.ledgerEnded:
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("its ledger node ended with: %v", err)
		}
	case <-time.After(patience):
		t.Fatal("its ledger node runs on")
	}
	missed := n.transfer("without its ledger node")
	v.awaitOwn("0")
	v.ledgerDisk.broken.Store(false)
	v.awaitVoting(missed.Height)
}

func TestALedgerNodeWithAnAlarmHaltsAlone(t *testing.T) {
	n := startNetworkThatNeedsAVote(t)
	v := n.validators[0]
	v.stop()
	n.check(os.WriteFile(filepath.Join(v.home.Ledger.Data, datadir.AlarmFile), []byte("an earlier finding"), 0o600))
	v.start()
	v.await("halted", func(status *v1.GetNetworkResponse) bool { return strings.Contains(status.Reason, "ALARM") })
	n.transfer("needs its vote")
	v.awaitOwn("0")
}

// The chain stalls before the ledger is so far behind that it counts as catching up.
func TestALedgerNodeThatLacksAFinalBlockGivesNoPositions(t *testing.T) {
	n := startNetworkOf(t, []uint64{1, 1, 1, 1}, func(p *genesis.Parameters) { p.BlockInterval = 1000 })
	v := n.validators[0]
	v.ledgerDisk.stuck.Lock()
	defer v.ledgerDisk.stuck.Unlock()
	v.awaitOwn("1") // Its ledger may have had that block already.
	v.awaitOwn("1")
	n.validators[1].stop()
	n.validators[2].stop()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if statement, err := v.api.Positions(t.Context(), n.member); connect.CodeOf(err) == connect.CodeUnavailable {
			return
		} else if time.Since(began) > patience {
			t.Fatalf("its validator is at height %s, and it answers %v, %v", v.metric("final_height"), statement, err)
		}
	}
}

// moveLedgerNode gives a stopped validator's ledger node a home of its own, without the validator's key.
// It borrows an observer's addresses, but not its port for peers: that is the default, which all tests would share.
func (v *validator) moveLedgerNode() *validator {
	spare, err := config.Load(v.cluster.ObserverHome(0))
	v.check(err)
	v.home.Ledger.Link, v.home.Ledger.LinkKey = spare.Listen.Admin, filepath.Join(v.TempDir(), "link.key")
	v.check(config.LinkKey{Network: config.NewSeed()}.Write(v.home.Ledger.LinkKey))
	machine := &validator{network: v.network, number: v.number, home: v.home, api: v.api}
	machine.home.Paths.Key, machine.home.Paths.Data, v.home.Listen.API = "", "", spare.Listen.API
	machine.run(node.ServeLedgerNodes)
	v.Cleanup(machine.stop)
	return machine
}

// addStandby gives a stopped validator a second machine like the first, with an empty disk and ports of its own.
func (v *validator) addStandby(first *validator) *validator {
	const anyPort = "127.0.0.1:0"
	free, err := net.Listen("tcp", anyPort)
	v.check(err)
	v.home.Ledger.Standby = free.Addr().String()
	v.check(free.Close())
	standby := &validator{network: v.network, number: v.number, home: first.home}
	standby.home.Listen.API = anyPort
	standby.home.Ledger = config.Ledger{Data: v.TempDir(), Peer: anyPort, Link: v.home.Ledger.Standby, LinkKey: v.home.Ledger.LinkKey}
	standby.run(node.ServeLedgerNodes)
	v.Cleanup(standby.stop)
	return standby
}

// The validator is the whole network, so every receipt needs that ledger node.
func TestALedgerNodeOnAnotherMachineServesOnlyWhileItsValidatorIsLinked(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	v.start()
	n.transfer("across the link")

	machine.stop()
	machine.run(node.ServeLedgerNodes)
	n.transfer("after the ledger node's restart")

	v.stop()
	for began, err := time.Now(), error(nil); err == nil; _, err = machine.api.Status(t.Context()) {
		if time.Since(began) > patience {
			t.Fatal("it goes on answering without its validator")
		}
	}
	v.start()
	n.transfer("after the validator's")
}

// Every Check needs the first validator's ledger node, once the last validator has gone.
func TestAStandbyTakesOverFromALedgerNodeWhoseMachineIsLost(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 4)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	standby := v.addStandby(machine)
	v.start()
	n.transfer("before")
	n.validators[3].stop()
	n.transfer("with the first machine")

	machine.stop()
	n.transfer("with the standby")
	machine.run(node.ServeLedgerNodes)
	standby.stop()
	n.transfer("with the first machine again")
}

// Neither ledger node has enough stake to vouch for a block alone.
func TestStandbysReachEachOtherThoughTheirFirstMachinesStayDown(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 2)
	var firsts []*validator
	for _, v := range n.validators {
		v.stop()
		first := v.moveLedgerNode()
		first.stop()
		firsts, v.home.Listen.API = append(firsts, first), "127.0.0.1:0"
	}
	for i, v := range n.validators {
		standby := v.addStandby(firsts[i])
		standby.stop()
		standby.home.Listen.API = firsts[i].home.Listen.API
		standby.run(node.ServeLedgerNodes)
		v.start()
	}
	n.transfer("between standbys")
}

func (v *validator) awaitStandby() { v.awaitMetric("standby_ready") }

func (v *validator) awaitMetric(name string) {
	v.Helper()
	for began := time.Now(); v.metric(name) != "1"; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience {
			v.Fatal(name, "never gets to 1")
		}
	}
}

func TestAnArchivesStandbyStoresEachBlockOnce(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	standby := v.addStandby(machine)
	v.start()
	n.transfer("first")
	v.awaitStandby()
	settled, settledAt := n.transfer("once"), time.Now()
	machine.await("further on than a standby may lag", func(status *v1.GetNetworkResponse) bool {
		return status.Final.GetHeight() > settled.Height && time.Since(settledAt) > 9*time.Second
	})
	v.awaitStandby()
	standby.stop()
	kept := must.Get(store.Open(disk.OS{}, standby.home.Ledger.Data, store.Options{Archive: true}))
	defer kept.Close()
	for _, batch := range must.Get(kept.Batches(settled.Height)) {
		if must.Get(mempool.Decode(batch)).Signed() == nil {
			t.Error("its log lacks the signatures, so it must fetch and store the block again")
		}
	}
}

// The link to a ledger node whose disk hangs stays up.
func TestAStandbyKeepsUpWithTheChainAndTakesOverFromALedgerNodeThatHangs(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 4)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	standby := v.addStandby(machine)
	machine.stop()
	standby.stop()
	// The standby has the API that the test knows.
	machine.home.Listen.API, standby.home.Listen.API, standby.api = standby.home.Listen.API, machine.home.Listen.API, machine.api
	machine.run(node.ServeLedgerNodes)
	v.start()
	n.transfer("at first")
	v.awaitOwn("1")
	standby.run(node.ServeLedgerNodes)
	n.transfer("before")
	n.validators[3].stop()
	standby.await("following", func(status *v1.GetNetworkResponse) bool { return strings.Contains(status.Reason, "stands by") })
	if statement, err := standby.api.Positions(t.Context(), n.member); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a standby answers %v, %v", statement, err)
	}
	n.validators[1].awaitVoting(40)
	v.awaitStandby()

	machine.ledgerDisk.stuck.Lock()
	defer machine.ledgerDisk.stuck.Unlock()
	began := time.Now()
	n.transfer("while the other hangs")
	t.Log("the transfer took", time.Since(began))
	standby.awaitVoting(40)
}

// The other relay's first machine stays down, so its standby can be called only through its validator.
func TestAnOperatorHandsBackByStoppingTheStandby(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 2)
	var first, standby *validator
	for _, v := range n.validators {
		v.stop()
		first = v.moveLedgerNode()
		first.stop()
		v.home.Listen.API = "127.0.0.1:0"
		standby = v.addStandby(first)
		if v == n.validators[0] {
			nobody := must.Get(net.Listen("tcp", "127.0.0.1:0")) // Both first machines have borrowed the same address.
			defer nobody.Close()
			v.home.Ledger.Link = nobody.Addr().String()
			standby.stop()
			standby.home.Listen.API = first.home.Listen.API
			standby.run(node.ServeLedgerNodes)
		}
	}
	for _, v := range n.validators {
		v.start()
	}
	settled := n.transfer("between standbys")
	first.run(node.ServeLedgerNodes)
	v := n.validators[1]
	v.awaitStandby()
	n.transfer("while the first machine stands by")
	if v.metric("on_standby") != "1" {
		t.Error("it has handed back by itself")
	}
	standby.stop()
	first.awaitVoting(settled.Height)
	first.await("active", func(status *v1.GetNetworkResponse) bool { return status.Condition == v1.Condition_CONDITION_HEALTHY })
}

// Bug 514. The validator is the whole network, so only its first machine has what the standby has missed.
func TestAStandbyThatHasTakenOverGetsTheNewestBlocksFromItsTwin(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	first := v.moveLedgerNode()
	standby := v.addStandby(first)
	v.start()
	n.transfer("before")
	v.awaitStandby()
	standby.stop()
	missed := n.transfer("missed")
	first.awaitVoting(missed.Height + 40)
	first.stop()
	standby.home.Listen.API, first.home.Listen.API = first.home.Listen.API, standby.home.Listen.API
	standby.run(node.ServeLedgerNodes)
	v.awaitMetric("on_standby")
	first.run(node.ServeLedgerNodes)
	n.transfer("after")
}

// A lingeringLock is a disk on which a dying process keeps its lock until others have tried for it three times.
type lingeringLock struct {
	disk.OS
	held  io.Closer
	tries int
}

func (l *lingeringLock) Lock(path string) (io.Closer, error) {
	if l.tries++; l.tries == 4 {
		must.Do(l.held.Close())
	}
	return l.OS.Lock(path)
}

func TestALedgerNodeIsNotStartedUntilItsPredecessorHasGone(t *testing.T) {
	v := startNetwork(t, 1).validators[0]
	v.stop()
	v.run(func(ctx context.Context, options node.Options) error {
		options.LedgerFS = &lingeringLock{held: must.Get(datadir.Lock(disk.OS{}, v.home.Ledger.Data))}
		return node.Run(ctx, options)
	})
	v.transfer("after")
	if len(v.ledgerEnded) > 0 {
		t.Errorf("it ended with: %v", <-v.ledgerEnded)
	}
}

// A heldWriter passes nothing on while its lock is held.
type heldWriter struct {
	io.Writer
	lock *sync.Mutex
}

func (w heldWriter) Write(data []byte) (int, error) {
	w.lock.Lock()
	defer w.lock.Unlock()
	return w.Writer.Write(data)
}

func TestALedgerNodeWhoseValidatorIsSilentSaysNothingOfThePresent(t *testing.T) {
	n := startNetwork(t, 4)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	proxy, silence := must.Get(net.Listen("tcp", "127.0.0.1:0")), new(sync.Mutex)
	defer proxy.Close()
	go func() {
		for near, err := proxy.Accept(); err == nil; near, err = proxy.Accept() {
			if far, err := net.Dial("tcp", machine.home.Ledger.Link); err == nil {
				go io.Copy(near, far)
				io.Copy(heldWriter{far, silence}, near)
				far.Close()
			}
			near.Close()
		}
	}()
	v.home.Ledger.Link = proxy.Addr().String()
	v.start()
	v.awaitVoting(n.transfer("before").Height)

	silence.Lock()
	status := v.await("in doubt", func(status *v1.GetNetworkResponse) bool { return strings.Contains(status.Reason, "fallen silent") })
	_, err := v.api.Positions(t.Context(), n.member)
	silence.Unlock()
	if status.Voting || status.Condition != v1.Condition_CONDITION_CATCHING_UP || connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("it answers %v, and its status is %v", err, status)
	}
	v.awaitVoting(n.transfer("after").Height)
}

func TestASilentLinkToALedgerNodeIsMadeAfresh(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	proxy := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer proxy.Close()
	// A connection keeps the locks that it began with, one for each direction.
	var locks atomic.Pointer[[2]sync.Mutex]
	locks.Store(new([2]sync.Mutex))
	carry := func(to, from net.Conn, lock *sync.Mutex) {
		io.Copy(heldWriter{to, lock}, from)
		to.Close()
	}
	go func() {
		for near, err := proxy.Accept(); err == nil; near, err = proxy.Accept() {
			if far, err := net.Dial("tcp", machine.home.Ledger.Link); err == nil {
				go carry(near, far, &locks.Load()[0])
				go carry(far, near, &locks.Load()[1])
			} else {
				near.Close()
			}
		}
	}()
	v.home.Ledger.Link = proxy.Addr().String()
	v.start()
	n.transfer("before")
	for direction, ref := range []string{"reports are lost", "notices are lost"} {
		lock := &locks.Swap(new([2]sync.Mutex))[direction]
		lock.Lock()
		defer lock.Unlock()
		n.transfer(ref)
	}
}
