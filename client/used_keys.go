package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client/internal/keycache"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// usedKeys keeps the keys of one member's used refs up to date. It starts to read the feed when somebody first waits for
// it, and then follows the chain, so that each new instruction is signed with a Checked that relays take at once.
//
// Any relay can claim that a ref needs the history. So a read that has yet to catch up ends as soon as nobody waits for it.
type usedKeys struct {
	network historySource
	path    string

	mutex sync.Mutex
	cache *keycache.Cache // nil until its file has been read
	// reading is nil while nobody reads the feed.
	reading  *reading
	waiting  int
	neededAt time.Time
	// changed is closed and replaced at each page, and when a reading ends.
	changed chan struct{}
	// uuids counts the refs that foresee has heard of, and foresawAt is when it last started a reading.
	uuids     int
	foresawAt time.Time
}

// A reading is one run of the feed.
type reading struct {
	stop     context.CancelFunc
	caughtUp bool
	failure  error
}

// find returns the heights at which a ref was used, and the height up to which that is all.
func (k *usedKeys) find(key instruction.RefKey) (uses []uint64, complete uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.cache == nil {
		return nil, 0
	}
	k.neededAt = time.Now()
	return k.cache.Uses(key), k.cache.Height()
}

// await returns once the keys are complete up to a height, which is at least 1.
func (k *usedKeys) await(ctx context.Context, signer instruction.Signer, height uint64) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.waiting, k.neededAt = k.waiting+1, time.Now()
	defer k.leave()
	for k.cache == nil || k.cache.Height() < height {
		if k.reading == nil {
			k.start(signer)
		}
		current, changed := k.reading, k.changed
		k.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		k.mutex.Lock()
		if err := errors.Join(ctx.Err(), current.failure); err != nil {
			return err
		}
	}
	return nil
}

// foresee is told of each ref that is a UUID. Those all need the keys from the moment that the ledger forgets one, and
// would wait seconds for them then. So a desk that has sent a few starts to read its keys ahead of need.
func (k *usedKeys) foresee(signer instruction.Signer) {
	const few, retryTime = 16, 10 * time.Second
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.uuids++; k.uuids >= few && k.reading == nil && time.Since(k.foresawAt) > retryTime && k.network.lifetime().Err() == nil {
		k.foresawAt, k.neededAt = time.Now(), time.Now()
		k.start(signer)
	}
}

// isUUID reports whether a ref has the form of one, with or without its dashes.
func isUUID(ref string) bool {
	hasShape := len(ref) == 32 || len(ref) == 36 && ref[8] == '-' && ref[23] == '-'
	return hasShape && strings.Trim(ref, "0123456789abcdefABCDEF-") == "" && strings.ContainsAny(ref, "abcdefABCDEF")
}

// awaitStop is for a client that has been closed. It returns once nothing writes to the cache's file any more.
func (k *usedKeys) awaitStop() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for k.reading != nil {
		changed := k.changed
		k.mutex.Unlock()
		<-changed
		k.mutex.Lock()
	}
}

func (k *usedKeys) leave() {
	if k.waiting--; k.waiting == 0 && k.reading != nil && !k.reading.caughtUp {
		k.reading.stop()
	}
}

func (k *usedKeys) start(signer instruction.Signer) {
	ctx, stop := context.WithCancel(k.network.lifetime())
	current := &reading{stop: stop}
	k.reading, k.changed = current, make(chan struct{})
	go func() {
		defer stop()
		err := k.read(ctx, signer)
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if k.network.lifetime().Err() != nil {
			current.failure = context.Cause(k.network.lifetime())
		} else if ctx.Err() == nil && !errors.Is(err, errEnough) && !errors.Is(err, keycache.ErrOtherHistory) {
			current.failure = err
		}
		k.reading = nil
		close(k.changed)
	}()
}

// read is all that changes the cache, and runs once at a time.
func (k *usedKeys) read(ctx context.Context, signer instruction.Signer) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if k.cache == nil {
		cache := keycache.Open(k.path)
		k.mutex.Lock()
		k.cache = cache
		k.mutex.Unlock()
	}
	return k.network.Feed(ctx, signer, FeedRequest{From: k.cache.Next(), OfThisChain: true, Detail: receipt.Keys, Follow: true, AllowGivenUp: true}, k.take)
}

func (k *usedKeys) take(page *receipt.FeedPage) error {
	isCurrent := page.Head.Height >= k.network.floorNow()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err := k.cache.Add(page); err != nil {
		if !isCurrent { // Another process has cached more than this node has yet.
			return nil
		}
		k.cache.Discard()
		return err
	}
	k.reading.caughtUp = k.reading.caughtUp || page.AtHead
	close(k.changed)
	k.changed = make(chan struct{})
	if k.waiting == 0 && time.Since(k.neededAt) > followTime {
		return errEnough
	}
	return nil
}
