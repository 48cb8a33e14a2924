package bucket

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// Restored says how far a bucket has brought a ledger.
type Restored struct {
	Final chain.FinalBlock
	// Beyond is the height of a later block that the bucket has, and that could not be reached. It is 0 if there is none.
	Beyond uint64
}

// A restorer executes a bucket's blocks.
type restorer struct {
	*reader
	store  *store.Store
	ledger *replica.Replica
	tell   func(string)
	beyond uint64
}

// Restore brings an archive's store to the end of the bucket, with no peer. An empty store starts from the bucket's newest checkpoint,
// or else from the opening positions, which may be nil. Every later block is checked against its proof, and executed. The older
// history stays in the bucket, where the archive will find it. If Restore is cut short, it can be called again.
func (b *Bucket) Restore(into *store.Store, opening *io.SectionReader, tell func(progress string)) (Restored, error) {
	r := &restorer{reader: b.newReader(), store: into, tell: tell}
	if _, err := b.Limits(); err != nil {
		return Restored{}, err
	} else if err := r.openLedger(opening); err != nil {
		return Restored{}, err
	}
	volumesEnd, err := r.takeVolumes()
	if err == nil {
		err = errors.Join(r.takeRuns(volumesEnd), into.SaveGaps())
	}
	restored := Restored{Final: r.ledger.Final()}
	if r.beyond > restored.Final.Height {
		restored.Beyond = r.beyond
	}
	return restored, err
}

func (r *restorer) openLedger(opening *io.SectionReader) (err error) {
	var checkpoint *replica.Manifest
	if len(r.store.Checkpoints()) == 0 && r.store.Height() == r.network.Origin.Height {
		r.tell("Fetching the bucket's newest checkpoint.")
		if checkpoint, err = r.fetchCheckpoint(r.store, true); err != nil && !errors.Is(err, vault.ErrDamaged) {
			return err
		} else if checkpoint != nil {
			opening = nil
		} else {
			r.tell("It has none that is sound, so the whole chain will be executed.")
		}
	}
	if r.ledger, err = replica.Open(replica.Config{Store: r.store, Network: r.network, Opening: opening, ReplayAll: true}); err != nil {
		return err
	}
	if checkpoint != nil {
		err = errors.Join(r.ledger.Import(checkpoint), r.store.WantPieces(nil))
	} else if r.ledger.IsBlank() {
		err = errors.New("there is no checkpoint to start from, and no file of opening positions")
	}
	r.tell(fmt.Sprintf("The ledger is at height %d.", r.ledger.Final().Height))
	return err
}

// takeVolumes executes the volumes' blocks that follow the ledger's, and returns the last height that a sound volume has.
func (r *restorer) takeVolumes() (end uint64, _ error) {
	count, err := r.vault.Count(folderOf(0), 0)
	if err != nil {
		return 0, err
	}
	final := r.ledger.Final().Height
	first, err := r.find(0, count, func(v *volume) bool { return v.last > final })
	if err != nil {
		return 0, err
	}
	number := max(count, 1) - 1
	if first != nil {
		number = first.number
	}
	for ; number < count; number++ {
		v, err := r.fetchVolume(number)
		if err == nil {
			err = r.takeVolume(v)
		}
		if err == nil {
			end = v.last
		} else if err := r.passOver(err); err != nil {
			return 0, err
		}
	}
	return end, nil
}

// takeVolume takes all its blocks or none, since an archive leaves only whole volumes to the bucket.
func (r *restorer) takeVolume(v *volume) error {
	if v.last <= r.ledger.Final().Height {
		return nil
	}
	for height := max(v.after, r.network.Origin.Height) + 1; height <= v.last; height++ {
		block, err := v.block(r.network, height)
		if err == nil {
			err = r.take(block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeRuns executes the newest blocks. It also stores those between the volumes' end and the checkpoint, since runs don't last.
func (r *restorer) takeRuns(volumesEnd uint64) error {
	runs, err := r.runs()
	if err != nil {
		return err
	}
	left := min(volumesEnd, r.ledger.Final().Height) // A run may begin below this, and the disk must have all of a volume or none.
	runs = slices.DeleteFunc(runs, func(each run) bool { return each.last <= left })
	for some := range slices.Chunk(runs, piecesAtOnce) {
		blocks, errs := r.readRuns(some)
		for i, err := range errs {
			for _, block := range slices.DeleteFunc(blocks[i], func(b store.WholeBlock) bool { return b.Final.Height <= left }) {
				if err := r.passOver(r.take(block)); err != nil {
					return err
				}
			}
			if errors.Is(err, vault.ErrDamaged) {
				r.beyond = max(r.beyond, some[i].last)
			}
			if err := r.passOver(err); err != nil {
				return err
			}
		}
	}
	return nil
}

// passOver tells of an object that is damaged, since another may have its blocks.
func (r *restorer) passOver(err error) error {
	if errors.Is(err, chain.ErrGivenUp) {
		return nil
	} else if errors.Is(err, vault.ErrDamaged) {
		r.tell(fmt.Sprintf("Passing over an object: %v.", err))
		return nil
	}
	return err
}

// take executes a proven block if it is the next. It keeps an older one that the store lacks.
func (r *restorer) take(block store.WholeBlock) error {
	final, height := r.ledger.Final(), block.Final.Height
	if height > final.Height+1 {
		r.beyond = max(r.beyond, height)
		return nil
	}
	batches, isSigned, err := decodeBatches(block)
	if err != nil {
		return err
	}
	if !isSigned {
		if err := r.store.MarkUnsigned(store.Gap{First: height, Last: height}); err != nil {
			return err
		}
	}
	if height <= final.Height { // The bucket may have a block twice: without its signatures, and with them.
		err := r.keepOlder(block, isSigned)
		if _, lacking := r.ledger.SignedOnDisk(height); lacking == nil {
			r.store.MarkSigned(store.Gap{First: height, Last: height})
		}
		return err
	}
	if err := r.ledger.Replay(replica.PastBlock{Final: block.Final, Contents: batches}); err != nil {
		return err
	}
	var upkeep job.Manual
	r.ledger.StartUpkeep(&upkeep)
	return upkeep.Drain(time.Time{})
}

func (r *restorer) keepOlder(block store.WholeBlock, isSigned bool) error {
	height := block.Final.Height
	own, err := r.store.Block(height)
	if final := r.ledger.Final(); final.Height == height {
		own = final
	}
	if own.Block != nil && own.Header != block.Final.Header {
		return fmt.Errorf("%w: they differ at height %d", errOtherChain, height)
	} else if errors.Is(err, store.ErrPruned) {
		return nil
	} else if err == nil {
		if _, err = r.ledger.SignedOnDisk(height); err == nil || !isSigned {
			return nil
		}
	}
	return r.store.Repair(block.Final, block.Batches, block.Outcomes)
}

func decodeBatches(of store.WholeBlock) (batches []*mempool.Batch, isSigned bool, _ error) {
	isSigned = true
	for i, data := range of.Batches {
		batch, err := mempool.Decode(data)
		if err != nil || batch.Digest != of.Final.Batches[i] {
			return nil, false, falseIn(fmt.Sprint("block ", of.Final.Height), errors.New("a batch is not the block's"))
		}
		batches, isSigned = append(batches, batch), isSigned && batch.Signed() != nil
	}
	return batches, isSigned, nil
}
