package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// Config is what a Keeper works with.
type Config struct {
	Replica *replica.Replica
	// Store must have been opened as an archive's, with the bucket's id.
	Store *store.Store
	Log   *slog.Logger
	// Slowdown, if not nil, says how crowded the machine is. The keeper then rests for at least as long as it works.
	Slowdown func() float64
	// Now, if not nil, replaces the clock by which the scrub and other rare work falls due.
	Now func() time.Time
}

// A Keeper is an archive's dealings with its bucket. It fills the bucket, lets the store drop what is safe there, gives the
// replica what it has dropped, and has damage mended. Whatever fails is tried again later, and delays nothing else.
type Keeper struct {
	*reader
	config Config
	notes  notes
	// limits are zero until the bucket's settings have been read.
	limits Limits
	duties []*duty
	// uploading is the duty of recent, and is not among the others.
	uploading *duty
	recent    *uploader
	// tidiedTo is the height up to which the bucket has no run left.
	tidiedTo uint64
	// packing is the next volume, until it is made. made is that volume, until the bucket has it.
	packing *packing
	made    *madeVolume
	// reread is the height up to which blocks may leave the disk: see rereadNext.
	reread uint64
	// askAgainAt has the files that the disk lacks, and that the bucket has failed to give.
	askAgainAt map[replica.File]time.Time
	// checkpoint is the height of the newest that the bucket is known to have, or 0. unlisted are the pieces that the last one left over.
	checkpoint uint64
	unlisted   map[string]bool
	unfinished *unfinishedCheckpoint
	// mendTurn and scrubAt are for mend and scrub.
	mendTurn int
	scrubAt  time.Time
	// surveyed is set once all that the store's listing lacks has been noted. It is looked at again at surveyAt.
	surveyed bool
	surveyAt time.Time
	// escrowLostAt is when the key's copy was found wrong, or zero.
	escrowLostAt time.Time

	mutex  sync.Mutex
	status Status
}

// A duty is done a step at a time. Its step reports whether it has done anything.
type duty struct {
	name string
	step func() (worked bool, _ error)
	// pause is how long it rests after a step that did nothing.
	pause time.Duration

	dueAt   time.Time
	failure error // guarded by the keeper's mutex, if the duty is uploading
}

const retryPause = 3 * time.Second

// Keep lets the replica read from the bucket. It reads one small file and makes no request, so it blocks no start.
func (b *Bucket) Keep(config Config) (*Keeper, error) {
	if config.Now == nil {
		config.Now = time.Now
	}
	k := &Keeper{reader: b.newReader(), config: config, askAgainAt: map[replica.File]time.Time{}}
	k.duties = []*duty{
		{name: "reading its settings", step: k.connect, pause: time.Minute},
		{name: "checking the key's copy", step: k.keepEscrow, pause: time.Minute},
		{name: "listing its volumes", step: k.survey, pause: time.Second},
		{name: "adding blocks", step: k.advance, pause: time.Second},
		{name: "keeping books", step: k.keepFiles, pause: 2 * time.Second},
		{name: "dropping blocks", step: k.offload, pause: 2 * time.Second},
		{name: "merging refs", step: k.mergeRefs, pause: time.Second},
		{name: "adding a checkpoint", step: k.giveCheckpoint, pause: time.Second},
		{name: "removing recent blocks", step: k.tidyRuns, pause: relistPause},
		{name: "mending", step: k.mend, pause: 2 * time.Second},
		{name: "checking damaged books", step: k.recheckBooks, pause: scrubPause},
		{name: "scrubbing", step: k.scrub, pause: time.Second},
		{name: "reading what it has taken over", step: k.readUnread, pause: time.Second},
	}
	k.recent = &uploader{Bucket: b, config: config, inVolumes: func() uint64 { return max(k.extent.Load().height, k.network.Origin.Height) }}
	k.recent.cover.Store(new(cover))
	k.uploading = &duty{name: "adding recent blocks", step: k.recent.step, pause: lookPause}
	k.scrubAt = config.Now().Add(scrubPause)
	if err := k.loadNotes(); err != nil {
		return nil, err
	}
	k.expectGaps(true)
	k.publish()
	return k, nil
}

