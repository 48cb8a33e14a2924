package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// A world is a market's chain, and a bucket for it.
type world struct {
	testing.TB
	*chaintest.Network
	market  *ledgertest.Market
	opening []byte
	bucket  objects.Store
	key     vault.Key

	// plain is an archive without a bucket, which has made the blocks.
	plain  *archive
	blocks []block
	// closesBlocks makes each even block the true closing block of its parent, as a restart needs.
	closesBlocks bool
}

type block struct {
	final   chain.FinalBlock
	batches []*mempool.Batch
}

const day, smallMarket = 24 * time.Hour, 60

func foundWorld(t testing.TB, opens func(hold func(instruction.Account, string, uint64)), in objects.Store, limits Limits, adjust func(*genesis.File)) *world {
	w := &world{TB: t, market: ledgertest.NewMarket(smallMarket), bucket: in, key: vault.NewKey()}
	var holdings []ledger.Holding
	var open []ledger.Account
	seen := map[ledger.Holding]bool{}
	opens(func(account instruction.Account, asset string, quantity uint64) {
		if holding := (ledger.Holding{Account: account, Asset: asset, Quantity: quantity}); !seen[holding] {
			holdings, open, seen[holding] = append(holdings, holding), append(open, ledger.Account{Account: account, Unsolicited: true}), true
		}
	})
	var opening bytes.Buffer
	hash := must.Get(ledger.WriteOpening(&opening, holdings, open...))
	w.opening, w.Network = opening.Bytes(), chaintest.New(t, []uint64{10, 1}, w.market.Found, adjust, func(file *genesis.File) { file.Opening = hash })
	must.Do(Create(t.Context(), in, w.Network.Network, w.key, limits, must.Get(age.GenerateHybridIdentity()).Recipient()))
	return w
}

// newWorld has a volume for every few heights, and a day for every 24.
func newWorld(t testing.TB, in objects.Store, heights uint64) *world {
	w := foundWorld(t, ledgertest.NewMarket(smallMarket).Holdings, in, Limits{Heights: heights, Bytes: 12 << 10}, func(file *genesis.File) {
		file.Parameters.CheckpointInterval, file.Roles.Operators, file.Roles.OperatorThreshold = 4, []uint64{0}, 1
	})
	w.plain = w.newArchive(nil)
	return w
}

// An archive is a replica on a disk that can lose power, with a keeper if it has a bucket.
type archive struct {
	*replica.Replica
	*world
	files     disk.FS
	directory string
	options   store.Options
	link      *link
	store     *store.Store
	keeper    *Keeper
}

func (w *world) newArchive(in objects.Store) *archive {
	a := &archive{world: w, files: disk.NewMemory(), directory: "data", options: store.Options{Archive: true, KeepHeights: 8, SegmentSize: 16 << 10, RefTableEntries: 32}}
	if in != nil {
		a.link = &link{Store: in}
	}
	a.start()
	w.Cleanup(a.stop)
	return a
}

func (a *archive) start() {
	if a.options.Bucket, a.keeper = (store.BucketID{}), nil; a.link != nil {
		a.options.Bucket = IDOf(a.key)
	}
	a.store = must.Get(store.Open(a.files, a.directory, a.options))
	if retreat, isNeeded, err := replica.RetreatFor(a.store, a.Network.Network); isNeeded || err != nil {
		must.Do(errors.Join(err, a.store.GoBack(retreat)))
		a.store = must.Get(store.Open(a.files, a.directory, a.options))
	}
	opening := io.NewSectionReader(bytes.NewReader(a.opening), 0, int64(len(a.opening)))
	a.Replica = must.Get(replica.Open(replica.Config{Store: a.store, Network: a.Network.Network, Opening: opening, Beside: func(work func()) { go work() }}))
	if a.link != nil {
		a.keeper = must.Get(Open(a.Context(), a.link, a.Network.Network, a.key).Keep(Config{Replica: a.Replica, Store: a.store, Log: slog.New(slog.DiscardHandler), Now: standingClock}))
	}
}

// standingClock keeps what a keeper does from depending on the machine's speed. A test that wants a scrub asks for it.
func standingClock() time.Time { return time.Unix(1e9, 0) }

func (a *archive) stop() { a.store.Close() }

func (a *archive) losePower() {
	a.files.(*disk.Memory).CutPower()
	a.stop()
	a.start()
	a.upkeep()
}

func (a *archive) upkeep() {
	var jobs job.Manual
	a.StartUpkeep(&jobs)
	must.Do(jobs.Drain(time.Time{}))
}

