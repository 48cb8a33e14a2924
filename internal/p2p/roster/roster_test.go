package roster

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// found has the relays 0 and 1, the leaf 2, and 3 with no stake yet.
func found(t testing.TB) (n *chaintest.Network, genesisOnly *epoch.History) {
	n = chaintest.New(t, []uint64{50, 40, 10, 0}, ledgertest.Found, func(file *genesis.File) { file.Parameters.MinimumRelays = 1 })
	return n, n.History.Fork()
}

func setStakes(n *chaintest.Network, terms *epoch.SetStakes) *epoch.Amendment {
	return n.Approve(terms, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
}

func keyOf(n *chaintest.Network, name string) Key {
	vote, network := n.Secrets(name)
	return Key{vote.Public(), vote, network, epoch.Purpose{}}
}

func TestWhoJoinsIsLetInEarlyAndWhoLeavesIsKeptLate(t *testing.T) {
	n, _ := found(t)
	r := New(n.History, nil)
	expect := func(when string, relays []stake.Index, admitted ...stake.Index) {
		t.Helper()
		var linked []stake.Index
		for index, listed := range r.Directory(0, []Key{keyOf(n, "validator-0")}).Peers {
			if len(listed.Keys) > 0 {
				linked = append(linked, stake.Index(index))
			}
		}
		if got := slices.Sorted(slices.Values(r.Relays)); !slices.Equal(got, relays) || !slices.Equal(linked, admitted) {
			t.Errorf("%s: the relays are %v, and %v get links", when, got, linked)
		}
	}
	expect("at first", []stake.Index{0, 1}, 0, 1, 2, 3)
	change := n.Propose(setStakes(n, &epoch.SetStakes{Newcomers: []epoch.Newcomer{n.Newcomer("new", 50)}, Stakes: []epoch.Stake{{Validator: 1}}}))
	r = r.Next(0, change.Number)
	expect("proposed", []stake.Index{0, 1, 4}, 0, 1, 2, 3, 4)
	r = r.Next(0, 0)
	if r.Admits(4) {
		t.Error("a newcomer is still admitted once its change is withdrawn")
	}
	must.Succeed(t, n.History.Extend(n.Handover(change, 10)))
	r = r.Next(chain.Jointly(1), 0)
	expect("handed over", []stake.Index{0, 1, 4}, 0, 1, 2, 3, 4)
	r = r.Next(chain.Alone(1), 0)
	expect("done", []stake.Index{0, 4}, 0, 2, 3, 4)
	if r.Admits(1) || !r.Admits(3) {
		t.Errorf("one that has retired is admitted: %t, and one that awaits its stake: %t", r.Admits(1), r.Admits(3))
	}
}

func TestAReplacedKeyIsShownUntilTheHandoverAndThenGetsOnlyIntroductions(t *testing.T) {
	n, _ := found(t)
	keys := []Key{keyOf(n, "validator-0"), keyOf(n, "second")}
	old, fresh := genesis.Key(keys[0].Network[32:]), genesis.Key(keys[1].Network[32:])
	change := n.Propose(n.Rotate(0, "second", func(terms *epoch.RotateKeys) { terms.Addresses.Peer = "there:1" }))
	r := New(n.History, []epoch.Addresses{{Peer: "here:1"}}).Next(0, change.Number)
	d := r.Directory(0, keys)
	if !d.Key.Equal(keys[0].Network) || len(d.Peers[0].Keys) != 2 || !slices.Equal(d.Peers[0].Addresses, []string{"here:1", "there:1"}) {
		t.Errorf("while it is proposed: %+v", d.Peers[0])
	}
	if !r.Lacks(0, keys[:1]) || r.Lacks(0, keys) {
		t.Error("it is wrong about which keys are needed")
	}
	must.Succeed(t, n.History.Extend(n.Handover(change, 10)))
	d = r.Next(chain.Alone(1), 0).Directory(0, keys)
	if _, former := d.Former[old]; !former || !d.Key.Equal(keys[1].Network) || !slices.Equal(d.Peers[0].Keys, []genesis.Key{fresh}) {
		t.Errorf("afterwards: %+v", d.Peers[0])
	}
}

func changeThrice(n *chaintest.Network) {
	for step := range uint64(3) {
		n.Change(10*step+10, setStakes(n, &epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 2, Amount: 11 + step}}}))
	}
}

func TestADamagedHandoverCostsNoOther(t *testing.T) {
	n, genesisOnly := found(t)
	files, log := disk.NewMemory(), slog.New(slog.DiscardHandler)
	saved := must.Get(OpenHandovers(files, "/data", n.History, log))
	changeThrice(n)
	must.Succeed(t, saved.Save())
	files.CutPower()
	files.Damage("/data/handovers/0000000002", 50)
	history := genesisOnly.Fork()
	reopened := must.Get(OpenHandovers(files, "/data", history, log))
	if got := history.Latest().Number; got != 1 {
		t.Fatalf("it starts in epoch %d", got)
	}
	must.Succeed(t, errors.Join(history.Extend(n.History.Handovers(1, 1)[0]), reopened.Resume(), reopened.Save()))
	again := genesisOnly.Fork()
	must.Get(OpenHandovers(files, "/data", again, log))
	if history.Latest().Number != 3 || again.Latest().Number != 3 {
		t.Errorf("it is in epoch %d, and after a restart in %d", history.Latest().Number, again.Latest().Number)
	}
}

