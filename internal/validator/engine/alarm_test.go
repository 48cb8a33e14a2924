package engine

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// noPeers is a Transport that reaches nobody.
type noPeers struct{ Transport }

func (noPeers) Send(stake.Index, peer.Channel, []byte) bool { return false }
func (noPeers) Keep([]stake.Index)                          {}
func (noPeers) Update(peer.Directory)                       {}
func (noPeers) Ask(string, ed25519.PrivateKey, []byte)      {}
func (noPeers) Caller() string                              { return "" }

// closable is a LedgerLink that only knows whether it has been closed.
type closable bool

func (c *closable) Send(link.Notice) {}
func (c *closable) Close()           { *c = true }

// openAlone opens validator 0 of a network. check has it check a proof, and reports whether it took the trouble.
func openAlone(n *chaintest.Network) (e *Engine, check func(stake.Index, *chain.Fork) bool) {
	vote, network := n.Secrets(n.Genesis.Validators[0].Name)
	work, now := new(heldJobs), time.UnixMilli(int64(n.Genesis.Time))
	e = must.Get(Open(Config{
		History: n.History, Founders: make([]epoch.Addresses, n.Table.Len()), Files: disk.NewMemory(), Data: "data", Transport: noPeers{}, Jobs: work, Log: quiet,
		Versions: versions.Set{chain.FirstVersion: {}},
		ReadKeys: func() ([]roster.Key, error) {
			return []roster.Key{{Vote: vote.Public(), Signer: vote, Network: network}}, nil
		},
	}, func() time.Time { return now }))
	return e, func(from stake.Index, fork *chain.Fork) bool {
		*work = nil
		if e.checkFork(from, fork); len(*work) == 0 {
			return false
		}
		must.Do((*work)[0].Work())
		(*work)[0].Done(now)
		return true
	}
}

func rivalSeals(n *chaintest.Network) *chain.Fork {
	seal := func(block byte) *chain.Certificate {
		return n.Certify(chain.Statement{Kind: chain.Seal, Height: 2, Block: chain.Hash{block}})
	}
	return &chain.Fork{Lower: seal(1), Higher: seal(2)}
}

// Before a proof is found to name an unknown table, it may have had hundreds of keys checked, or an old table rebuilt.
func TestAPeerGetsOneTryAtProvingAForkWhateverTableItNames(t *testing.T) {
	n := chaintest.New(t, []uint64{10, 10, 10, 10})
	e, check := openAlone(n)
	unknown := rivalSeals(n)
	unknown.Higher.Electorate = chain.Alone(7)
	if first, second := check(1, unknown), check(1, unknown); !first || second || e.halted() {
		t.Errorf("it checked the first: %t, and the second: %t; %v", first, second, e.stopped)
	}
	if check(2, rivalSeals(n)); !e.halted() {
		t.Error("another peer's true proof did not halt it")
	}
}

// The ledger node halted before it had the handover. It withdraws its alarm when it next starts.
func TestALedgerNodeThatRetiredKeysHaveHaltedIsStartedAgain(t *testing.T) {
	n := chaintest.New(t, []uint64{10, 10, 10, 10})
	e, check := openAlone(n)
	forged, closed := rivalSeals(n), new(closable)
	n.RetireKeys(10)
	for range 2 {
		*closed, e.ledger = false, &ledgerNode{LedgerLink: closed}
		if check(e.self, forged); !bool(*closed) || e.halted() {
			t.Errorf("the link is closed: %t; %v", *closed, e.stopped)
		}
	}
}
