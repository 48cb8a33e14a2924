package bucket

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/seaweed"
)

// Lookups get all the time that they need, so that no answer depends on the machine's speed.
func init() { lookUpBurst, lookUpPatience = time.Hour, time.Hour }

var usualLookUpBurst, usualLookUpPatience = lookUpBurst, lookUpPatience

// filled returns an archive that has left most of a new chain to its bucket, and has restarted since.
func filled(t testing.TB, in objects.Store, heights int) *archive {
	w := newWorld(t, in, 4)
	a := w.newArchive(in)
	w.grow(heights, a)
	a.settle()
	a.losePower()
	return a
}

// expectLittleOnDisk allows for the 32 heights for which the store keeps a batch at hand.
func (a *archive) expectLittleOnDisk() {
	a.Helper()
	segments, books := must.Get(a.files.List("data/chain")), must.Get(a.files.List("data/books"))
	if status := a.keeper.Status(); status.Offloaded == 0 || status.Offloaded+56 < a.Final().Height || status.Reason() != "" || len(segments) > 8 || len(books) > 4 || len(a.store.Gaps()) > 0 {
		a.Fatalf("at height %d it has %+v, the segments %v, the books %v and the gaps %v", a.Final().Height, status, segments, books, a.store.Gaps())
	}
}

func (w *world) expectSoundBucket() {
	w.Helper()
	inspector := must.Get(Open(w.Context(), w.bucket, w.Network.Network, w.key).Inspect())
	for number := range inspector.Volumes() {
		if _, err := inspector.Check(number); err != nil {
			w.Fatal(err)
		}
	}
}

func TestAnArchiveKeepsLittleOnDiskAndAnswersAsOneThatKeepsAll(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 80)
	a.expectLittleOnDisk()
	a.expectAllAnswers()
	a.expectSoundBucket()
	if a.store.ArchivedRefs().First() == 0 {
		t.Error("the disk's index still has the oldest refs")
	}
	if use := a.FindUse(refs.NameOf(0, "TRADE-0000000000")); use.Used || use.Forgotten == 0 && a.FinalRefs().Bar(refs.NameOf(0, "TRADE-0000000000")) > 0 {
		t.Errorf("a ref that the bucket lacks is %+v", use)
	}
}

func TestEveryRefIsFoundThroughTwoLevelsOfMerging(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	in := new(objects.Memory)
	w := newWorld(t, in, 1)
	a := w.newArchive(in)
	w.grow(300, a)
	a.settle()
	a.losePower()
	counts := a.keeper.extent.Load().counts
	if counts != [levels]uint64{300, 288, 256} || len(counts.shardsFor(0)) != 1+2+12 {
		t.Fatalf("the bucket has %v", counts)
	}
	for _, b := range w.blocks {
		for _, body := range mempool.BodiesOf(b.batches...) {
			name := refs.NameOf(instruction.NameOf(body))
			got, searched := a.keeper.Places(0, name.Key)
			if want := w.plain.FindUse(name).Place; !slices.Equal(got, []replica.Place{want}) || searched < want.Height {
				t.Fatalf("%s is at %v, and not at %v", name.Ref, got, want)
			}
		}
	}
}

func TestANewArchiveServesFromTheBucketWithoutReadingIt(t *testing.T) {
	t.Parallel()
	first := filled(t, new(objects.Memory), 120)
	a := first.newArchive(first.bucket)
	a.skipToCheckpointOf(first.plain)
	a.world.grow(0, a)
	if gaps := a.store.Gaps(); len(gaps) != 1 || !a.IsComingFromBucket(gaps[0]) {
		t.Fatalf("peers would be asked for %v", gaps)
	}
	a.settle()
	if traffic := a.keeper.Traffic(); traffic.Requests > 40 || a.keeper.Status().Height < 116 {
		t.Errorf("after %+v it has %+v", traffic, a.keeper.Status())
	}
	a.askPeers()
	a.settle()
	a.expectAllAnswers()
	a.world.grow(30, a)
	a.settle()
	a.losePower()
	a.expectLittleOnDisk()
	a.expectAllAnswers()
	a.expectSoundBucket()
}

