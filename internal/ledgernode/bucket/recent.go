package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// A volume can take over an hour to fill. So that the bucket alone can bring the ledger back, an archive also puts each block
// there as it becomes final, in a small object that stays until a volume has the block. Only Restore reads those.

const (
	recentFolder = "recent"
	// An archive looks for new blocks every lookPause, and adds at most one object in uploadPause, unless it has a backlog.
	lookPause, uploadPause = 200 * time.Millisecond, time.Second
	// relistPause is how often it sees which of those objects the bucket has.
	relistPause = time.Minute
	// gapPause is how often it goes back to blocks that its disk lacked, or had without desks' signatures.
	gapPause = 3 * time.Second
)

// A run names an object of recent blocks, which has a frame for each. Two chains of a fork never share a name.
type run struct {
	first, last uint64
	// hash begins the last block's. isSigned says that every batch has desks' signatures.
	hash     string
	isSigned bool
}

// maxRunHeights is the most heights that a bucket has in runs. They then still have the blocks since every checkpoint.
var maxRunHeights = StandardLimits.Heights * 5 / 4

func shortHash(hash chain.Hash) string { return fmt.Sprintf("%x", hash[:8]) }

func (r run) name() string {
	return fmt.Sprintf("%s/%012d-%012d-%s-%t", recentFolder, r.first, r.last, r.hash, r.isSigned)
}

// runs returns those that the store lists, by their first heights.
func (b *Bucket) runs() (runs []run, _ error) {
	names, err := b.vault.Names(recentFolder)
	for _, name := range names {
		if r, isRun := parseRun(recentFolder + "/" + name); isRun {
			runs = append(runs, r)
		}
	}
	return runs, err
}

func parseRun(name string) (r run, isRun bool) {
	_, _ = fmt.Sscanf(strings.ReplaceAll(name, "-", " "), recentFolder+"/%d %d %s %t", &r.first, &r.last, &r.hash, &r.isSigned) // A stray name fails the test.
	return r, r.name() == name && r.first <= r.last
}

// An uploader puts an archive's newest blocks in its bucket. It has a goroutine of its own, since a volume or a checkpoint can take minutes.
type uploader struct {
	*Bucket
	config Config
	// inVolumes returns the height up to which the keeper has seen to volumes.
	inVolumes func() uint64
	// cover is what the bucket was last seen to have.
	cover atomic.Pointer[cover]
	// lastGiven is the name of the run that it has added last.
	lastGiven atomic.Pointer[string]

	// maxBytes ends a run.
	maxBytes int
	// held are the bucket's runs of this node's chain.
	held []run
	// volumes is a number that the bucket is known to have at least, and volumesEnd is their last height.
	volumes, volumesEnd uint64
	// epoch is the newest whose handover the bucket has.
	epoch chain.Hash
	// turn counts the times that it has seen to the handovers.
	turn int
	// next is the lowest height that it has not come to. At returnAt it starts from the bottom again.
	next                         uint64
	relistAt, uploadAt, returnAt time.Time
	// rereadTo is the last height of the run that was last read again.
	rereadTo uint64
}

// step adds one run, if one is due.
func (u *uploader) step() (worked bool, err error) {
	defer func() { u.cover.Store(new(coverOf(u.held, max(u.inVolumes(), u.volumesEnd), u.floor()))) }()
	if now := u.config.Now(); !now.Before(u.relistAt) {
		if err := u.relist(); err != nil {
			return false, err
		}
		u.relistAt = now.Add(relistPause)
		if err := u.rewriteDamaged(); err != nil {
			return false, err
		}
	}
	final := u.config.Replica.Final().Height
	if err := u.giveHandovers(); err != nil {
		return false, err
	}
	if now := u.config.Now(); !now.Before(u.returnAt) {
		u.next, u.returnAt = 0, now.Add(gapPause)
	}
	first, last := u.nextHole(final)
	if first > last || last == final && !u.isDue(first, last) {
		return false, nil
	}
	return true, u.give(first, last)
}

