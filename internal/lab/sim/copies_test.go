//go:build !race

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// confineContents begins a world, and for a while lets only the holders' ledger nodes reach each other. All validators
// stay connected. It returns the transfers of that time for which the witness gives a receipt that verifies.
func confineContents(w *world, holders stake.Set, witness stake.Index, length time.Duration) (receipted []*transfer) {
	watch := w.spy()
	w.warmUp()
	watch.lets = func(from, to stake.Index, channel peer.Channel, _ []byte) bool {
		return channel == peer.Consensus || holders.Has(from) && holders.Has(to)
	}
	for i := range w.load.entries {
		w.load.entries[i] = w.machines[witness]
	}
	cutAt := w.now
	w.run(length)
	p := w.machines[witness].ledgerNode
	for _, sent := range w.load.submittedBetween(cutAt, w.now) {
		if place, final := p.ledger.Replica().Recall(&sent.Instruction); final && w.desks.verify(p, &sent.order, place) == nil {
			receipted = append(receipted, sent)
		}
	}
	watch.lets = nil
	return receipted
}

func (m *machine) loseLedger() {
	m.ledgerNode.end(false)
	m.restoreLedger(m.world.newDrive().Memory)
	m.reports.byLedgerNode = 0
}

func (w *world) isOnNoDisk(sent *transfer) bool {
	ref := append([]byte{byte(len(sent.Ref))}, sent.Ref...)
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.keeps(ref, false) })
}

func expectReceiptsToOutlast(t *testing.T, w *world, holders stake.Set, witness stake.Index) {
	receipted := confineContents(w, holders, witness, time.Minute)
	for holder := range holders.All() {
		w.machines[holder].loseLedger()
	}
	defer func() {
		if lost := slices.DeleteFunc(receipted, func(sent *transfer) bool { return !w.isOnNoDisk(sent) }); len(lost) > 0 {
			t.Errorf("%d transfers with verified receipts are on no disk", len(lost))
		}
	}()
	expectTransfer(t, w, 3*time.Minute)
}

// Relays hold 75%. Three of them, with 33%, throw their copies away. One honest relay with 4% loses its disk.
func TestAReceiptOutlastsMaliciousStakeAndOneLostDisk(t *testing.T) {
	stakes := append([]uint64{1100, 1100, 1100, 400, 1900, 1900}, slices.Repeat([]uint64{100}, 25)...)
	expectReceiptsToOutlast(t, unstarted(t, withRelays(8), stakes...), stake.SetOf(0, 1, 2, 3), 3)
}

// Nobody lies, and one relay with 45% loses its disk.
func TestAReceiptOutlastsTheDiskOfTheLargestRelay(t *testing.T) {
	expectReceiptsToOutlast(t, unstarted(t, withRelays(3), 450, 300, 190, 60), stake.SetOf(0), 0)
}

// Ledger nodes with 45% of stake confirm transfers alone, and then lose their disks, which is more than any protocol
// survives. One of them has a backup, and puts it back as "Lost blocks" in docs/recovery.md says.
func TestABackupGetsTheChainGoingWhenAllWhoCheckedItsBlocksLoseTheirDisks(t *testing.T) {
	w, holders := unstarted(t, withRelays(15), slices.Repeat([]uint64{100}, 20)...), stake.SetOf(0, 1, 2, 3, 4, 5, 6, 7, 8)
	receipted := confineContents(w, holders, 0, 15*time.Second)
	backup := w.machines[0].disk.Backup()
	for holder := range holders.All() {
		w.machines[holder].loseLedger()
	}
	w.run(time.Minute)
	for _, m := range w.machines[:15] {
		if status := m.ledgerNode.ledger.Status(); !strings.Contains(status.Reason(), "lacks blocks") || m.servesDesks() {
			t.Errorf("%v answers desks, or doesn't say what is missing: %q", m, status.Reason())
		}
	}
	w.machines[0].ledgerNode.end(false)
	w.machines[0].restoreLedger(backup)
	expectTransfer(t, w, time.Minute)
	w.run(promisedWait)
	if len(receipted) == 0 || slices.ContainsFunc(receipted, func(sent *transfer) bool { return !w.machines[14].ledgerNode.hasFinal(sent) }) {
		t.Errorf("a ledger node that was cut off lacks some of %d transfers with receipts", len(receipted))
	}
}

// Fifteen of twenty equal validators are relays. Some ledger nodes end as soon as they start, while their validators vote on.
// The others, which are just too few for a certificate, then lose their directories. They hold 35% of stake, or 40% in version 3.
func TestAReceiptOutlastsTheDisksOfTheOnlyLedgerNodesThatWorked(t *testing.T) {
	for version, working := range map[genesis.Version]int{genesis.Version3: 8, genesis.Version4: 7} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			loseTheOnlyLedgerNodesThatWorked(t, unstartedIn(t, version, withRelays(15), slices.Repeat([]uint64{100}, 20)...).warmUp(), working)
		})
	}
}

// The promise is for all that is under 37.5%.
func TestAReceiptOutlastsTheDisksOfJustUnderThePromisedStake(t *testing.T) {
	stakes := slices.Concat([]uint64{1498}, slices.Repeat([]uint64{1000}, 13), []uint64{502}, slices.Repeat([]uint64{500}, 10))
	loseTheOnlyLedgerNodesThatWorked(t, unstartedIn(t, genesis.NewestVersion, withRelays(15), stakes...).warmUp(), 7)
}

func loseTheOnlyLedgerNodesThatWorked(t *testing.T, w *world, working int) {
	until := w.now + 30*time.Second
	var keepIdle func()
	keepIdle = func() {
		for _, m := range w.relays[working:] {
			if m.ledgerNode != nil {
				m.ledgerNode.end(false)
			}
		}
		if w.now < until {
			w.after(10*time.Millisecond, keepIdle)
		}
	}
	keepIdle()
	w.run(10 * time.Second)
	sent := w.load.newTransfer()
	w.load.submit(sent)
	w.run(until - w.now)
	for _, m := range w.relays[:working] {
		m.loseLedger()
	}
	expectTransfer(t, w, 5*time.Minute)
	if sent.confirmedAt != 0 && !slices.ContainsFunc(w.relays, func(m *machine) bool { return m.ledgerNode != nil && m.ledgerNode.hasFinal(sent) }) {
		t.Errorf("no ledger node has the transfer that was confirmed at height %d", sent.height)
	}
}
