package link

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

var sentAt = time.UnixMilli(1_800_000_000_000)

func examples(t testing.TB) (notices []Notice, reports []Report) {
	network := chaintest.New(t, []uint64{1, 1, 1, 1})
	hash, results := chain.Hash{1}, chain.Results{Outcomes: chain.Hash{2}, State: chain.Hash{3}, Change: chain.Hash{4}}
	block := &chain.Block{Header: network.Origin.Following(1, results), Batches: []chain.Hash{hash}}
	seal := network.Certify(block.Statement(chain.Seal))
	change := &epoch.Change{Number: 1, Base: hash, Amendments: []*epoch.Amendment{{Terms: &epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 2}}}, Serial: 3}}}
	final := chain.FinalBlock{
		Block:    &chain.Block{Header: block.Header, Batches: block.Batches, Validation: seal},
		Finality: &chain.Finality{Headers: []chain.Header{block.Header, block.Closing(results)}, Validation: seal, Seal: seal},
	}
	vote := chain.Vote{Statement: seal.Statement, Signer: 2}
	forked := Forked{&chain.Fork{Lower: seal, Higher: seal, Between: []chain.Header{block.Header}}, 2}
	notices = []Notice{
		Validated{block, 3, true}, Certified{seal, 2}, Check{block, 1, sentAt.Add(-time.Second)}, Check{Candidate: block}, Canvass{}, Select{hash}, Ping{}, Knock{},
		Table{2, ed25519.NewKeyFromSeed(hash[:]), []epoch.Addresses{{Peer: "a:1", API: "a:2", Region: "east", Ledger: "a:4"}}, []*epoch.Handover{{Change: change, Header: block.Header, Seal: seal}}, true, change, "b:4"},
		Standing{condition.Stalled, "why", true, false, 1, 2, 3, 4, 5, true}, Opening{sentAt.Add(time.Second), 1},
		Attested{block.Header}, RollCall{7, stake.SetOf(1, 3)}, Caught{chain.Evidence{First: vote, Second: vote}}, Landmark{seal, 3}, forked,
		Correction{}, Correction{time.UnixMilli(1).UTC(), time.Unix(1<<40, 0).UTC()},
	}
	reports = []Report{
		Progress{true, final, false, true}, Progress{false, chain.FinalBlock{Block: new(chain.Block)}, true, false}, Executed{hash, 7, results, change},
		Verdict{hash, true}, Selection{hash, []chain.Hash{hash}, true, 1_800_000_000_000}, Want{hash, 7}, Pong{}, forked, ObserverNonce{7, chain.Nonce{1}}, Listening{"b:4"}, Recalled{block}, Reach{stake.SetOf(3, 9)},
		Barred{epoch.BarredOperators{{Member: 7, Listed: [32]byte{1}, Present: [32]byte{2}, IsSuspended: true, AsOf: 3}}},
		Pulse{Lacks: true}, Pulse{HearsNobody: true}, Serving{Address: "twin:7401"}, Knock{},
		Build{epoch.Build{Name: "0.3.1+3f2a9c1", IsFirst: true, Approval: 7}},
	}
	return notices, reports
}

func TestEveryMessageSurvivesItsEncoding(t *testing.T) {
	notices, reports := examples(t)
	for _, sent := range notices {
		r := wire.NewReader(AppendNotice(nil, sent, sentAt))
		if got := ReadNotice(r, sentAt); r.Finish() != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v (%v)", sent, got, r.Finish())
		}
	}
	for _, sent := range reports {
		r := wire.NewReader(AppendReport(nil, sent))
		if got := ReadReport(r); r.Finish() != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v (%v)", sent, got, r.Finish())
		}
	}
}

func TestATimeMeansTheSameOnAMachineWhoseClockIsWrong(t *testing.T) {
	theirs := sentAt.Add(-time.Hour)
	got := ReadNotice(wire.NewReader(AppendNotice(nil, Opening{At: sentAt.Add(time.Second)}, sentAt)), theirs)
	if wait := got.(Opening).At.Sub(theirs); wait != time.Second {
		t.Errorf("the height opens in %v", wait)
	}
}

// Reports come from the process that parses what desks send, and go to the one that has the vote key.
func FuzzReport(f *testing.F) {
	_, reports := examples(f)
	for _, report := range reports {
		f.Add(AppendReport(nil, report))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if report := ReadReport(r); r.Finish() == nil && !bytes.Equal(AppendReport(nil, report), data) {
			t.Errorf("%+v has two encodings", report)
		}
	})
}
