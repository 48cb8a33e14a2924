package catchup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/harm"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// kindsOfFile are all that an archive without a bucket or a migration keeps. Package bucket tests the others.
var kindsOfFile = []string{"archived-refs", "books", "chain", "checkpoints", "format-2", "gaps", "histories", "identity", "pieces", "repaired", "repaired-heights", "unsigned"}

// askedHeights is how much of the history the questions cover.
const askedHeights, peersHeight = 100, 104

// seasonedArchive has been away, skipped to a checkpoint and repaired its history, and so has every kind of file.
func seasonedArchive(t *testing.T) (c *cluster, n *node) {
	c = newCluster(t, 4, store.Options{Archive: true, SegmentSize: 64 << 10, RefTableEntries: 512})
	n = c.nodes[3]
	c.nodes[1].stop() // A crowd would not fetch a checkpoint.
	c.nodes[2].stop()
	c.follow(20, c.nodes[0], n)
	c.follow(90, c.nodes[0])
	must.Succeed(t, c.catchUp(n))
	c.run(time.Minute)
	c.follow(peersHeight, c.nodes[0], n)
	c.run(time.Minute)
	return c, n
}

// answers returns what receipts, proofs and statements are made of. An error says to ask again or elsewhere.
func (n *node) answers() (all []string, lacking error) {
	note := func(answer any, err error) {
		if all = append(all, fmt.Sprint(answer, err)); store.IsGap(err) {
			lacking = err
		}
	}
	for height := uint64(1); height <= askedHeights; height++ {
		whole, err := n.Replica.SignedOnDisk(height)
		if note(len(whole.Outcomes), err); err == nil {
			note(slices.EqualFunc(whole.Batches, n.cluster.batches[height-1], slices.Equal), nil)
		}
		use := n.Replica.FindUse(refs.NameOf(0, fmt.Sprint("height-", height-1)))
		if note(use.Place, nil); use.Height == 0 && (use.Used || use.Forgotten >= height) {
			lacking = fmt.Errorf("the ref of height %d has no place", height)
		}
	}
	for member := range uint64(2) {
		for from, more := (history.Cursor{}), true; more; {
			page, _, err := n.Replica.Feed(member, from, history.Outcomes)
			if err != nil {
				note(nil, err)
				break
			}
			for _, entry := range page.Entries {
				if from.Number = entry.To.Outcomes; entry.To.Height <= askedHeights {
					note(entry.Entry, nil)
				}
			}
			more = page.End() < page.Size
		}
		books, err := n.Replica.Books(member, 0, 0, 0, 1<<20)
		note(books.Contents, err)
	}
	return all, lacking
}

// awaitHealth lets the chain go on until the archive would say that it is healthy.
func (n *node) awaitHealth() error {
	c := n.cluster
	for range 20 {
		if n.failure != nil || n.height() >= peersHeight && !n.Active() && !n.MayLackHistory(n.height()) {
			return n.failure
		} else if n.height() < peersHeight {
			n.post(c.now, func(now time.Time) { n.Reach(now, peersHeight) })
		} else if !n.Active() {
			c.follow(int(n.height())+1, n)
		}
		c.runUntil(5*time.Second, func() bool { return n.height() >= peersHeight && !n.Active() && !n.MayLackHistory(n.height()) })
	}
	return fmt.Errorf("it is never healthy, at height %d with the gaps %v, the unsigned heights %v, and indexing: %t", n.height(), n.Store.Gaps(), n.Store.Unsigned(), n.Replica.IsIndexing())
}

// isEnoughAlone cuts the archive off and restarts it. Its questions may find damage in an index, which it must own up to, and
// mend by itself.
func (n *node) isEnoughAlone(want []string) error {
	n.cluster.nodes[0].stop()
	defer n.cluster.nodes[0].restart()
	n.losePower()
	for range 4 {
		if err := n.awaitHealth(); err != nil {
			return fmt.Errorf("alone: %w", err)
		}
		switch got, lacking := n.answers(); {
		case slices.Equal(got, want):
			return nil
		case lacking == nil || !n.MayLackHistory(n.height()):
			return fmt.Errorf("it is healthy, but %w", cmp.Or(lacking, errors.New("answers wrongly")))
		}
	}
	return errors.New("it never gives all answers")
}