// Run works until the bucket's context ends.
func (k *Keeper) Run() {
	var uploading sync.WaitGroup
	defer uploading.Wait()
	uploading.Go(func() {
		for k.ctx.Err() == nil {
			k.upload()
			k.sleep(time.Until(k.uploading.dueAt))
		}
	})
	for k.ctx.Err() == nil {
		wakeAt := time.Now().Add(time.Second)
		for _, d := range k.duties {
			if !time.Now().Before(d.dueAt) {
				k.do(d)
			}
			if d.dueAt.Before(wakeAt) {
				wakeAt = d.dueAt
			}
		}
		k.sleep(time.Until(wakeAt))
	}
}

// Settle is for use in place of Run. It works without a pause until nothing is left that it can do, and returns what fails.
// It leaves out the last duty, which reads the whole bucket, and which no answer waits for.
func (k *Keeper) Settle() (failures error) {
	k.recent.relistAt = time.Time{}
	for worked := true; worked; {
		k.recent.uploadAt = time.Time{}
		worked = k.upload()
		failures = k.uploading.failure
		for _, d := range k.duties[:len(k.duties)-1] {
			worked = k.do(d) || worked
			failures = errors.Join(failures, d.failure)
		}
	}
	return failures
}

func (k *Keeper) do(d *duty) (worked bool) {
	var err error
	if d == k.duties[0] || k.limits != (Limits{}) {
		worked, err = d.step()
		err = cmp.Or(err, k.saveNotes())
	}
	defer k.publish()
	return k.conclude(d, worked, err)
}

func (k *Keeper) upload() (worked bool) {
	worked, err := k.uploading.step()
	return k.conclude(k.uploading, worked, err)
}