// Bug 1376. `bucket restore` begins with the handovers of any handovers.json beside the genesis file.
func TestHandoversThatTheHistoryHadAlreadyAreSavedToo(t *testing.T) {
	n, genesisOnly := found(t)
	changeThrice(n)
	files, log, history := disk.NewMemory(), slog.New(slog.DiscardHandler), genesisOnly.Fork()
	must.Succeed(t, history.Extend(n.History.Handovers(0, 1)[0]))
	saved := must.Get(OpenHandovers(files, "/data", history, log))
	must.Succeed(t, errors.Join(history.Extend(n.History.Handovers(1, 1)[0]), saved.Save()))
	if must.Get(OpenHandovers(files, "/data", genesisOnly, log)); genesisOnly.Latest().Number != 2 {
		t.Errorf("the disk leads to epoch %d", genesisOnly.Latest().Number)
	}
}

func TestAHandoverThatIsSoundButUnreadableIsLeftAlone(t *testing.T) {
	n, _ := found(t)
	const path = "/data/handovers/0000000001"
	files, contents := disk.NewMemory(), record.AppendChecksum([]byte("of a later version"), 0, 0)
	must.Succeed(t, disk.WriteFile(files, path, contents))
	_, err := OpenHandovers(files, "/data", n.History, slog.New(slog.DiscardHandler))
	if !errors.Is(err, record.ErrUnusable) || !strings.Contains(err.Error(), path) || !bytes.Equal(must.Get(disk.ReadFile(files, path)), contents) {
		t.Errorf("got %v", err)
	}
}

// introduce is by a node that has seen three changes, and a fourth proposed.
func introduce(n *chaintest.Network) Introduction {
	changeThrice(n)
	pending := n.Propose(n.Rotate(1, "second"))
	final := &chain.Block{Header: n.Header(chain.Alone(3), 41)}
	final.Validation = n.Certify(n.ValidationFor(&final.Header))
	closing := &chain.Block{Header: final.Closing(chain.Results{Change: pending.Hash()})}
	return New(n.History, []epoch.Addresses{{Peer: "here:1"}}).Introduce(Question{WantsAddresses: true}, n.Finalize(final, closing).Finality)
}

func TestAnIntroductionIsBelievedOnlyAsFarAsItIsProven(t *testing.T) {
	n, genesisOnly := found(t)
	encoded := introduce(n).Append(nil)
	rival := &epoch.Change{Number: 4, Base: n.History.Latest().ID, Amendments: []*epoch.Amendment{n.Rotate(1, "never proposed")}}
	for name, spoil := range map[string]func(*Introduction){
		"":                  func(*Introduction) {},
		"a missing link":    func(i *Introduction) { i.Handovers = i.Handovers[1:] },
		"a false seal":      func(i *Introduction) { i.Handovers[2].Seal.Sum = i.Handovers[1].Seal.Sum },
		"a false proof":     func(i *Introduction) { i.Newest.Seal.Sum = i.Handovers[1].Seal.Sum },
		"an unnamed change": func(i *Introduction) { i.Change = rival },
	} {
		introduction, history := must.Get(DecodeIntroduction(encoded)), genesisOnly.Fork()
		spoil(&introduction)
		err := introduction.Check(history)
		if _, believed := history.Epoch(4); believed != (name == "") || believed != (err == nil) {
			t.Errorf("%q: believed is %t, with %v", name, believed, err)
		}
	}
}

func TestANodeThatIsStillHaltedForAResolvedForkTeachesNoHandover(t *testing.T) {
	n, genesisOnly := found(t)
	halted := introduce(n)
	halted.Fork = &chain.Fork{Lower: halted.Handovers[0].Seal, Higher: halted.Handovers[1].Seal}
	for resolvedTo, learnt := range map[uint64]uint32{5: 3, 50: 0} { // The proof of a later fork may need them.
		history := genesisOnly.Fork()
		if history.ResolveForks(resolvedTo); halted.Check(history) == nil || history.Latest().Number != learnt {
			t.Errorf("with forks resolved to %d, it is in epoch %d", resolvedTo, history.Latest().Number)
		}
	}
}

func FuzzIntroduction(f *testing.F) {
	n, genesisOnly := found(f)
	f.Add(introduce(n).Append(nil))
	f.Add(Question{Latest: 1}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if question, err := DecodeQuestion(data); err == nil && !bytes.Equal(question.Append(nil), data) {
			t.Error("a question has two encodings")
		}
		if introduction, err := DecodeIntroduction(data); err == nil {
			_ = introduction.Check(genesisOnly.Fork()) // It must not panic.
		}
	})
}

