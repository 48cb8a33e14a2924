package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
)

// flushEvery is the most that a machine's record loses in a crash.
const flushEvery = time.Second

// Writer is a record being made. It is safe for concurrent use.
type Writer struct {
	Answers      Stream[Answer]
	Buyers       Stream[Answer]
	Endings      Stream[Answer]
	Steps        Stream[Step]
	Receipts     Stream[Receipt]
	Statements   Stream[AccountStatement]
	Observations Stream[Observation]
	Events       Stream[Event]
	Samples      Stream[Sample]
	Machine      Stream[MachineSample]
	Ticks        Stream[Tick]
	Logs         Stream[Log]
	Timelines    Stream[Timeline]
	Tables       Stream[Table]
	Traces       Stream[Trace]
	// Dir is the record's own folder.
	Dir string

	closing, closed chan struct{}
	err             error
}

type flusher interface {
	flush(path string) error
	close() error
}

func (w *Writer) streams() map[string]flusher {
	return map[string]flusher{
		answersFile: &w.Answers, buyersFile: &w.Buyers, endingsFile: &w.Endings,
		stepsFile: &w.Steps, receiptsFile: &w.Receipts, statementsFile: &w.Statements,
		observationsFile: &w.Observations, eventsFile: &w.Events, samplesFile: &w.Samples, logsFile: &w.Logs, tablesFile: &w.Tables,
		timelinesFile: &w.Timelines, tracesFile: &w.Traces, machineFile: &w.Machine, ticksFile: &w.Ticks,
	}
}

// Create starts a record in an output directory. Records of the same run stay
// beside it, such as this machine's own from before a power cut. Those of any
// other run are removed.
func Create(out string, run Run, genesisFile []byte) (*Writer, error) {
	if err := removeOtherRuns(out, run); err != nil {
		return nil, err
	}
	dir, err := makeFolder(out, run.Host)
	if err != nil {
		return nil, err
	}
	described, err := json.Marshal(run)
	if err != nil {
		return nil, err
	}
	for name, text := range map[string][]byte{runFile: append(described, '\n'), GenesisFile: genesisFile} {
		if text != nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), text, 0o644))
		}
	}
	if err != nil {
		return nil, err
	}
	writer := &Writer{Dir: dir, closing: make(chan struct{}), closed: make(chan struct{})}
	go writer.keepFlushing()
	return writer, nil
}

func removeOtherRuns(out string, run Run) error {
	dirs, err := Find(out)
	for _, dir := range dirs {
		if other, unreadable := readRun(dir); unreadable != nil || !other.SameAs(run) {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}
	return err
}

// SameAs reports whether two records are parts of one run.
func (r Run) SameAs(other Run) bool {
	return r.Start == other.Start && r.ChainID == other.ChainID && r.Rows == other.Rows
}

func makeFolder(out string, host int) (string, error) {
	if err := os.MkdirAll(filepath.Join(out, Folder), 0o755); err != nil {
		return "", err
	}
	for attempt := 0; ; attempt++ {
		dir := filepath.Join(out, Folder, fmt.Sprintf("host%d-%d", host, attempt))
		if err := os.Mkdir(dir, 0o755); !errors.Is(err, fs.ErrExist) {
			return dir, err
		}
	}
}

func (w *Writer) keepFlushing() {
	defer close(w.closed)
	for last := false; !last; {
		select {
		case <-w.closing:
			last = true
		case <-time.After(flushEvery):
		}
		for name, stream := range w.streams() {
			w.err = cmp.Or(w.err, stream.flush(filepath.Join(w.Dir, name)))
			if last {
				w.err = cmp.Or(w.err, stream.close())
			}
		}
	}
}

// Close finishes the record, and says whether all of it was written.
func (w *Writer) Close() error {
	close(w.closing)
	<-w.closed
	return w.err
}

// Stream is one file of a record: lines of JSON, compressed.
type Stream[Entry any] struct {
	mutex   sync.Mutex
	waiting []Entry // at most flushEvery's worth

	file       *os.File // created at the first entry
	compressor *gzip.Writer
}

// Add queues an entry to be written. It never waits for the disk, so that recording delays nothing it measures.
func (s *Stream[Entry]) Add(entry Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting = append(s.waiting, entry)
}

func (s *Stream[Entry]) flush(path string) (err error) {
	s.mutex.Lock()
	entries := s.waiting
	s.waiting = make([]Entry, 0, len(entries)+len(entries)/4)
	s.mutex.Unlock()
	if len(entries) == 0 {
		return nil
	}
	if s.file == nil {
		if s.file, err = os.Create(path); err != nil {
			return err
		}
		s.compressor, _ = gzip.NewWriterLevel(s.file, gzip.BestSpeed) // The level is valid.
	}
	lines := json.NewEncoder(s.compressor)
	for index := range entries {
		if err := lines.Encode(&entries[index]); err != nil {
			return err
		}
	}
	return errors.Join(s.compressor.Flush(), s.file.Sync())
}

func (s *Stream[Entry]) close() error {
	if s.file == nil {
		return nil
	}
	return errors.Join(s.compressor.Close(), s.file.Close())
}
