package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledgernode"
	"github.com/tidewater-clearing/tidewater/internal/validator/node"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
	"github.com/tidewater-clearing/tidewater/internal/validator/store/disk"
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
	alarm := filepath.Join(v.home.Ledger.Data, store.AlarmFile)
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
	alarm := filepath.Join(v.home.Ledger.Data, store.AlarmFile)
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

func TestAForkThatALedgerNodeHasSeenHaltsItsValidatorAcrossRestarts(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	n.check(store.WriteAlarm(disk.OS{}, v.home.Ledger.Data, chain.Fork(7, chain.Hash{1}, chain.Hash{2}).Error()))
	for _, alarmed := range []string{v.home.Ledger.Data, v.home.Paths.Data} {
		v.start()
		v.await("halted", func(status *v1.GetNetworkResponse) bool {
			_, err := os.Stat(filepath.Join(v.home.Paths.Data, store.AlarmFile))
			return err == nil && strings.Contains(status.Reason, "validator has stopped: ALARM: two final blocks conflict") && status.Final == nil
		})
		if v.metric("voting") != "0" || v.metric("alarm") != "1" {
			t.Errorf("voting is %s, and alarm %s", v.metric("voting"), v.metric("alarm"))
		}
		v.cancel()
		if err := <-v.ended; err != nil && !errors.Is(err, engine.ErrAlarm) {
			t.Error(err)
		}
		n.check(os.Remove(filepath.Join(alarmed, store.AlarmFile)))
	}
	v.start()
	n.transfer("after")
}
