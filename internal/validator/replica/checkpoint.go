package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/ledger"
	"github.com/tidewater-clearing/tidewater/internal/validator/store"
)

// A checkpoint's state is a section with the commitment, then the ledger's
// snapshot, and is the same on every validator. Its file puts a section with the
// final block in front, which is not: the proof may have other signers.

// leastPacedSize keeps a small checkpoint from being spread over as long as a large one.
const leastPacedSize = 8 << 20

var errAbandoned = errors.New("the checkpoint was abandoned")

// followCheckpoints does what falls due at the height of the block just applied.
func (r *Replica) followCheckpoints(e *execution) error {
	interval, c := uint64(r.network.Parameters.CheckpointInterval), &e.commitment
	switch age := e.block.Height % interval; {
	case age == 0:
		r.beginCheckpoint(e, false)
	case c.next == nil:
	case age < interval/2 && (age >= interval/4 && !c.next.late || age >= interval*7/16):
		c.next.hurry()
	case age == interval/2:
		c.next.hurry()
		<-c.next.hashed
		if c.next.err != nil {
			return fmt.Errorf("checkpoint %d: %w", c.next.height, c.next.err)
		}
		c.vouched, c.expectedSize, c.next = checkpointName{c.next.height, c.next.root}, c.next.size, nil
	}
	return nil
}

// beginCheckpoint takes one of the block just applied. A late one was reached by
// catching up, which needs the disk first: it starts later, and is hurried later.
func (r *Replica) beginCheckpoint(e *execution, late bool) {
	e.commitment.refs.closePiece()
	e.commitment.next = r.startJob(e.block.Height, e.commitment, late)
}

// A job hashes and saves one checkpoint in the background. Normally it does both
// in one slow pass once its block is final. But the root falls due whether or
// not the block is final by then, so a job that is hurried first hashes at once
// and saves later.
type job struct {
	height uint64
	final  chan chain.FinalBlock
	hurry  func()
	late   bool

	hashed chan struct{} // closed once the next three are set
	root   chain.Hash
	size   int64
	err    error

	hurried, abandoned, stopped chan struct{}
	closing                     <-chan struct{}
	announce                    sync.Once
	commitment                  commitment
	snapshot                    *ledger.Snapshot
	pausePerByte                float64
}

func newJob(height uint64) *job {
	j := &job{height: height, final: make(chan chain.FinalBlock, 1), hashed: make(chan struct{}),
		hurried: make(chan struct{}), abandoned: make(chan struct{}), stopped: make(chan struct{})}
	j.hurry = sync.OnceFunc(func() { close(j.hurried) })
	return j
}

// finishedJob stands for a checkpoint that was loaded instead of taken.
func finishedJob(height uint64, root chain.Hash, size int64) *job {
	j := newJob(height)
	j.finish(root, size, nil)
	return j
}

func (r *Replica) startJob(height uint64, c commitment, late bool) *job {
	j, parameters := newJob(height), r.network.Parameters
	j.commitment, j.snapshot, j.closing = c, r.ledger.Snapshot(), r.closing
	// Validators that share a core or a disk all take it at the same height.
	spread := time.Duration(parameters.CheckpointInterval) * parameters.BlockInterval.Duration() / 8
	j.pausePerByte = float64(spread) / float64(max(c.expectedSize, leastPacedSize))
	j.late = late
	r.jobs.Go(func() {
		if late {
			j.pause(spread / 2)
		}
		// An error in saving has failed the store, which stops the node.
		j.finish(chain.Hash{}, 0, j.run(r.store))
		j.snapshot.Release()
		j.snapshot = nil
		close(j.stopped)
	})
	return j
}

func (r *Replica) stopJobs() {
	close(r.closing)
	r.jobs.Wait()
	r.closing = make(chan struct{})
}

// abandon ends a job whose block is being undone.
func (j *job) abandon() {
	close(j.abandoned)
	<-j.stopped
}

func (j *job) finish(root chain.Hash, size int64, err error) {
	j.announce.Do(func() {
		j.root, j.size, j.err = root, size, err
		close(j.hashed)
	})
}

func (j *job) run(into *store.Store) error {
	for hurried := j.hurried; ; {
		select {
		case final := <-j.final:
			return writeCheckpoint(into, final, j.writeState)
		case <-hurried:
			if hurried = nil; len(j.final) == 0 {
				if err := j.writeState(io.Discard); err != nil {
					return err
				}
			}
		case <-j.abandoned:
			return errAbandoned
		case <-j.closing:
			return errAbandoned
		}
	}
}

func (j *job) writeState(out io.Writer) error {
	hasher := newPieceHasher()
	out = io.MultiWriter(out, hasher, pacer{j})
	if err := writeSection(out, j.commitment.append(nil)); err != nil {
		return err
	}
	if err := j.snapshot.Write(out); err != nil {
		return err
	}
	j.finish(checkpointRoot(hasher.pieces(), j.commitment.refs.listing()), hasher.size, nil)
	return nil
}

// pacer pauses for each write until its job is hurried.
type pacer struct{ *job }

func (p pacer) Write(data []byte) (int, error) {
	if !p.pause(time.Duration(p.pausePerByte * float64(len(data)))) {
		return 0, errAbandoned
	}
	return len(data), nil
}

// pause reports whether the job is still wanted.
func (j *job) pause(length time.Duration) bool {
	select {
	case <-time.After(length):
	case <-j.hurried:
	case <-j.abandoned:
		return false
	case <-j.closing:
		return false
	}
	return true
}

func writeCheckpoint(into *store.Store, final chain.FinalBlock, writeState func(io.Writer) error) error {
	return into.WriteCheckpoint(final.Height, func(out io.Writer) error {
		if err := writeSection(out, final.Append(nil)); err != nil {
			return err
		}
		return writeState(out)
	})
}

func writeSection(out io.Writer, contents []byte) error {
	_, err := out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(contents))), contents...))
	return err
}

// readSection decodes the next section of a stream of at most limit bytes.
func readSection[T any](from io.Reader, limit int64, read func(*wire.Reader) T) (value T, err error) {
	var length uint32
	if err := binary.Read(from, binary.BigEndian, &length); err != nil {
		return value, err
	}
	if int64(length) > limit {
		return value, fmt.Errorf("%w: a section is too long", wire.ErrMalformed)
	}
	contents := make([]byte, length)
	if _, err := io.ReadFull(from, contents); err != nil {
		return value, err
	}
	r := wire.NewReader(contents)
	value = read(r)
	return value, r.Finish()
}

// checkpointFile is an open checkpoint.
type checkpointFile struct {
	io.Closer
	final chain.FinalBlock
	state *io.SectionReader
}

func openCheckpoint(from *store.Store, height uint64) (*checkpointFile, error) {
	file, err := from.OpenCheckpoint(height)
	if err != nil {
		return nil, err
	}
	whole := io.NewSectionReader(file, 0, file.Size())
	final, err := readSection(whole, file.Size(), chain.ReadFinalBlock)
	if err == nil && final.Height != height {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	start, _ := whole.Seek(0, io.SeekCurrent) // can't fail
	return &checkpointFile{file, final, io.NewSectionReader(file, start, file.Size()-start)}, nil
}

// unusable tells a checkpoint that is damaged from a disk that can't be read.
func unusable(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, wire.ErrMalformed)
}