func TestNothingLeavesTheDiskWhileTheStoreFailsOrForgets(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(a *archive) func(ctx context.Context, method, name string) error{
		"is down": func(*archive) func(context.Context, string, string) error {
			return func(context.Context, string, string) error { return errDown }
		},
		"takes nothing": func(*archive) func(context.Context, string, string) error {
			return func(_ context.Context, method, _ string) error { return map[string]error{"put": errDown}[method] }
		},
		"loses what it takes": func(a *archive) func(context.Context, string, string) error {
			return func(ctx context.Context, _, name string) error {
				if !strings.HasSuffix(name, settingsName) {
					return a.bucket.Delete(ctx, name)
				}
				return nil
			}
		},
	} {
		in := new(objects.Memory)
		w := newWorld(t, in, 4)
		a := w.newArchive(in)
		a.link.intercept(fault(a))
		w.grow(60, a)
		if err := a.keeper.Settle(); err == nil || a.store.Offloaded() > 0 || !strings.Contains(a.keeper.Status().Reason(), "its bucket") {
			t.Fatalf("with a store that %s: %v, and %+v", name, err, a.keeper.Status())
		}
		a.expectAllAnswers()
		a.link.intercept(nil)
		a.settle()
		a.expectLittleOnDisk()
	}
}

func TestAStoreThatHangsBlocksNoStartAndNoQuestionAboutNewHistory(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 64)
	hanging, release := make(chan struct{}, 1000), make(chan struct{})
	a.link.intercept(func(context.Context, string, string) error {
		hanging <- struct{}{}
		<-release
		return errDown
	})
	a.losePower()
	var old sync.WaitGroup
	ask := func(question func() error) {
		old.Go(func() {
			if err := question(); !store.IsGap(err) {
				t.Errorf("a question about old history gives %v", err)
			}
		})
	}
	ask(func() error { _, err := a.ExcerptFor(0, 2, 0); return err })
	ask(func() error { _, err := a.Outcomes(4); return err })
	ask(func() error { _, _, err := a.Feed(0, history.Cursor{}, history.Outcomes); return err })
	ask(func() error { _, err := a.Books(0, 0, 0, 0, 100); return err })
	old.Go(func() { _ = a.keeper.Settle() })
	for range 3 { // The first three share one request.
		<-hanging
	}
	a.world.grow(10, a)
	recent := history.Cursor{Height: a.store.Offloaded() + 1}
	if a.IsFeedInBucket(0, recent) || !a.IsFeedInBucket(0, history.Cursor{}) || a.AreBooksInBucket(recent.Height, store.EndOfTime) {
		t.Error("it is wrong about what waits for the bucket")
	}
	must.Get(a.wholeFeed(0, recent, history.Receipts))
	for _, b := range a.blocks[recent.Height-1:] {
		must.Get(a.Outcomes(b.final.Height))
		for _, body := range mempool.BodiesOf(b.batches...) {
			use := a.FindUse(refs.NameOf(instruction.NameOf(body)))
			must.Get(a.ExcerptFor(0, use.Height, use.Index))
		}
	}
	close(release)
	old.Wait()
	if status := a.keeper.Status(); status.Failure == "" || status.Damaged > 0 {
		t.Errorf("an outage leaves %+v", status)
	}
}

func TestAPowerCutBeforeAnyRequestLosesNothing(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	in := new(objects.Memory)
	w := newWorld(t, in, 4)
	a := w.newArchive(in)
	w.grow(70, a)
	// Each life gets a few requests, and so ends at another point of the work.
	for life := 0; ; life++ {
		var requests atomic.Int64
		a.link.intercept(func(context.Context, string, string) error {
			if requests.Add(1) > int64(3+life%7+life/10) {
				a.files.(*disk.Memory).CutPower()
				return errDown
			}
			return nil
		})
		err := a.keeper.Settle()
		a.link.intercept(nil)
		if a.losePower(); err == nil {
			break
		} else if life%16 == 0 {
			a.expectAllAnswers()
		}
	}
	a.settle()
	a.expectLittleOnDisk()
	a.expectAllAnswers()
	a.expectSoundBucket()
}

func shareABucket(t *testing.T, in objects.Store) {
	w := newWorld(t, in, 4)
	first, second := w.newArchive(in), w.newArchive(in)
	for range 12 {
		w.grow(7, first, second)
		var both sync.WaitGroup
		for _, a := range []*archive{first, second} {
			both.Go(func() { _ = a.keeper.Settle() }) // One may read an object just as the other replaces it, and tries again.
		}
		both.Wait()
	}
	second.settle()
	w.grow(20, first, second)
	first.settle()
	puts := second.link.puts.Load()
	if second.settle(); second.link.puts.Load() != puts {
		t.Error("the second has written what the first had")
	}
	for _, a := range []*archive{first, second} {
		a.expectLittleOnDisk()
		a.expectAllAnswers()
	}
	w.expectSoundBucket()
}

func TestTwoArchivesShareABucket(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	shareABucket(t, new(objects.Memory))
}

