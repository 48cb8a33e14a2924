package migration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/format1/recording"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
	"github.com/tidewater-clearing/tidewater/internal/validator/signing"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func recordedDevnet(t *testing.T) string { return filepath.Join(recording.Unpack(t), "devnet") }

// contents returns the hash of each file in a directory, by its path.
func contents(dir string) map[string][32]byte {
	hashes := map[string][32]byte{}
	must.Do(fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = sha256.Sum256(must.Get(os.ReadFile(filepath.Join(dir, path))))
		}
		return err
	}))
	return hashes
}

// endsAt is a context that has ended once it has been asked so many times. The migration asks after each step.
type endsAt struct {
	context.Context
	steps atomic.Int64
}

func (c *endsAt) Err() error {
	if c.steps.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

func TestAHomesMigrationThatIsCutShortAtAnyStepIsFinishedByTheNext(t *testing.T) {
	bundle := t.TempDir()
	must.Get(MakeBundle(t.Context(), recordedDevnet(t), bundle, Options{}))
	cutShortAtEvery(t, 1, bundle, func(devnet string) string { return onItsOwn(devnet, "validators/0") })
}

// A devnet's homes each take those same steps, so a sample of them will do.
func TestADevnetsMigrationThatIsCutShortIsFinishedByTheNext(t *testing.T) {
	cutShortAtEvery(t, 16, "", func(devnet string) string { return devnet })
}

// cutShortAtEvery tries the first and last few steps, and every so many between them.
func cutShortAtEvery(t *testing.T, stride int64, bundle string, choose func(devnet string) string) {
	testkit.Slow(t)
	dir := recordedDevnet(t)
	site := choose(dir)
	counter := &endsAt{Context: t.Context()}
	counter.steps.Store(math.MaxInt64)
	must.Get(Run(counter, site, bundle, Options{}))
	want, steps := contents(dir), math.MaxInt64-counter.steps.Load()
	for step := range steps {
		if step%stride != 0 && step > 7 && step < steps-5 {
			continue
		}
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			dir, ctx := recordedDevnet(t), &endsAt{Context: t.Context()}
			site := choose(dir)
			before := contents(dir)
			ctx.steps.Store(step)
			if _, err := Run(ctx, site, bundle, Options{}); !errors.Is(err, context.Canceled) {
				t.Fatalf("it was not cut short: %v", err)
			}
			checkNoBuildTakesHalfADirectory(t, dir, before, want)
			if _, err := Run(t.Context(), site, bundle, Options{}); err != nil && !errors.Is(err, ErrNothingToDo) {
				t.Fatal(err)
			}
			checkMigrated(t, dir, before, want)
		})
	}
}

// Each build takes a data directory unless that has the other's file.
func checkNoBuildTakesHalfADirectory(t *testing.T, dir string, before, after map[string][32]byte) {
	now := contents(dir)
	for others, whole := range map[string]map[string][32]byte{datadir.FormatFile: before, oldFormatFile: after} {
		for path := range whole {
			parts := strings.Split(path, "/")
			if _, there := now[path]; !there && len(parts) > 3 && parts[0] != ownBundle && parts[2] != KeptDirectory &&
				!exists(filepath.Join(dir, parts[0], parts[1], parts[2], others)) {
				t.Errorf("%s is missing, and no %s keeps the build out", path, others)
			}
		}
	}
}

func checkMigrated(t *testing.T, dir string, before, want map[string][32]byte) {
	got := contents(dir)
	if !slices.Equal(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want))) || got[genesisFile] != want[genesisFile] || got[openingFile] != want[openingFile] {
		t.Error("the files differ from those of a migration that was not cut short")
	}
	kept := map[string]bool{}
	for path, hash := range got {
		if path = strings.Replace(path, KeptDirectory+"/", "", 1); before[path] == hash {
			kept[path] = true
		}
	}
	for path := range before {
		if !kept[path] && path != "founded" && path != "handovers.json" { // The nodes' handovers may have other signers.
			t.Errorf("the old %s is lost", path)
		}
	}
	for _, kept := range must.Get(filepath.Glob(dir + "/validators/*/data/" + KeptDirectory)) {
		data := filepath.Dir(kept)
		log, found, err := signing.Open(disk.OS{}, filepath.Join(data, engine.SigningDirectory), data+".signing-note")
		if err != nil || found.Condition != signing.Intact || len(found.Records) != 1 {
			t.Fatalf("%s: the signing record is %v, with %d records: %v", data, found.Condition, len(found.Records), err)
		}
		log.Close()
	}
}