// isDue has a closing block wait a moment for the block of transfers that is final just after it. So a pair of heights makes
// one object, and archives that share a bucket mostly write the same ones.
func (u *uploader) isDue(first, last uint64) bool {
	now := u.config.Now()
	if first == last && chain.IsClosing(last) {
		return !now.Before(u.uploadAt.Add(2 * uploadPause))
	}
	return !now.Before(u.uploadAt)
}

func (u *uploader) relist() error {
	settings, err := u.readSettings(true)
	if err != nil {
		return err
	}
	listed, err := u.runs()
	if err != nil {
		return err
	}
	if u.volumesEnd, err = u.provenEnd(); err != nil {
		return err
	}
	known, floor := map[run]bool{}, max(u.floor(), u.volumesEnd)
	for _, r := range u.held {
		known[r] = true
	}
	u.held = slices.DeleteFunc(listed, func(r run) bool { return r.last <= floor || !known[r] && !u.isOwn(r) })
	u.maxBytes, u.next, u.epoch = settings.Bytes, 0, chain.Hash{}
	return nil
}

// rewriteDamaged reads the next few runs in turn, and writes again any that is damaged. A restore can't get past such a one.
func (u *uploader) rewriteDamaged() error {
	const perTurn = 32
	from := max(slices.IndexFunc(u.held, func(r run) bool { return r.last > u.rereadTo }), 0)
	some := slices.Clone(u.held[from:min(from+perTurn, len(u.held))])
	_, errs := u.readRuns(some)
	defer func(next uint64) { u.next = next }(u.next)
	for i, each := range some {
		if u.rereadTo = each.last; !errors.Is(errs[i], vault.ErrDamaged) {
			continue
		}
		u.held = slices.DeleteFunc(u.held, func(r run) bool { return r == each })
		if err := u.give(each.first, each.last); err != nil {
			return err
		}
	}
	return nil
}

// provenEnd returns where the volumes end, since another archive may be ahead of this one. It is 0 if the last is not sound.
func (u *uploader) provenEnd() (uint64, error) {
	count, err := u.vault.Count(folderOf(0), u.volumes)
	if err != nil || count == 0 {
		return 0, err
	}
	u.volumes = count - 1
	last, err := u.openVolume(count - 1)
	if err == nil && last.last > u.network.Origin.Height {
		_, err = last.final(u.network, last.last)
	}
	if err != nil { // The keeper deals with whatever is wrong.
		u.volumes = 0
		return 0, nil
	}
	return last.last, nil
}

func (u *uploader) isOwn(r run) bool {
	own, err := u.config.Store.Block(r.last)
	return err == nil && shortHash(own.Hash()) == r.hash
}

// nextHole returns the next heights in a row that the bucket lacks, or has without signatures that the disk has by now.
func (u *uploader) nextHole(final uint64) (first, last uint64) {
	first = max(u.next, u.floor()+1, u.volumesEnd+1)
	unsigned := u.config.Store.Unsigned()
	for _, r := range u.held {
		overlaps := func(gap store.Gap) bool { return gap.First <= r.last && r.first <= gap.Last }
		if !r.isSigned && !slices.ContainsFunc(unsigned, overlaps) {
			continue
		} else if r.first > first {
			return first, min(r.first-1, final)
		}
		first = max(first, r.last+1)
	}
	return first, final
}

// give adds a run of some of these heights. It passes over those that the disk lacks, for now.
func (u *uploader) give(first, last uint64) error {
	var frames [][]byte
	made := run{first: first, isSigned: true}
	for height, size := first, 0; height <= last && size < u.maxBytes; height++ {
		block, isSigned, err := u.read(height)
		if store.IsGap(err) || errors.Is(err, store.ErrPruned) {
			break
		} else if err != nil {
			return err
		}
		frames, size = append(frames, block.Append(nil)), size+block.Held()
		made.last, made.hash, made.isSigned = height, shortHash(block.Final.Hash()), made.isSigned && isSigned
	}
	if len(frames) == 0 {
		u.next = u.afterGap(first)
		return nil
	}
	if !slices.Contains(u.held, made) {
		draft := u.vault.Draft(made.name())
		for _, frame := range frames {
			draft.Add(frame)
		}
		if err := u.put(draft.Finish(nil), made); err != nil {
			return err
		}
	}
	u.next = made.last + 1
	return nil
}