func (w *world) get(name string) []byte {
	return must.Get(w.bucket.Get(w.Context(), prefixOf(w.Network.Network)+name, 0, 1<<30))
}

func (w *world) put(name string, data []byte) {
	must.Do(w.bucket.Put(w.Context(), prefixOf(w.Network.Network)+name, data))
}

// harms are what a store can do to an object, given another of its kind.
var harms = map[string]func(w *world, name, other string){
	"altered": func(w *world, name, _ string) {
		data := w.get(name)
		for at := len(data) / 3; at < len(data); at += 40 {
			data[at] ^= 1
		}
		w.put(name, data)
	},
	"truncated": func(w *world, name, _ string) { w.put(name, w.get(name)[:len(w.get(name))/2]) },
	"swapped": func(w *world, name, other string) {
		first, second := w.get(name), w.get(other)
		w.put(name, second)
		w.put(other, first)
	},
	"missing": func(w *world, name, _ string) {
		must.Do(w.bucket.Delete(w.Context(), prefixOf(w.Network.Network)+name))
	},
}

// heal lets the keeper and its peers work until all is mended.
func (a *archive) heal() {
	a.Helper()
	for range 12 {
		_ = a.keeper.Settle() // What can't be mended yet may fail.
		if a.keeper.Status().Damaged == 0 {
			a.settle()
			return
		}
		a.askPeers()
	}
	a.Fatalf("it is left with %+v: %v", a.keeper.Status(), a.keeper.damage.list())
}

func (a *archive) scrubAll() {
	for number := range a.keeper.Status().Volumes {
		must.Do(a.keeper.scrubVolume(number))
	}
}

func survivesHarms(t *testing.T, in objects.Store) {
	a := filled(t, in, 90)
	a.settle()
	for how, harm := range harms {
		harm(a.world, shard{0, 8}.name(), shard{0, 9}.name())
		harm(a.world, shard{1, 3}.name(), shard{1, 4}.name())
		harm(a.world, vault.Numbered("books", 0), vault.Numbered("books", uint64(slices.Sorted(maps.Keys(a.keeper.books.listed))[1])))
		a.losePower()
		if lacking, _ := a.expectAnswers(); lacking == 0 || !strings.Contains(a.keeper.Status().Reason(), "damaged") {
			t.Fatalf("with objects %s it lacks %d answers, and has %+v", how, lacking, a.keeper.Status())
		}
		if _, err := a.SignedBatches(2); err != nil {
			t.Errorf("with others %s, a sound volume gives %v", how, err)
		}
		a.heal()
		a.losePower()
		a.settle()
		a.expectLittleOnDisk()
		a.expectAllAnswers()
		a.expectSoundBucket()
	}
}

func TestHarmedObjectsGiveNoWrongAnswerAndAreMended(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	survivesHarms(t, new(objects.Memory))
}

func TestTheScrubFindsHarmThatNobodyHasAskedAbout(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 90)
	a.settle()
	last := a.keeper.Status().Volumes - 1
	for _, name := range []string{shard{0, 0}.name(), shard{0, 5}.name(), shard{0, last}.name(), shard{1, 15}.name()} {
		harms["missing"](a.world, name, "")
	}
	harms["altered"](a.world, vault.Numbered("books", uint64(slices.Sorted(maps.Keys(a.keeper.books.listed))[1])), "")
	for range 2 { // The shard can be checked only once its volumes are sound.
		a.keeper.forget()
		a.scrubAll()
		a.heal()
	}
	a.expectSoundBucket()
	a.expectAllAnswers()
}

// A volume goes up a day before its blocks leave the disk. Nobody reads it meanwhile, and no peer need have those blocks.
func TestAVolumeThatIsHarmedWhileItsBlocksAreOnDiskIsMadeAgainBeforeTheyLeave(t *testing.T) {
	t.Parallel()
	for how, harm := range harms {
		w := newWorld(t, new(objects.Memory), 4)
		a := w.newArchive(w.bucket)
		a.options.KeepHeights = 40
		a.losePower()
		w.grow(40, a)
		a.settle()
		harm(w, shard{0, 2}.name(), shard{0, 3}.name())
		w.grow(60, a)
		_ = a.keeper.Settle() // What meets the harm first may fail.
		if a.settle(); a.store.Offloaded() < 16 {
			t.Fatalf("with a volume %s it has dropped only %d heights", how, a.store.Offloaded())
		}
		a.losePower()
		if lacking, failures := a.expectAnswers(); lacking > 0 {
			t.Fatalf("with a volume %s, %d answers are lost: %.200v", how, lacking, failures)
		}
		a.expectSoundBucket()
	}
}