// onItsOwn gives one of the devnet's homes its own copies of the network's files, as if it were on a machine by itself.
func onItsOwn(devnet, name string) (dir string) {
	dir, home := filepath.Join(devnet, name), config.Default()
	home.History.Archive = true
	if strings.HasPrefix(name, "observers") {
		home.Paths.Key, home.Paths.Permit = "observer.key", "permit.json"
	}
	must.Do(home.Write(dir))
	for _, file := range []string{genesisFile, openingFile} {
		must.Do(copyFile(filepath.Join(devnet, file), filepath.Join(dir, file)))
	}
	if exists(dir + "/data/signing") { // Unpacking made a copy of the record, which a home that has stayed in place doesn't have.
		log, _, err := signing.Open(disk.OS{}, dir+"/data/signing", dir+"/data.signing-note")
		must.Do(err)
		log.Append(signing.Record{Pinned: true})
		must.Do(log.Sync())
		log.Close()
	}
	return dir
}

// cutShort leaves a home as if it had stopped some blocks earlier, in the middle of a write.
func cutShort(home string, bytes int64) {
	segment := must.Get(filepath.Glob(home + "/ledger/chain/*"))[0]
	must.Do(os.Truncate(segment, must.Get(os.Stat(segment)).Size()-bytes))
}

func TestArchivesThatStoppedAtOtherHeightsAndCheckpointsMakeTheSameBundle(t *testing.T) {
	devnet := recordedDevnet(t)
	homes := []string{onItsOwn(devnet, "validators/0"), onItsOwn(devnet, "validators/1"), onItsOwn(devnet, "validators/2"), onItsOwn(devnet, "observers/0")}
	cutShort(homes[0], 5000)
	must.Do(os.RemoveAll(homes[1] + "/ledger/checkpoints"))
	must.Do(os.WriteFile(homes[2]+"/ledger/checkpoints/0000000000000384", []byte("damaged"), 0o600))
	before, bundle, ids := contents(devnet), t.TempDir(), map[genesis.Hash]bool{}
	for _, home := range homes {
		ids[must.Get(MakeBundle(t.Context(), home, bundle, Options{})).Genesis.ChainID()] = true
	}
	if len(ids) != 1 || !maps.Equal(before, contents(devnet)) {
		t.Fatalf("the bundles differ, or making them changed a home: %v", ids)
	}
	for _, home := range homes {
		if report := must.Get(Run(t.Context(), home, bundle, Options{})); report.Homes != 1 || !ids[must.Get(genesis.Load(home+"/genesis.json")).ChainID()] {
			t.Errorf("%s: %+v", home, report)
		}
	}
}

// expectRefusal also checks that nothing is changed.
func expectRefusal(t *testing.T, dir, bundle, complaint string) {
	t.Helper()
	before := contents(dir)
	if _, err := Run(t.Context(), dir, bundle, Options{}); err == nil || !strings.Contains(err.Error(), complaint) || !maps.Equal(before, contents(dir)) {
		t.Errorf("got %v, want a complaint about %q and no change", err, complaint)
	}
}

func TestABundleThatLacksAConfirmedTransferIsRefusedByRelaysAndLeaves(t *testing.T) {
	devnet, bundle := recordedDevnet(t), t.TempDir()
	stale, relay, leaf := onItsOwn(devnet, "validators/0"), onItsOwn(devnet, "validators/1"), onItsOwn(devnet, "validators/2")
	cutShort(stale, 70_000)
	must.Get(MakeBundle(t.Context(), stale, bundle, Options{}))
	must.Do(errors.Join(os.RemoveAll(relay+"/data/signing"), os.RemoveAll(leaf+"/ledger")))
	expectRefusal(t, relay, bundle, "something happened at height 457")
	expectRefusal(t, leaf, bundle, "something happened at height 457")
}