// conclude says when a duty is next due, and reports whether its step has worked.
func (k *Keeper) conclude(d *duty, worked bool, err error) bool {
	switch d.dueAt = time.Now(); {
	case k.ctx.Err() != nil:
		return false
	case err != nil:
		if d.dueAt, err = d.dueAt.Add(retryPause), fmt.Errorf("%s: %w", d.name, err); d.failure == nil {
			k.config.Log.Warn("the bucket fails, and nothing more leaves the disk until it works", "error", err)
		}
	case !worked:
		d.dueAt = d.dueAt.Add(d.pause)
	}
	if d.failure != nil && err == nil {
		k.config.Log.Info("the bucket works again", "at", d.name)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	d.failure = err
	return worked && err == nil
}

func (k *Keeper) sleep(length time.Duration) {
	select {
	case <-time.After(length):
	case <-k.ctx.Done():
	}
}

// rest follows some work for the processor. The keeper takes half a core at most, and an eighth on a crowded machine.
func (k *Keeper) rest(worked time.Duration) {
	const maxSlowdown = 4
	if k.config.Slowdown != nil {
		k.sleep(time.Duration(float64(worked) * (2*min(k.config.Slowdown(), maxSlowdown) - 1)))
	}
}

// connect is repeated, so that a bucket which has been emptied or replaced stops all else, and the status shows an outage.
func (k *Keeper) connect() (worked bool, err error) {
	if k.limits, err = k.keepSettings(); err == nil {
		err = k.checkNoRestartMissed()
	}
	if err == nil {
		err = k.clearGivenUp()
	}
	if err == nil {
		err = k.listFiles()
	}
	if err != nil {
		k.limits, k.surveyed = Limits{}, false
		k.expectGaps(false)
	}
	return false, err
}

func (k *Keeper) isOnOtherChain() bool {
	return slices.ContainsFunc(k.duties, func(d *duty) bool { return errors.Is(d.failure, errOtherChain) })
}

// extend says that the bucket has more.
func (k *Keeper) extend(to extent) {
	if from, last := k.extent.Swap(&to).height, min(to.height, k.config.Store.Offloaded()); from < last {
		k.config.Store.ForgetGaps(store.Gap{First: from + 1, Last: last})
	}
	k.config.Replica.RelyOn(k.reader, to.height, to.heads)
}

func (k *Keeper) offload() (worked bool, err error) {
	before := k.config.Store.Offloaded()
	if worked, err = k.rereadNext(k.config.Store.KeptHeights()); err != nil {
		return false, err
	}
	safe := min(k.reread, k.extent.Load().height)
	if err := k.config.Replica.Offload(safe, k.notes.Lacking); err != nil || k.config.Store.Offloaded() == before || !k.IsWhole() {
		return worked, err
	}
	return worked, k.config.Store.DropRepaired()
}

// rereadNext reads the next volume whose blocks are due to leave a disk that keeps so many heights. It may have gone up a
// day ago, and the disk may have the last copy from which it can be made again.
func (k *Keeper) rereadNext(kept uint64) (isSound bool, _ error) {
	k.reread = max(k.reread, k.config.Store.Offloaded(), k.notes.Lacking, k.network.Origin.Height)
	if k.reread >= k.extent.Load().height || k.reread+kept >= k.config.Store.Height() {
		return false, nil
	}
	v, err := k.volumeWith(k.reread + 1)
	if err == nil {
		own := shard{0, v.number}
		if slices.Contains(k.damage.list(), own) {
			return false, nil
		}
		began := time.Now()
		if v, err = k.fetchVolume(own.Number); err == nil {
			err = v.readAll()
			k.rest(time.Since(began))
		}
		err = k.noted(own, err)
	}
	if errors.Is(err, vault.ErrDamaged) { // It will be mended first.
		return false, nil
	} else if err != nil {
		return false, err
	}
	k.reread = v.last
	return true, nil
}

// mergeRefs makes the next shard of the lowest level that has one due, unless another archive has.
func (k *Keeper) mergeRefs() (worked bool, _ error) {
	now := *k.extent.Load()
	for level := 1; level < levels; level++ {
		next := shard{level, now.counts[level]}
		if next.Number >= now.counts.due(level) {
			continue
		}
		count, err := k.vault.Count(folderOf(level), next.Number)
		if err == nil && count == next.Number {
			count, err = count+1, k.putShard(next)
		}
		if err == nil {
			now.counts[level] = min(count, now.counts.due(level))
			k.extend(now)
		}
		return true, err
	}
	return false, nil
}

func (k *Keeper) putShard(s shard) error {
	made, err := k.merge(s)
	if err != nil {
		return err
	}
	// If it reads back otherwise, another archive may have put it just then.
	if err = k.vault.Put(made); errors.Is(err, vault.ErrDamaged) {
		err = k.checkShard(made)
	}
	return err
}

// Status is what a keeper knows of its bucket.
type Status struct {
	// Height is the last that the bucket has in its Volumes. Offloaded is the last that has left the disk.
	Height, Volumes, Offloaded uint64
	// Newest is the height up to which it has every block, with desks' signatures. A restore reaches that.
	Newest uint64
	// Scrubbed is how many volumes the present scrub has checked, and Damaged how many objects are yet to be mended.
	Scrubbed, Damaged uint64
	// FirstDamaged names one of those.
	FirstDamaged string
	// Failure is empty unless the last try at something failed.
	Failure string
}

// Reason says in words what is wrong, or is empty.
func (s Status) Reason() string {
	if s.Failure != "" {
		return fmt.Sprintf("its bucket, which has the history up to height %d, fails at %s", s.Height, s.Failure)
	} else if s.Damaged > 0 {
		return fmt.Sprintf("objects in its bucket are damaged or missing, and it is making them again: %d, such as %s", s.Damaged, s.FirstDamaged)
	}
	return ""
}

// Status is safe for concurrent use.
func (k *Keeper) Status() Status {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	status := k.status
	if status.Newest = k.recent.cover.Load().whole; status.Failure == "" && k.uploading.failure != nil {
		status.Failure = k.uploading.failure.Error()
	}
	damaged := k.books.nameDamaged()
	for _, s := range k.damage.list() {
		damaged = append(damaged, s.name())
	}
	if status.Offloaded, status.Damaged = k.config.Store.Offloaded(), uint64(len(damaged)); len(damaged) > 0 {
		status.FirstDamaged = slices.Min(damaged)
	}
	return status
}

func (k *Keeper) publish() {
	k.noteUnchecked()
	now := k.extent.Load()
	status := Status{Height: now.height, Volumes: now.counts[0], Scrubbed: k.notes.Scrubbed}
	for _, d := range k.duties {
		if d.failure != nil && status.Failure == "" {
			status.Failure = d.failure.Error()
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.status = status
}
