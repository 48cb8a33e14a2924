package replica

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The operators put up a notice of a new key for one member. Another member then replaces its own key until the notice
// lies at the end of the first 64 KiB of the checkpoint. A ledger node that restarts must still follow the chain.
func TestALedgerNodeThatRestartsDuringANoticeFollowsTheChain(t *testing.T) {
	const boundary, attacker, lost = 64 << 10, 2, 5000
	var holdings []ledger.Holding
	for number := range 20_000 {
		holdings = append(holdings, ledger.Holding{Account: instruction.Account{Member: 1, ID: fmt.Sprint(number)}, Asset: "USD", Quantity: 1000})
	}
	key := ledgertest.Key(lost, 1)
	// Each key of the attacker's moves the notice by 49 bytes, and ten places are fatal. So one of five names, each ten
	// bytes longer than the last, is sure to be hit. A validator could choose the length of its own addresses.
	for name := 1; name < 50; name += 10 {
		w := foundWorld(t, holdings, func(file *genesis.File) {
			ledgertest.Found(file)
			for id := uint64(lost - 400); id <= lost; id++ {
				file.Members = append(file.Members, genesis.Member{ID: id, Key: genesis.Key(ledgertest.Key(id, 0))})
			}
			file.Parameters.CheckpointInterval, file.Validators[0].Name = testInterval, strings.Repeat("v", name)
		})
		leader, follower := w.validator(), w.validator()
		bytesLeft := func() int {
			var state bytes.Buffer
			snapshot := leader.ledger.Snapshot()
			defer snapshot.Release()
			must.Do(snapshot.Write(&state))
			return boundary - bytes.Index(state.Bytes(), key[:]) - len(key)
		}
		announce := instruction.Instruction{Kind: instruction.AnnounceKey, Ref: "notice", Expiry: math.MaxInt64, Subject: lost, Key: key, Governance: instruction.Governance{Version: 1}}
		links := []link{leader.settle(ledgertest.Body(announce, nil, 1))}
		var replacements [][]byte
		for version := range uint64(bytesLeft()-1) / 49 {
			replace := instruction.Instruction{Kind: instruction.ReplaceKey, Ref: fmt.Sprint(version), Expiry: math.MaxInt64, By: attacker, Key: ledgertest.Key(attacker, version+1)}
			replacements = append(replacements, ledgertest.Body(replace, map[uint64]uint64{attacker: version}))
		}
		links = append(links, leader.settle(replacements...))
		for len(links) < 4*testInterval {
			links = append(links, leader.settle())
		}

		follower.follow(links[:testInterval+2])
		follower.saveCheckpoints()
		follower.losePower()
		for _, l := range links[follower.Final().Height:] {
			if err := follower.apply(l); err != nil {
				t.Fatalf("after %d keys of one member's, the notice ends %d bytes before the boundary, and the node that restarted halts: %.90s", len(replacements), bytesLeft(), err)
			}
		}
	}
}