func TestWhatCannotGoOnSaysWhatToDo(t *testing.T) {
	devnet, bundle := recordedDevnet(t), t.TempDir()
	home := onItsOwn(devnet, "validators/0")
	expectRefusal(t, home, "", "--make-bundle")
	expectRefusal(t, t.TempDir(), "", "is not a devnet's directory")
	expectRefusal(t, home, devnet, "is not a bundle")
	if _, err := MakeBundle(t.Context(), home, devnet, Options{}); err == nil {
		t.Error("a bundle has replaced other files")
	}
	must.Get(MakeBundle(t.Context(), home, bundle, Options{}))
	must.Do(os.RemoveAll(filepath.Join(bundle, archiveDirectory, "inherited")))
	expectRefusal(t, home, bundle, "copy the whole bundle")
	must.Do(os.Truncate(filepath.Join(bundle, openingFile), 2000))
	expectRefusal(t, home, bundle, "copy it again")
}

func TestARunningNetworkIsLeftAlone(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	devnet := recordedDevnet(t)
	defer must.Get(disk.OS{}.Lock(devnet + "/validators/3/ledger/lock")).Close()
	expectRefusal(t, devnet, "", "stop the network")
}

func TestALeafGetsNoPositionsAndARelayThatHadNoneDoes(t *testing.T) {
	devnet, bundle := recordedDevnet(t), t.TempDir()
	relay, leaf := onItsOwn(devnet, "validators/0"), onItsOwn(devnet, "validators/3")
	file := must.Get(MakeBundle(t.Context(), relay, bundle, Options{})).Genesis
	file.Parameters.MinimumRelays = 1 // The smallest validator is then not needed.
	must.Do(file.Save(filepath.Join(bundle, genesisFile)))
	joined := config.Default()
	joined.Paths.Opening, joined.Peers.Join = "", []string{"north.example:7400"}
	must.Do(errors.Join(joined.Write(relay), os.Remove(filepath.Join(relay, openingFile))))

	must.Get(Run(t.Context(), leaf, bundle, Options{}))
	must.Get(Run(t.Context(), relay, bundle, Options{}))
	if exists(filepath.Join(leaf, openingFile)) || exists(leaf+"/ledger/inherited") {
		t.Error("the leaf was given members' affairs")
	}
	if opening, err := os.Stat(must.Get(config.Load(relay)).Paths.Opening); err != nil || opening.Mode().Perm() != 0o600 {
		t.Errorf("the relay has no private opening state: %v", err)
	}
	must.Do(os.RemoveAll(leaf + "/ledger"))
	if must.Get(Run(t.Context(), leaf, bundle, Options{})); !exists(leaf + "/ledger/inherited") {
		t.Error("one that becomes an archive later can't be given the old history")
	}
}

func TestAValidatorThatHasLostItsDiskSinceGetsNoFreshSigningRecord(t *testing.T) {
	home, bundle := onItsOwn(recordedDevnet(t), "validators/0"), t.TempDir()
	must.Get(MakeBundle(t.Context(), home, bundle, Options{}))
	must.Get(Run(t.Context(), home, bundle, Options{}))
	path := filepath.Join(home, genesisFile)
	for _, restored := range []string{path, keptPath(path)} {
		must.Do(errors.Join(os.RemoveAll(home+"/data"), os.RemoveAll(home+"/data.signing-note"), os.RemoveAll(home+"/ledger"), publishCopy(restored, path)))
		must.Get(Run(t.Context(), home, bundle, Options{}))
		if exists(home+"/data/signing") || !exists(home+"/ledger/inherited") {
			t.Errorf("with %s, it must get the old history back, and nothing else", restored)
		}
	}
}

func TestOpenTradesKeepTheirRefsAndRepaidBondsStayClosedWithoutTheirBlocks(t *testing.T) {
	s := must.Get(openSite(recordedDevnet(t)))
	defer s.close()
	c := &conversion{Options: Options{RefsSince: 384}, old: must.Get(s.openChain()), genesisPath: s.oldGenesisPath, last: 457, origin: 458, into: &bundle{dir: t.TempDir()}}
	must.Do(errors.Join(os.Mkdir(c.into.path(KeptDirectory), 0o700), c.run(t.Context())))
	for ref, member := range map[string]uint64{"ISO-OPEN": 1, "far-coupon": 1, "held": 2} {
		if !c.refs.Has(refs.NameOf(member, ref)) {
			t.Errorf("the ref %s would be free once its instruction has ended", ref)
		}
	}
	clear(c.repaid) // The recording has no checkpoint after its repayment.
	if c.closeUnheldBonds(); !maps.Equal(c.repaid, map[string]bool{"US0378331005": true}) {
		t.Errorf("these count as repaid: %v", c.repaid)
	}
}