func (u *uploader) put(object *vault.Object, of run) error {
	began := u.config.Now()
	err := u.vault.Put(object)
	if errors.Is(err, vault.ErrDamaged) { // Another archive may have put it just then.
		_, err = u.readRun(of)
	}
	if err != nil {
		return err
	}
	at, _ := slices.BinarySearchFunc(u.held, of, func(a, b run) int { return cmp.Compare(a.first, b.first) })
	u.held, u.uploadAt = slices.Insert(u.held, at, of), began.Add(uploadPause)
	u.lastGiven.Store(new(of.name()))
	return nil
}

// read returns a block as it is, if it lacks desks' signatures. The ledger can be brought back without those.
func (u *uploader) read(height uint64) (block store.WholeBlock, isSigned bool, err error) {
	if block, err = u.config.Replica.SignedOnDisk(height); !errors.Is(err, replica.ErrUnsigned) {
		return block, true, err
	}
	block.Batches, err = u.config.Store.Batches(height)
	return block, false, err
}

func (u *uploader) afterGap(height uint64) uint64 {
	for _, gap := range u.config.Store.Gaps() {
		if gap.First <= height && height <= gap.Last {
			height = gap.Last
		}
	}
	return max(height+1, u.config.Store.Oldest())
}

// readRun returns a run's blocks, as far as they are proven. Only their batches have yet to be checked.
func (b *Bucket) readRun(r run) (blocks []store.WholeBlock, _ error) {
	object, err := b.vault.Fetch(r.name())
	if err != nil {
		return nil, err
	}
	frames, err := object.Frames(0, object.Len())
	if err != nil {
		return nil, err
	}
	for _, frame := range frames {
		block, err := store.DecodeWholeBlock(frame)
		if err == nil {
			err = cmp.Or(block.Final.Verify(b.network), replica.CheckOutcomes(block.Final, block.Outcomes))
		}
		if errors.Is(err, chain.ErrUnknownElectorate) || errors.Is(err, chain.ErrGivenUp) {
			return blocks, err
		} else if err != nil {
			return blocks, falseIn(r.name(), err)
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

func (b *Bucket) readRuns(runs []run) (blocks [][]store.WholeBlock, errs []error) {
	blocks, errs = make([][]store.WholeBlock, len(runs)), make([]error, len(runs))
	var reading sync.WaitGroup
	for i, each := range runs {
		reading.Go(func() { blocks[i], errs[i] = b.readRun(each) })
	}
	reading.Wait()
	return blocks, errs
}

// floor returns the height up to which runs are not wanted, as a rule because volumes have those blocks.
func (u *uploader) floor() uint64 {
	return max(u.inVolumes(), max(u.config.Replica.Final().Height, maxRunHeights)-maxRunHeights)
}

// tidyRuns removes some of those that are no longer wanted. It also notes the newest, for an Inspector.
func (k *Keeper) tidyRuns() (worked bool, _ error) {
	const perStep = 256
	if name := k.recent.lastGiven.Load(); name != nil {
		k.notes.Run = *name
	}
	floor := k.recent.floor()
	if floor == k.tidiedTo || k.isOnOtherChain() {
		return false, nil
	}
	runs, err := k.runs()
	if err != nil {
		return false, err
	}
	runs = slices.DeleteFunc(runs, func(r run) bool { return r.last > floor })
	var removing errgroup.Group
	removing.SetLimit(piecesAtOnce)
	for _, r := range runs[:min(len(runs), perStep)] {
		removing.Go(func() error { return k.vault.Delete(r.name()) })
	}
	if err = removing.Wait(); err == nil && len(runs) <= perStep {
		k.tidiedTo = floor
	}
	return len(runs) > perStep, err
}