// Only damage in place may wait for the scrub. A file that is deleted or cut, and any harm to a restored copy, must be found before that.
func TestAHealthyArchiveIsEnoughAloneWhateverFileWasHarmed(t *testing.T) {
	testkit.Slow(t)
	for how, spoil := range harm.ToFiles {
		for _, isCopy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,copy=%t", how, isCopy), func(t *testing.T) {
				t.Parallel()
				c, n := seasonedArchive(t)
				want, sound, byKind := must.Get(n.answers()), n.memory().Backup(), map[string][]string{}
				for _, path := range sound.Paths() {
					kind := strings.Split(path, "/")[1]
					byKind[kind] = append(byKind[kind], path)
				}
				if kinds := slices.Sorted(maps.Keys(byKind)); !slices.Equal(kinds, kindsOfFile) {
					t.Fatalf("the kinds of file are now %q", kinds)
				}
				for _, kind := range kindsOfFile {
					paths := byKind[kind]
					choices := [][]string{paths[:1], paths[len(paths)/2:][:1], paths[len(paths)-1:], paths}
					for _, harmed := range slices.CompactFunc(choices, slices.Equal) {
						n.stop()
						n.files = sound.Backup()
						for _, path := range harmed {
							spoil(n.memory(), path)
						}
						if isCopy {
							_ = n.files.Remove("data/identity") // A Memory can't tell a copy by itself. It may be gone already.
						}
						if n.restart(); !isCopy && harm.IsSubtle(how) {
							c.run(3 * fileScrubInterval)
						} else {
							n.putOffScrub()
						}
						if err := cmp.Or(n.awaitHealth(), n.isEnoughAlone(want)); err != nil {
							t.Errorf("with %d from %s on: %v", len(harmed), harmed[0], err)
						}
					}
				}
			})
		}
	}
}

func (n *node) putOffScrub() { n.repairs.scrubAt = n.cluster.now.Add(scrubRest) }

func TestAnArchiveThatMeetsDamageFindsAllOfItBeforeItIsHealthy(t *testing.T) {
	c, n := seasonedArchive(t)
	want := must.Get(n.answers())
	n.putOffScrub()
	const segment = "data/chain/0000000000000001"
	for offset := len(must.Get(disk.ReadFile(n.files, segment))) - 1; offset > 100; offset -= 100 {
		n.memory().Damage(segment, int64(offset))
	}
	if _, err := n.Store.Block(10); !store.IsGap(err) {
		t.Fatalf("a damaged block gives %v", err)
	}
	c.runUntil(time.Minute, func() bool { return !n.MayLackHistory(n.height()) })
	must.Succeed(t, n.isEnoughAlone(want))
}

func TestARunningArchiveNoticesFilesThatAreEmptiedWithoutItsScrub(t *testing.T) {
	for _, kind := range []string{"books", "chain", "histories", "repaired"} {
		c, n := seasonedArchive(t)
		want := must.Get(n.answers())
		n.putOffScrub()
		n.inventory.scrubAt = c.now.Add(scrubRest)
		harm.ToFiles["emptied"](n.memory(), "data/"+kind+"/"+must.Get(n.files.List("data/" + kind))[0])
		if !c.runUntil(2*surveyPause, func() bool { return n.MayLackHistory(n.height()) }) {
			t.Errorf("it is healthy with an empty file in %s", kind)
		} else if err := cmp.Or(n.awaitHealth(), n.isEnoughAlone(want)); err != nil {
			t.Errorf("with an empty file in %s: %v", kind, err)
		}
	}
}

func TestAnArchiveMissesItsRepairedBlocksThoughTheirListHasGoneToo(t *testing.T) {
	_, n := seasonedArchive(t)
	want := must.Get(n.answers())
	n.stop()
	for _, path := range n.memory().Paths() {
		if strings.HasPrefix(path, "data/repaired") {
			harm.ToFiles["deleted"](n.memory(), path)
		}
	}
	n.restart()
	n.putOffScrub()
	must.Succeed(t, cmp.Or(n.awaitHealth(), n.isEnoughAlone(want)))
}