func TestEveryOpenInstructionUsesItsRefInTheHistoryThoughItsBlockIsGivenUp(t *testing.T) {
	devnet := recordedDevnet(t)
	must.Get(Run(t.Context(), devnet, "", Options{RefsSince: 384}))
	r := openReplica(t, devnet)
	for _, member := range []uint64{1, 2, 3, 4, 11, 12} {
		for _, open := range must.Get(r.ListOpenTrades(ledger.Listing{Member: member, Limit: 100})).Items {
			name := refs.NameOf(instruction.NameOf(open.Body))
			if _, err := r.FindInherited(name); err != nil && !errors.Is(err, replica.ErrUnsigned) {
				t.Errorf("%s: %v", name.Ref, err)
			}
		}
	}
}

func TestEveryInstructionInTheKeptHistoryUsesItsRefAtItsFirstOutcomeThere(t *testing.T) {
	for _, since := range []uint64{100, 200, 300, 384} {
		devnet, used := recordedDevnet(t), map[refs.Name]bool{}
		must.Get(Run(t.Context(), devnet, "", Options{RefsSince: since}))
		r := openReplica(t, devnet)
		for height := since; height <= r.Final().Height; height++ {
			block := must.Get(r.InheritedContents(height))
			for index := range block.Count {
				leaf := block.Leaf(index)
				name := refs.NameOf(instruction.NameOf(leaf.Body))
				if used[name] = used[name] || leaf.UsesRef; !used[name] && !instruction.Kind(leaf.Body[0]).IsProceeds() {
					t.Errorf("since height %d: %s is %v at height %d, but its ref is free", since, name.Ref, leaf.Outcome, height)
				}
			}
		}
	}
}

func TestAHomeKeepsTheFoundersAddressesAndLosesTheOldChainsHandovers(t *testing.T) {
	devnet, addresses := recordedDevnet(t), []epoch.Addresses{{Peer: "north.example:7400"}}
	home := devnet + "/validators/1"
	must.Do(errors.Join(roster.WriteFounders(disk.OS{}, home+"/data", genesis.Hash{}, addresses), copyFile(devnet+"/handovers.json", home+"/handovers.json")))
	file := must.Get(Run(t.Context(), devnet, "", Options{})).Genesis
	if got := roster.ReadFounders(disk.OS{}, home+"/data", file.ChainID()); !slices.Equal(got, addresses) {
		t.Errorf("it knows the addresses %v", got)
	}
	if exists(home + "/handovers.json") {
		t.Error("rotate-keys would read the old chain's handovers")
	}
}

func TestAnUpgradeThatWasWaitingGoesOnInTheNewestVersion(t *testing.T) {
	file := must.Get(Run(t.Context(), recordedDevnet(t), "", Options{})).Genesis
	const upgrade, serial, version, height = 3, 1 << 50, 1, 5000
	terms := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, version), height)
	terms = must.Get(binary.Append(terms, binary.BigEndian, genesis.Format1Parameters{}))
	old := must.Get(format1.ParseAmendment(append(wire.AppendBytes(binary.BigEndian.AppendUint64([]byte{upgrade}, serial), terms), 0)))
	old.Terms.(*epoch.Upgrade).Parameters = file.Parameters
	if first := epoch.First(file); first.Version != genesis.NewestVersion || len(carryOver([]format1.Amendment{*old}, first, Options{})) != 1 {
		t.Errorf("the chain starts in version %d, or without the upgrade", first.Version)
	}
}

func loseBlocks(directories string, first, last uint64) {
	for _, segment := range must.Get(filepath.Glob(directories + "/chain/*")) {
		data := must.Get(os.ReadFile(segment))
		must.Get(record.Scan(bytes.NewReader(data), 0, func(offset int64, kind byte, payload []byte) error {
			const kindBlock, kindUnread = 5, 2
			if kind != kindBlock {
				return nil
			} else if height := chain.ReadFinalBlock(wire.NewReader(payload)).Height; first <= height && height <= last {
				copy(data[offset:], record.Append(nil, kindUnread, payload))
			}
			return nil
		}))
		must.Do(os.WriteFile(segment, data, 0o600))
	}
}

