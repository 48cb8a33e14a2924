package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-clearing/tidewater/client/internal/keycache"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// The ledger forgets old refs, and yet must never use one twice. So it takes a ref that it may have forgotten only if the
// signers vouch, in the field Checked, that the ref is not in their history. A refChecker is what lets the client vouch for
// that, and what finds the first answer for a ref that has been used. It believes nothing but proofs.
//
// It knows nothing of how instructions travel. Whoever sends them asks it two things: what Checked to sign, which it
// answers from memory, and what has become of a ref that some relay would not take, which is an inquiry.

const (
	// maxInquiries is how many inquiries are searched for together. GetStatus takes no more refs.
	maxInquiries = 1024
	// maxSearches bounds the searches that fetch receipts at once.
	maxSearches = 8
)

// A historySource is the part of a Client that a refChecker uses.
type historySource interface {
	Feed(context.Context, instruction.Signer, FeedRequest, func(*receipt.FeedPage) error) error
	askForStatuses(_ context.Context, _ instruction.Signer, refs []string, hear func([]nodeStatus) (enough bool))
	tallyStatuses(_ context.Context, _ instruction.Signer, refs []string) ([]statusTally, error)
	FindOpenTrades(ctx context.Context, signer instruction.Signer, filter TradeFilter) (OpenTrades, error)
	awaitFresh(context.Context) error
	checkHead(*receipt.Block) error
	floorNow() uint64
	lifetime() context.Context
}

func (c *Client) lifetime() context.Context { return c.ctx }

type refChecker struct {
	network historySource
	// restarts counts those of the chain that the client reads. latest returns the last epoch that it knows.
	restarts int
	latest   func() *epoch.Epoch
	// knownRestarts returns the restarts that the client has been shown, in order.
	knownRestarts func() []*epoch.Handover
	// directory is this chain's part of Options.Cache, or empty.
	directory string
	// migratedAt is the last height of the chain that this one continues, or 0.
	migratedAt uint64
	// givenUpBefore is the first height whose history that migration kept, or 0 if it kept all.
	givenUpBefore uint64
	searches      *semaphore.Weighted
	witnessed     witnessedBlocks
	// simulatedKeys, if not nil, stands in for keys.
	simulatedKeys func(*instruction.Instruction) uint64

	mutex sync.Mutex
	keys  map[uint64]*usedKeys
	// gathered has the inquiries that are about to be searched for, by the key that reads for them.
	gathered map[keyName][]*inquiry
	scans    map[keyName]*sharedScans
}

type keyName struct{ member, version uint64 }

func newRefChecker(c *Client) *refChecker {
	migratedAt, _ := c.options.Genesis.Origin()
	r := &refChecker{
		network: c, migratedAt: migratedAt, searches: semaphore.NewWeighted(maxSearches), scans: map[keyName]*sharedScans{},
		restarts: c.receipts.Confirmed(), latest: c.receipts.History().Latest, knownRestarts: c.receipts.History().Restarts,
		keys: map[uint64]*usedKeys{}, gathered: map[keyName][]*inquiry{},
	}
	if old := c.options.Genesis.Predecessor; old != nil {
		r.givenUpBefore = old.RefsSince
	}
	if c.options.Cache != "" {
		r.directory = filepath.Join(c.options.Cache, c.ChainID().String())
	}
	return r
}

// checkedAt returns the Checked for a height that the client has verified.
func (r *refChecker) checkedAt(height uint64) uint64 {
	return instruction.CheckedAt(r.restarts, height)
}

// heightOf returns the height up to which a Checked holds on the client's chain.
func (r *refChecker) heightOf(checked uint64) uint64 {
	common := uint64(0)
	if r.restarts > 0 && int(r.latest().Restarts) >= r.restarts {
		common = r.latest().CommonHeight
	}
	return instruction.CheckedHeight(checked, r.restarts, common)
}

// checked returns the highest Checked that is known to be true of the instruction's ref. It asks no node.
func (r *refChecker) checked(in *instruction.Instruction) uint64 {
	return max(r.checkedAt(r.unusedTo(in)), MadeUpAt(in.Ref))
}

// keysHeight returns the height up to which it has a member's keys. No instruction has an empty ref.
func (r *refChecker) keysHeight(member uint64) uint64 {
	return r.unusedTo(&instruction.Instruction{Kind: instruction.Void, By: member})
}

func (r *refChecker) unusedTo(in *instruction.Instruction) uint64 {
	if r.simulatedKeys != nil {
		return r.simulatedKeys(in)
	}
	r.mutex.Lock()
	keys := r.keys[in.Sender()]
	r.mutex.Unlock()
	if keys != nil {
		if uses, complete := keys.find(in.RefKey()); len(uses) == 0 {
			return complete
		}
	}
	return 0
}