// batchesOf puts each sender's instructions in envelopes. Their seals are noise, since a replica checks none.
func batchesOf(bodies [][]byte) (batches []*mempool.Batch) {
	const perEnvelope, perBatch, severalMark = 256, 8, 0
	bySender := make([][][]byte, ledgertest.MarketMembers)
	for _, body := range bodies {
		bySender[instruction.SenderOf(body)] = append(bySender[instruction.SenderOf(body)], body)
	}
	var envelopes [][]byte
	for _, own := range bySender {
		for some := range slices.Chunk(own, perEnvelope) {
			envelope, seal := slices.Clip(some[0]), make([]byte, 80)
			if rand.Read(seal); len(some) > 1 {
				envelope = binary.AppendUvarint([]byte{severalMark}, uint64(len(some)))
				for _, body := range some {
					envelope = wire.AppendBytes(envelope, body)
				}
			}
			envelopes = append(envelopes, append(envelope, seal...))
		}
	}
	for some := range slices.Chunk(envelopes, perBatch) {
		batches = append(batches, must.Get(mempool.Decode(mempool.Encode(0, 0, some))))
	}
	return batches
}

// make adds a block to the archive's chain, some time after the last.
func (a *archive) make(after time.Duration, batches []*mempool.Batch) block {
	parent, next := a.Final(), new(chain.Block)
	for _, batch := range batches {
		next.Batches = append(next.Batches, batch.Digest)
	}
	next.Header = chain.Header{Height: parent.Height + 1, Parent: parent.Hash(), Time: parent.Time + uint64(after.Milliseconds()), Contents: chain.ContentsHash(next.Batches), Results: a.Results()}
	next.Electorate = a.ElectorateAfter(&parent.Header)
	next.Next = next.Electorate
	next.Validation = a.Certify(a.ValidationFor(&next.Header), 0)
	child := chain.Header{Height: next.Height + 1, Parent: next.Hash(), Time: next.Time, Contents: chain.ContentsHash(nil), Electorate: next.Next, Next: next.Next, Results: must.Get(a.Execute(next, batches))}
	final := chain.FinalBlock{Block: next, Finality: &chain.Finality{Headers: []chain.Header{next.Header, child}, Validation: next.Validation, Seal: a.Certify(child.Statement(chain.Seal), 0)}}
	must.Do(a.Replica.Finalize(final))
	a.upkeep()
	return block{final, batches}
}

// grow extends the chain, and has some archives follow it. Each but the first has proofs with other signers.
func (w *world) grow(heights int, followers ...*archive) {
	for range heights {
		if isClosing := chain.IsClosing(uint64(len(w.blocks) + 1)); w.closesBlocks && isClosing {
			w.blocks = append(w.blocks, w.plain.make(0, nil))
			continue
		} else if w.closesBlocks {
			w.blocks = append(w.blocks, w.plain.make(2*time.Hour, batchesOf(w.market.Block(1+w.market.IntN(30)))))
			continue
		}
		size := len(w.blocks) % 2 * (1 + w.market.IntN(30))
		w.blocks = append(w.blocks, w.plain.make(time.Hour, batchesOf(w.market.Block(size))))
	}
	for i, a := range followers {
		for _, b := range w.blocks[a.Final().Height:] {
			if proof := *b.final.Finality; i > 0 {
				proof.Seal = w.Certify(proof.Seal.Statement)
				b.final.Finality = &proof
			}
			must.Get(a.Execute(b.final.Block, b.batches))
			must.Do(a.Replica.Finalize(b.final))
			a.upkeep()
		}
	}
}

func (a *archive) settle() {
	a.Helper()
	if err := a.keeper.Settle(); err != nil {
		a.Fatal(err)
	}
	a.upkeep()
}

// askPeers does what catching up would for an archive that lacks blocks or books.
func (a *archive) askPeers() {
	for _, gap := range a.store.Gaps() {
		for height := gap.First; height <= gap.Last; height++ {
			whole := must.Get(a.plain.SignedOnDisk(height))
			must.Do(a.store.Repair(whole.Final, whole.Batches, whole.Outcomes))
		}
	}
	_, wanted := a.Files()
	for _, file := range wanted {
		opened := must.Get(a.plain.OpenFile(file))
		must.Do(errors.Join(a.TakeFile(file, opened), opened.Close()))
	}
	a.world.grow(1, a) // Work that waits for a repair is tried again at the next block.
}