// Handovers are checked in the background, so one can come at any point while a roster is being made.
func TestARosterReadsNoHandoverBeyondItsOwnEpoch(t *testing.T) {
	n, history := found(t)
	var handovers []*epoch.Handover
	for height := range uint64(30) {
		newcomer := n.Newcomer(fmt.Sprint(height), 1)
		handovers = append(handovers, n.Change(2*height+2, setStakes(n, &epoch.SetStakes{Newcomers: []epoch.Newcomer{newcomer}})))
	}
	for range 200 {
		history := history.Fork()
		r := New(history, nil)
		go func() {
			for _, handover := range handovers {
				must.Do(history.Recall(handover))
			}
		}()
		for r.Latest.ID != n.History.Latest().ID {
			if r = r.Next(0, 0); int(r.length) != r.Len() {
				t.Fatalf("it knows the keys of %d validators in a table of %d", r.length, r.Len())
			}
		}
	}
}

func TestALedgerNodeIsThreePortsAboveItsValidatorUnlessItIsListed(t *testing.T) {
	founders := []epoch.Addresses{{Peer: "one:7400"}, {Peer: "two:7400", Ledger: "elsewhere:9"}, {}}
	directory := New(chaintest.New(t, []uint64{1, 1, 1}).History, founders).LedgerDirectory(0, nil, false)
	for validator, want := range [][]string{{"one:7403"}, {"elsewhere:9"}, nil} {
		if got := directory.Peers[validator].Addresses; !slices.Equal(got, want) {
			t.Errorf("validator %d's is at %v, want %v", validator, got, want)
		}
	}
}

func TestOnlyTheHandoversOfAChainThatWasGivenUpAreSetAside(t *testing.T) {
	n, genesisOnly := found(t)
	files, log := disk.NewMemory(), slog.New(slog.DiscardHandler)
	saved := must.Get(OpenHandovers(files, "/data", n.History, log))
	changeThrice(n)
	must.Succeed(t, saved.Save())
	for _, c := range []struct{ final, resolvedTo, kept uint64 }{{15, 100, 3}, {25, 15, 3}, {25, 100, 1}} {
		must.Succeed(t, SetAsideRivals(files, "/data", &chain.Header{Height: c.final, Electorate: chain.Alone(1)}, c.resolvedTo))
		history := genesisOnly.Fork()
		if must.Get(OpenHandovers(files, "/data", history, log)); uint64(history.Latest().Number) != c.kept {
			t.Errorf("%+v: it is in epoch %d", c, history.Latest().Number)
		}
	}
}

// hearOtherChain returns the epoch that a node is in, once one that never halted has shown it handovers at the heights 10, 20 and 30.
func hearOtherChain(t *testing.T, final chain.Header) uint32 {
	n, history := found(t)
	history.ResolveForks(50)
	history.Keep(final)
	_ = introduce(n).Check(history) // It takes as much as it believes.
	return history.Latest().Number
}

func TestANodeOfTheKeptChainTakesNoHandoverOfTheOther(t *testing.T) {
	for height, want := range map[uint64]uint32{15: 3, 60: 1} {
		if got := hearOtherChain(t, chain.Header{Height: height, Electorate: chain.Alone(1)}); got != want {
			t.Errorf("with height %d final in epoch 1, it is in epoch %d", height, got)
		}
	}
}

// Bug 1961.
func TestWhatARestartCarriesCountsLikeAnyOtherChange(t *testing.T) {
	n, restored := found(t)
	add := func(name string) *epoch.Amendment {
		return setStakes(n, &epoch.SetStakes{Newcomers: []epoch.Newcomer{n.Newcomer(name, 5)}})
	}
	from, base := n.History.Latest(), n.Header(chain.Alone(0), 6)
	dropped := []*epoch.Handover{n.Change(10, add("carried")), n.Change(20, n.Rotate(4, "second"))}
	rosters := map[string]*Roster{"a node from the backup": New(restored, nil), "one that had followed the changes": New(n.History, nil)}
	restart := n.SignRestart(from, &epoch.Restart{Base: base, Dropped: dropped}, ledgertest.Signer(0, 0), ledgertest.Signer(1, 0))
	must.Do(n.History.TakeRestart([]*epoch.Handover{restart}))
	must.Do(restored.TakeRestart([]*epoch.Handover{restart}))
	for _, amendment := range []func() *epoch.Amendment{
		func() *epoch.Amendment { return add("later") },
		func() *epoch.Amendment {
			return setStakes(n, &epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 4}, {Validator: 5}}})
		},
	} {
		must.Succeed(t, restored.Extend(n.Change(30+10*uint64(n.History.Latest().Number), amendment())))
	}
	for name, r := range rosters {
		r = r.Next(chain.Alone(n.History.Latest().Number), 0)
		former := r.Directory(0, []Key{keyOf(n, "validator-0")}).Former
		for key, validator := range map[string]stake.Index{"carried": 4, "second": 4, "later": 5} {
			if got := former[genesis.Key(keyOf(n, key).Network[32:])]; got != validator || r.Admits(validator) {
				t.Errorf("%s takes the key %q for validator %d's, and admits validator %d: %t", name, key, got, validator, r.Admits(validator))
			}
		}
	}
}
