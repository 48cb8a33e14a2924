package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A lyingHost has consensus ratify other results than the ledger's.
type lyingHost struct{ ledgernode.Host }

func (h lyingHost) Results(block chain.Hash) (chain.Results, bool) {
	results, executed := h.Host.Results(block)
	results.State[0]++
	return results, executed
}

// The validator is a quorum by itself, so whatever it is made to vote for is ratified.
func TestAFalseRatifiedBlockHaltsALedgerNodeAcrossRestarts(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	n.transfer("before")
	v.stop()
	v.rewire = func(wiring *node.Wiring) {
		wiring.WrapHost = func(host ledgernode.Host) ledgernode.Host { return lyingHost{host} }
	}
	alarm := filepath.Join(v.home.Ledger.Data, datadir.AlarmFile)
	for range 2 {
		v.start()
		v.await("halted", func(status *v1.GetNetworkResponse) bool {
			_, err := os.Stat(alarm)
			return err == nil && strings.Contains(status.Reason, "ALARM") && !status.Voting && status.Final == nil
		})
		if _, err := v.api.Positions(t.Context(), n.member); err == nil {
			t.Error("it gives positions after the alarm")
		}
		v.stop()
		v.rewire = nil
	}
}

// The chain on this disk is sound, as it is when the false block was ratified and never became final.
func TestOnlyRemovingTheAlarmsFileLetsALedgerNodeGoOn(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	alarm := filepath.Join(v.home.Ledger.Data, datadir.AlarmFile)
	n.check(os.WriteFile(alarm, []byte("an earlier finding"), 0o600))
	v.start()
	status := v.await("halted or voting", func(status *v1.GetNetworkResponse) bool {
		return status.Voting || strings.Contains(status.Reason, "an earlier finding")
	})
	v.stop()
	if status.Voting {
		t.Fatal("it went on")
	}
	n.check(os.Remove(alarm))
	v.start()
	n.transfer("after")
}

// forkBy returns two seals of one height, each by these validators of the genesis.
func (n *network) forkBy(signers ...*validator) *chain.Fork {
	network := must.Get(epoch.NewHistory(n.cluster.Genesis, chain.BLS())).First()
	seal := func(block byte) *chain.Certificate {
		certificate := &chain.Certificate{Statement: chain.Statement{Kind: chain.Seal, Height: 2, Block: chain.Hash{block}}}
		var signatures []bls.Signature
		for _, v := range signers {
			certificate.Signers.Add(stake.Index(v.number))
			signatures = append(signatures, bls.NewSecretKey(v.firstKey().Vote).Sign(network.Message(certificate.Statement)))
		}
		certificate.Sum, _ = network.Keys.Add(signatures)
		return certificate
	}
	return &chain.Fork{Lower: seal(1), Higher: seal(2)}
}

func (v *validator) awaitFork() {
	v.Helper()
	v.await("halted for a fork", func(status *v1.GetNetworkResponse) bool {
		_, err := os.Stat(filepath.Join(v.home.Paths.Data, datadir.AlarmFile))
		return err == nil && strings.Contains(status.Reason, "ALARM") && strings.Contains(status.Reason, "two final blocks conflict") && status.Final == nil
	})
}

// stopHalted is stop for a node that may end with its alarm.
func (v *validator) stopHalted() {
	v.cancel()
	if err := <-v.ended; err != nil && !strings.Contains(err.Error(), engine.ErrAlarm.Error()) {
		v.Error(err)
	}
}

func TestOneValidatorsProofOfAForkHaltsEveryValidatorAndObserver(t *testing.T) {
	n := startNetwork(t, 4)
	observer, _ := n.startObserver()
	first := n.validators[0]
	first.stop()
	n.check(datadir.WriteFork(disk.OS{}, first.home.Paths.Data, n.forkBy(n.validators[1:]...)))
	first.start()
	all := append([]*validator{observer}, n.validators...)
	for _, v := range all {
		v.awaitFork()
	}
	for _, v := range all {
		v.stopHalted()
	}
}

func TestAnObserversProofOfAForkHaltsEveryValidator(t *testing.T) {
	n := startNetwork(t, 4)
	observer, _ := n.startObserver()
	observer.stop()
	n.check(datadir.WriteFork(disk.OS{}, observer.home.Paths.Data, n.forkBy(n.validators[1:]...)))
	observer.start()
	for _, v := range n.validators {
		v.awaitFork()
	}
	for _, v := range append([]*validator{observer}, n.validators...) {
		v.stopHalted()
	}
}

func TestTheProofOfAForkThatOperatorsHaveResolvedHaltsNobodyAgain(t *testing.T) {
	n := startNetwork(t, 4)
	for _, v := range n.validators[1:] {
		v.stop()
		v.home.History.ForksResolvedTo = 2
		v.start()
	}
	stubborn := n.validators[0]
	stubborn.stop()
	n.check(datadir.WriteFork(disk.OS{}, stubborn.home.Paths.Data, n.forkBy(n.validators...)))
	stubborn.start()
	stubborn.awaitFork()
	for _, ref := range []string{"first", "second", "third"} {
		n.transfer(ref)
	}
	stubborn.stopHalted()
}

// The liar shows its proof to every peer, and to the observer.
func TestAProofOfAForkThatLacksAQuorumHaltsNobodyElse(t *testing.T) {
	n := startNetwork(t, 4)
	liar := n.validators[0]
	liar.stop()
	n.check(datadir.WriteFork(disk.OS{}, liar.home.Paths.Data, n.forkBy(n.validators[:2]...)))
	liar.start()
	liar.awaitFork()
	_, desk := n.startObserver()
	for _, ref := range []string{"first", "second", "third"} {
		n.settleAt(desk, n.instruction(ref))
	}
	liar.stopHalted()
}

// Validator 3 sleeps while the others replace their keys, and it and its ledger node are then shown what their old keys
// have forged.
func TestAValidatorWithdrawsAnAlarmThatRetiredKeysHaveCaused(t *testing.T) {
	n := startNetwork(t, 4)
	sleeper, forged := n.validators[3], n.forkBy(n.validators[:3]...)
	sleeper.stop()
	for _, v := range n.validators[:3] {
		fresh, _, err := config.AddValidatorKey(v.home.Paths.Key, stake.Index(v.number))
		n.check(err)
		n.askAsValidator(stake.Index(v.number), v.firstKey(), fresh, epoch.Addresses{})
		v.awaitEpoch(uint32(v.number) + 1)
	}
	n.check(datadir.WriteFork(disk.OS{}, sleeper.home.Paths.Data, forged))
	n.check(datadir.WriteFork(disk.OS{}, sleeper.home.Ledger.Data, forged))
	sleeper.start()
	sleeper.awaitVoting(n.transfer("after its return").Height + 1)
}

func TestAForkThatALedgerNodeHasSeenHaltsItsValidatorAcrossRestarts(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	n.check(datadir.WriteFork(disk.OS{}, v.home.Ledger.Data, n.forkBy(v)))
	for _, alarmed := range []string{v.home.Ledger.Data, v.home.Paths.Data} {
		v.start()
		v.awaitFork()
		if v.metric("voting") != "0" || v.metric("alarm") != "1" {
			t.Errorf("voting is %s, and alarm %s", v.metric("voting"), v.metric("alarm"))
		}
		v.cancel()
		if err := <-v.ended; err != nil && !errors.Is(err, engine.ErrAlarm) {
			t.Error(err)
		}
		n.check(os.Remove(filepath.Join(alarmed, datadir.AlarmFile)))
	}
	v.start()
	n.transfer("after")
}