// answers returns, by question, what an archive says of all its history. It leaves out the questions that fail.
func (a *archive) answers() (answers map[string]string, failures error) {
	answers = map[string]string{}
	note := func(question string, answer any, err error) {
		if err == nil {
			answers[question] = fmt.Sprint(answer)
		} else if failures = errors.Join(failures, fmt.Errorf("%s: %w", question, err)); !store.IsGap(err) {
			a.Errorf("%s fails with no word to ask elsewhere: %v", question, err)
		}
	}
	for _, b := range a.blocks {
		height := b.final.Height
		final, err := a.Block(height)
		if err == nil {
			note(fmt.Sprint("block ", height), final.Header, nil)
		}
		batches, err := a.SignedBatches(height)
		note(fmt.Sprint("batches ", height), batches, err)
		places, err := a.Concerning(0, height)
		note(fmt.Sprint("places ", height), places, err)
		for _, body := range mempool.BodiesOf(b.batches...) {
			if use := a.FindUse(refs.NameOf(instruction.NameOf(body))); use.Height > 0 {
				note(fmt.Sprintf("ref %x", body), use, nil)
			}
		}
	}
	for member := range uint64(4) {
		for _, detail := range []history.Detail{history.Keys, history.Outcomes, history.Receipts} {
			for _, from := range []history.Cursor{{}, {Height: a.Final().Height / 3}} {
				feed, err := a.wholeFeed(member, from, detail)
				note(fmt.Sprint("feed ", member, from, detail), feed, err)
			}
		}
		for height := uint64(0); height < a.Final().Height; height += 20 {
			books, err := a.Books(member, height, store.EndOfTime, 0, 1<<20)
			// Without one day's books it gives an earlier day's, or none.
			if !errors.Is(err, store.ErrNotFound) {
				note(fmt.Sprint("books ", member, books.Proof.Leaf.Height), books.Contents, err)
			}
		}
	}
	return answers, failures
}

// wholeFeed checks each page as a desk would.
func (a *archive) wholeFeed(member uint64, from history.Cursor, detail history.Detail) (shown []any, _ error) {
	for {
		page, final, err := a.Feed(member, from, detail)
		if err != nil {
			return nil, err
		}
		r := wire.NewReader(page.Append(nil))
		if page = history.ReadPage(r); r.Finish() != nil || !page.LeadsTo(final.Finality.Results().State) || !from.HasPassed(page.Start()) {
			a.Errorf("a page of member %d from %+v is false", member, from)
		}
		for _, entry := range page.Entries {
			shown, from.Number = append(shown, entry.Entry, entry.Detail, entry.UsedKeys, entry.Items), entry.To.Outcomes
		}
		if page.End() == page.Size {
			return shown, nil
		}
	}
}

// expectAnswers fails the test if an answer differs from the plain archive's, and returns how many are lacking.
func (a *archive) expectAnswers() (lacking int, failures error) {
	a.Helper()
	want, err := a.plain.answers()
	must.Succeed(a, err)
	got, failures := a.answers()
	for question, answer := range got {
		if right, known := want[question]; known && answer != right {
			a.Fatalf("%s is\n%s\nand not\n%s", question, answer, right)
		}
	}
	for question := range want {
		if _, known := got[question]; !known {
			lacking, failures = lacking+1, cmp.Or(failures, errors.New(question))
		}
	}
	return lacking, failures
}

func (a *archive) expectAllAnswers() {
	a.Helper()
	if lacking, failures := a.expectAnswers(); lacking > 0 {
		a.Fatalf("%d answers are lacking: %.2000v", lacking, failures)
	}
}

// A link is one archive's way to a store.
type link struct {
	objects.Store
	// before, if set, is called before each request, and may fail it.
	before        atomic.Pointer[func(ctx context.Context, method, name string) error]
	puts, written atomic.Int64
}

var errDown = errors.New("the store is down")

func (l *link) intercept(before func(ctx context.Context, method, name string) error) {
	l.before.Store(&before)
}

func (l *link) pass(ctx context.Context, method, name string) error {
	if before := l.before.Load(); before != nil && *before != nil {
		return (*before)(ctx, method, name)
	}
	return nil
}

func (l *link) Put(ctx context.Context, name string, data []byte) error {
	if err := l.pass(ctx, "put", name); err != nil {
		return err
	}
	l.puts.Add(1)
	l.written.Add(int64(len(data)))
	return l.Store.Put(ctx, name, data)
}

func (l *link) Get(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if err := l.pass(ctx, "get", name); err != nil {
		return nil, err
	}
	return l.Store.Get(ctx, name, offset, size)
}

func (l *link) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	if err := l.pass(ctx, "list", prefix); err != nil {
		return nil, err
	}
	return l.Store.List(ctx, prefix, after, limit)
}

func (l *link) Delete(ctx context.Context, name string) error {
	if err := l.pass(ctx, "delete", name); err != nil {
		return err
	}
	return l.Store.Delete(ctx, name)
}