func TestAnArchiveThatReturnsReadsAVolumeAgainBeforeItsBlocksLeave(t *testing.T) {
	t.Parallel()
	w := newWorld(t, new(objects.Memory), 4)
	away, other := w.newArchive(w.bucket), w.newArchive(w.bucket)
	away.options.KeepHeights = 40
	away.losePower()
	w.grow(40, away, other)
	away.settle()
	other.settle()
	gone := prefixOf(w.Network.Network) + shard{0, 2}.name()
	must.Do(w.bucket.Delete(t.Context(), gone))
	w.grow(80, other)
	_ = other.keeper.Settle() // What meets the harm may fail.
	away.skipToCheckpointOf(w.plain)
	w.grow(0, away)
	_ = away.keeper.Settle()
	away.settle()
	if _, err := w.bucket.Get(t.Context(), gone, 0, 1); err != nil || away.store.Offloaded() < 12 || away.keeper.Status().Height < 116 {
		t.Fatalf("it has dropped %d heights, and reading the volume that was gone gives %v", away.store.Offloaded(), err)
	}
}

// rewrite puts an object again under the true key, with one frame changed.
func (a *archive) rewrite(name string, frame int, change func([]byte) []byte) {
	object, draft := must.Get(a.keeper.vault.Fetch(name)), a.keeper.vault.Draft(name)
	for index, contents := range must.Get(object.Frames(0, object.Len())) {
		if index == frame {
			contents = change(contents)
		}
		draft.Add(contents)
	}
	must.Do(a.keeper.vault.Put(draft.Finish(object.Label)))
}

func TestAHolderOfTheKeyCanMakeNoAnswerWrong(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a := filled(t, new(objects.Memory), 70)
	v := must.Get(a.keeper.openVolume(2))
	firstPage := slices.IndexFunc(must.Get(v.Frames(v.firstRefsFrame(), pagesPerShard)), func(page []byte) bool { return len(page) > 0 })
	busy := v.blockFrame(v.after + 2 - v.after%2)
	for what, frame := range map[string]int{"a proof": busy, "a block": busy + 1, "entries": v.memberFrame(0), "outcomes": v.memberFrame(0) + 1, "refs": v.firstRefsFrame() + firstPage, "books": 0} {
		name := v.Name()
		if what == "books" {
			name = vault.Numbered("books", 0)
		}
		sound := a.get(name)
		for _, where := range []func(size int) int{func(size int) int { return min(20, size/2) }, func(size int) int { return size / 2 }, func(size int) int { return size - 1 }} {
			a.put(name, sound)
			a.rewrite(name, frame, func(contents []byte) []byte {
				contents[where(len(contents))] ^= 1
				return contents
			})
			a.losePower()
			a.expectAnswers()
		}
		a.settle()
		a.put(name, sound)
		a.rewrite(name, frame, func(contents []byte) []byte { return contents[:len(contents)-1] })
		a.keeper.forget()
		if must.Do(errors.Join(a.keeper.scrubVolume(0), a.keeper.scrubVolume(2))); a.keeper.Status().Damaged == 0 {
			t.Fatalf("the scrub passes false %s", what)
		}
		a.heal()
		a.expectAllAnswers()
	}
}

func TestAnArchiveReplacesAFalseVolumeBeforeItDropsItsOwnBlocks(t *testing.T) {
	t.Parallel()
	liar := filled(t, new(objects.Memory), 64)
	v := must.Get(liar.keeper.openVolume(1))
	liar.rewrite(v.Name(), v.memberFrame(0)+1, func([]byte) []byte { return nil })
	a := liar.newArchive(liar.bucket)
	a.world.grow(0, a)
	a.settle()
	a.expectLittleOnDisk()
	a.expectSoundBucket()
}

func TestAnArchiveNeitherTrustsNorOverwritesABucketOfAnotherKeyOrFork(t *testing.T) {
	t.Parallel()
	first := filled(t, new(objects.Memory), 12)
	for want, differ := range map[string]func(*world){"not this bucket's": func(w *world) { w.key = vault.NewKey() }, "not one chain": func(*world) {}} {
		other := *first.world
		other.blocks, other.plain = nil, nil
		differ(&other)
		other.plain = other.newArchive(nil)
		a := other.newArchive(first.bucket)
		other.grow(60, a)
		if err := a.keeper.Settle(); err == nil || !strings.Contains(err.Error(), want) || a.store.Offloaded() > 0 {
			t.Errorf("it says %v, and has dropped %d heights", err, a.store.Offloaded())
		}
	}
	first.expectSoundBucket()
	first.expectAllAnswers()
}