func TestWithoutTheFirstBlocksTheRefsMustBeGivenUpInSoManyWords(t *testing.T) {
	devnet := recordedDevnet(t)
	const firstKept = 200
	loseBlocks(devnet+"/*/*/*", 1, firstKept-1)
	expectRefusal(t, devnet, "", fmt.Sprint("--refs-since ", firstKept))
	file := must.Get(Run(t.Context(), devnet, "", Options{RefsSince: firstKept})).Genesis

	whole := recordedDevnet(t)
	must.Get(Run(t.Context(), whole, "", Options{}))
	got, want := openReplica(t, devnet), openReplica(t, whole)
	for _, member := range []uint64{1, 2, 3, 4, 11, 12} {
		_, held := got.Positions(member)
		_, due := want.Positions(member)
		if len(due) == 0 || !slices.Equal(held, due) || file.Predecessor.RefsSince != firstKept {
			t.Errorf("member %d holds %v, and not %v", member, held, due)
		}
	}
}

func openReplica(t *testing.T, devnet string) *replica.Replica {
	return openReplicaIn(t, devnet+"/validators/0", devnet)
}

func openReplicaIn(t *testing.T, home, founding string) *replica.Replica {
	network := must.Get(epoch.NewHistory(must.Get(genesis.Load(filepath.Join(founding, genesisFile))), chain.BLS())).First()
	files := must.Get(store.Open(disk.OS{}, home+"/ledger", store.Options{Archive: true, Origin: network.Origin.Height}))
	t.Cleanup(func() { files.Close() })
	opening := must.Get(record.OpenFile(filepath.Join(founding, openingFile)))
	defer opening.Close()
	return must.Get(replica.Open(replica.Config{Store: files, Network: network, Opening: opening.SectionReader}))
}

// The books are compared before any new block, which at a later date would settle some trades and lapse others.
func TestTheNewLedgerOpensWithTheBooksThatTheOldCommandsPrinted(t *testing.T) {
	devnet := recordedDevnet(t)
	must.Get(Run(t.Context(), devnet, "", Options{}))
	r := openReplica(t, devnet)
	for member, key := range map[uint64]string{1: "1", 2: "2", 3: "3", 4: "4-1", 11: "11-1", 12: "12"} {
		var old struct{ Positions, Trades []map[string]string }
		for _, book := range []string{"positions", "trades"} {
			must.Do(json.Unmarshal(must.Get(os.ReadFile(fmt.Sprintf("%s/../books/%s-%s.json", devnet, book, key))), &old))
		}
		_, held := r.Positions(member)
		if !slices.EqualFunc(held, old.Positions, func(h ledger.Holding, was map[string]string) bool {
			return h.Account.ID == was["account"] && h.Asset == was["asset"] && fmt.Sprint(h.Quantity) == was["quantity"]
		}) {
			t.Errorf("member %d holds %v, and held %v", member, held, old.Positions)
		}
		open := must.Get(r.ListOpenTrades(ledger.Listing{Member: member, Limit: 100})).Items
		if len(open) == 0 || !slices.EqualFunc(open, old.Trades, isSameTrade) {
			t.Errorf("member %d has open %v, and had %v", member, open, old.Trades)
		}
	}
}

func TestABondThatWasRepaidStaysClosed(t *testing.T) {
	devnet := recordedDevnet(t)
	must.Get(Run(t.Context(), devnet, "", Options{}))
	for asset := range openReplica(t, devnet).Membership().Assets(0) {
		if asset.Repaid != (asset.Name == "US0378331005") {
			t.Errorf("the register has %+v", asset)
		}
	}
}

func isSameTrade(open ledger.OpenTrade, was map[string]string) bool {
	in := must.Get(instruction.DecodeBody(open.Body))
	now := map[string]string{"step": open.Step.String(), "lapses": time.UnixMilli(open.Lapse).UTC().Format(time.RFC3339), "stamp": was["stamp"]}
	for _, field := range append(receipt.Describe(&in), receipt.DescribeProgress(open.Progress)...) {
		now[field.Name] = field.Value
	}
	return maps.Equal(now, was)
}

// OLD_DEVNET names a larger network than the recording, such as one that release 0.1's bench has kept.
func BenchmarkMakeBundle(b *testing.B) {
	dir := cmp.Or(os.Getenv("OLD_DEVNET"), filepath.Join(recording.Unpack(b), "devnet"))
	for b.Loop() {
		must.Get(MakeBundle(b.Context(), dir, b.TempDir(), Options{}))
	}
}
