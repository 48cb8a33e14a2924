package bucket

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/storage/lru"
)

// A submission waits while its refs are looked up, and one that looks old may be new, as a random UUID is. The index is
// only a shortcut, since a desk can find a ref in its own history. So each member's lookups get a share of the time, and
// beyond that they find nothing at once.
const (
	// A member may spend lookUpBurst on lookups, and then lookUpShare of the time.
	lookUpShare = 0.25
	// maxLookUps may be under way together.
	maxLookUps = 8
)

// lookUpPatience is how long a lookup is waited for. It goes on after that, and a retry may find it done. Only tests change these.
var lookUpBurst, lookUpPatience = time.Second, 1500 * time.Millisecond

type lookUps struct {
	places *lru.Cache[placesKey, []replica.Place]
	slots  chan struct{}
	// allowances has a *rate.Limiter of milliseconds for each member.
	allowances *sync.Map
}

type placesKey struct{ print, volumes uint64 }

func newLookUps() lookUps {
	return lookUps{lru.New[placesKey, []replica.Place](smallBytes), make(chan struct{}, maxLookUps), new(sync.Map)}
}

// Places implements replica.Older.
func (r *reader) Places(member uint64, key ledger.RefKey) (_ []replica.Place, searched uint64) {
	extent, began := r.extent.Load(), time.Now()
	counts := extent.counts
	wanted := placesKey{r.prints.of(key), counts[0]}
	if places, known := r.places.Peek(wanted); known {
		return places, extent.height
	}
	stored, _ := r.allowances.LoadOrStore(member, rate.NewLimiter(1000*lookUpShare, int(lookUpBurst.Milliseconds())))
	allowance := stored.(*rate.Limiter)
	if allowance.Tokens() < 1 {
		return nil, 0
	}
	defer func() {
		for spent := int(time.Since(began).Milliseconds()) + 1; spent > 0; spent -= allowance.Burst() {
			allowance.ReserveN(time.Now(), min(spent, allowance.Burst()))
		}
	}()
	type answer struct {
		places   []replica.Place
		searched uint64
	}
	found, tooLong := make(chan answer, 1), time.After(lookUpPatience)
	select {
	case r.slots <- struct{}{}:
	case <-tooLong:
		return nil, 0
	}
	go func() {
		places, err := r.places.Get(wanted, func() ([]replica.Place, int, error) { return r.lookUp(counts, wanted.print) })
		<-r.slots
		if err != nil {
			found <- answer{places: places}
		} else {
			found <- answer{places, extent.height}
		}
	}()
	select {
	case got := <-found:
		return got.places, got.searched
	case <-tooLong:
		return nil, 0
	}
}

// lookUp returns what the sound shards have, even if others have failed.
func (r *reader) lookUp(among counts, print uint64) (places []replica.Place, size int, _ error) {
	shards := among.shardsFor(print)
	pages := make([][]refEntry, len(shards))
	var reading errgroup.Group
	for i, s := range shards {
		reading.Go(func() (err error) {
			pages[i], err = r.entriesOf(s, s.pageOf(print), 1)
			return err
		})
	}
	err := reading.Wait()
	matches := slices.DeleteFunc(slices.Concat(pages...), func(e refEntry) bool { return e.print != print })
	slices.SortFunc(matches, func(a, b refEntry) int { return cmp.Compare(b.place, a.place) })
	const mostPlaces = 8 // A ref has two, unless its sender has signed a false Checked.
	for _, e := range matches[:min(len(matches), mostPlaces)] {
		places = append(places, replica.Place{Height: e.place >> leafBits, Index: int(e.place % (1 << leafBits))})
	}
	return places, 0, err
}