func TestAnArchiveThatLosesItsNotesOrItsBucketRecovers(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 64)
	for _, file := range []string{"data/bucket/notes", "data/offloaded"} {
		must.Do(errors.Join(a.files.Remove(file), a.files.SyncDirectory("data"), a.files.SyncDirectory("data/bucket")))
		a.losePower()
		a.settle()
		a.askPeers()
		a.settle()
		a.expectAllAnswers()
	}
	offloaded := a.store.Offloaded()
	a.link = nil
	a.losePower()
	if gaps := a.store.Gaps(); len(gaps) == 0 || gaps[0].First != 1 || gaps[0].Last < offloaded {
		t.Fatalf("without the bucket that has %d heights, its gaps are %v", offloaded, gaps)
	}
	a.askPeers()
	a.expectAllAnswers()
}

func TestOnARealServer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	server := seaweed.Start(t)
	for name, test := range map[string]func(*testing.T, objects.Store){"sharing": shareABucket, "harms": survivesHarms} {
		in := must.Get(objects.NewS3(server.Bucket(name)))
		t.Run(name, func(t *testing.T) { test(t, in) })
	}
	settings := server.Bucket("kills")
	t.Run("kills", func(t *testing.T) { survivesKills(t, settings) })
}

// survivesKills has an archive die when the server has half of an object, or all of it with the answer still to come.
func survivesKills(t *testing.T, settings objects.Settings) {
	w := newWorld(t, must.Get(objects.NewS3(settings)), 4)
	var kill atomic.Pointer[func(*http.Request)]
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(settings.Endpoint)))
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	front := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, request *http.Request) {
		if cut := kill.Load(); cut != nil && request.Method == http.MethodPut {
			(*cut)(request)
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(out, request)
	}))
	defer front.Close()
	settings.Endpoint = front.URL
	a := w.newArchive(must.Get(objects.NewS3(settings)))
	for round := range 8 {
		w.grow(9, a)
		kill.Store(new(func(request *http.Request) {
			if round%2 == 0 {
				request.Body = io.NopCloser(io.LimitReader(request.Body, request.ContentLength/2))
			}
		}))
		before := a.keeper.Status().Height
		if err := a.keeper.Settle(); err == nil || round%2 == 0 && a.keeper.Status().Height != before {
			t.Fatalf("an upload that is cut off gives %v, and %+v", err, a.keeper.Status())
		}
		kill.Store(nil)
		a.losePower()
		a.settle()
	}
	a.expectLittleOnDisk()
	a.expectAllAnswers()
	w.expectSoundBucket()
}

func (a *archive) skipToCheckpointOf(peer *archive) {
	offer, _ := peer.Offer()
	manifest := must.Get(replica.CheckManifest(a.Network.Network, offer))
	must.Do(a.store.WantPieces(manifest.Pieces))
	for _, hash := range manifest.Pieces {
		must.Do(a.store.PutPiece(hash, must.Get(peer.store.Piece(hash))))
	}
	must.Do(errors.Join(a.Import(manifest), a.store.WantPieces(nil)))
}

func TestTheBucketKeepsAFewCheckpointsAndOutlivesADamagedPiece(t *testing.T) {
	t.Parallel()
	first := filled(t, new(objects.Memory), 8)
	for range 12 {
		first.grow(4, first)
		first.settle()
	}
	b := first.keeper.Bucket
	heights, listed := must.Get(b.manifests()), map[chain.Hash]bool{}
	var newest *replica.Manifest
	for _, height := range slices.Backward(heights) {
		newest, _, _ = b.readManifest(height)
		for _, hash := range newest.Pieces {
			listed[hash] = true
		}
	}
	if pieces := must.Get(b.vault.Names(pieceFolder)); len(heights) != keptManifests || len(pieces) > 2*len(listed) {
		t.Errorf("it has the checkpoints %v, which list %d of its %d pieces", heights, len(listed), len(pieces))
	}
	for _, hash := range newest.Pieces {
		harms["truncated"](first.world, pieceFolder+"/"+b.pieceName(hash), "")
	}
	a := first.newArchive(first.bucket)
	for tries := 0; ; tries++ {
		manifest, err := b.FetchCheckpoint(a.store)
		if err == nil && tries > 0 {
			must.Do(a.Import(manifest))
			break
		} else if !errors.Is(err, vault.ErrDamaged) || tries == 5 {
			t.Fatalf("try %d gives %v", tries, err)
		}
		first.grow(4, first)
		first.settle()
	}
	first.grow(0, a)
	a.settle()
	a.askPeers()
	a.expectAllAnswers()
}