func (r *refChecker) keysOf(member uint64) *usedKeys {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.keys[member] == nil {
		r.keys[member] = &usedKeys{network: r.network}
		if r.directory != "" {
			r.keys[member].path = r.cacheOf(member)
		}
	}
	return r.keys[member]
}

// cacheOf returns the path of a member's keys. Each restart has a directory, so that a client of the lost chain can't write there.
// It begins as a copy of the last file from before, which stays, since it may be the only one if the archives are lost. A cache
// counts for nothing until a page continues it, so one of a lost chain does no harm.
func (r *refChecker) cacheOf(member uint64) string {
	after := func(restarts int) string {
		name := fmt.Sprintf("member-%d.refs", member)
		if restarts == 0 {
			return filepath.Join(r.directory, name)
		}
		return filepath.Join(r.directory, fmt.Sprint("restart-", restarts), name)
	}
	path := after(r.restarts)
	for earlier := r.restarts - 1; earlier >= 0; earlier-- {
		if _, err := os.Stat(path); err == nil || os.MkdirAll(filepath.Dir(path), 0o700) != nil {
			break
		}
		_ = keycache.Copy(after(earlier), path, r.keptSince(earlier)) // The cache works without it.
	}
	return path
}

// keptSince returns a height above which no block is left of the chain as it was after so many restarts.
func (r *refChecker) keptSince(restarts int) uint64 {
	height := uint64(math.MaxUint64)
	for i, restart := range r.knownRestarts() {
		if i >= restarts {
			height = min(height, restart.Header.Height)
		}
	}
	return height
}

func (r *refChecker) awaitStop() {
	r.mutex.Lock()
	all := slices.Collect(maps.Values(r.keys))
	r.mutex.Unlock()
	for _, keys := range all {
		keys.awaitStop()
	}
}

// needsEntry reports whether a receipt counts only once the member's history bears it out. The keys of a retired table may
// have been stolen since. And the chain before a migration could use a ref twice, so one use there hides no other.
func (r *refChecker) needsEntry(of *receipt.Receipt) bool {
	return r.network.checkHead(of.Block) != nil && !r.witnessed.has(of.Block) || of.Height <= r.migratedAt
}

func (r *refChecker) scansOf(reader instruction.Signer) *sharedScans {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	name := keyName{reader.Member, reader.KeyVersion}
	if r.scans[name] == nil {
		r.scans[name] = new(sharedScans)
	}
	return r.scans[name]
}

// inquire starts an inquiry, and returns at once. Inquiries that come within a moment share their calls.
func (r *refChecker) inquire(reader instruction.Signer, q *inquiry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	name := keyName{reader.Member, reader.KeyVersion}
	if r.gathered[name] = append(r.gathered[name], q); len(r.gathered[name]) > 1 {
		return
	}
	time.AfterFunc(linger, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for some := range slices.Chunk(r.gathered[name], maxInquiries) {
			go r.pursue(reader, some)
		}
		delete(r.gathered, name)
	})
}

// pursue searches until it has findings, or until nobody needs them any more.
func (r *refChecker) pursue(reader instruction.Signer, all []*inquiry) {
	ctx, cancel := context.WithCancel(r.network.lifetime())
	defer cancel()
	areMoot := make([]func() bool, len(all)) // A shared scan writes whole inquiries back meanwhile.
	for i, q := range all {
		areMoot[i] = q.isMoot
	}
	go func() {
		for ctx.Err() == nil && slices.ContainsFunc(areMoot, func(isMoot func() bool) bool { return !isMoot() }) {
			time.Sleep(sweepInterval)
		}
		cancel()
	}()
	search{r, reader}.run(ctx, all)
}

// lookUp returns what a member's history says of its ref, up to at least a height.
func (r *refChecker) lookUp(ctx context.Context, signer instruction.Signer, ref string, height uint64) (Use, error) {
	q := &inquiry{in: instruction.Instruction{Kind: instruction.Void, By: signer.Member, Ref: ref}}
	if err := (search{r, signer}).inKeys(ctx, []*inquiry{q}, height); err != nil || q.failure != nil {
		return Use{}, cmp.Or(err, q.failure)
	}
	return Use{q.found, q.checked}, nil
}

// needsHistory reports whether most relays say that the ledger may have forgotten a use of the ref after its Checked.
func (r *refChecker) needsHistory(ctx context.Context, signer instruction.Signer, in *instruction.Instruction) bool {
	votes := 0
	r.network.askForStatuses(ctx, signer, []string{in.Ref}, func(said []nodeStatus) bool {
		votes += vote(max(said[0].forgotten, said[0].leastChecked) > r.heightOf(in.Checked))
		return false
	})
	return votes >= 0
}

func vote(inFavour bool) int {
	if inFavour {
		return 1
	}
	return -1
}
