package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
)

// Record is one or more machines' records of a run, one after the other.
type Record struct {
	Runs      []Run
	Genesis   []byte
	Handovers []byte
	Tables    []Table
	Answers   []Answer
	// Buyers are the answers to the buyers' sides of matched rows.
	Buyers []Answer
	// Endings are what the chain said afterwards of the rows that had no answer. Unknown there means that the row had
	// no ending up to that Height.
	Endings      []Answer
	Steps        []Step
	Receipts     []Receipt
	Statements   []AccountStatement
	Observations []Observation
	Events       []Event
	Samples      []Sample
	Machines     []MachineSample
	Ticks        []Tick
	Timelines    []Timeline
}

// Find lists the records anywhere under a directory.
func Find(root string) (dirs []string, err error) {
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == runFile && filepath.Base(filepath.Join(path, "../..")) == Folder {
			dirs = append(dirs, filepath.Dir(path))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return dirs, err
}

// Read gathers every record under the directories, which must all be of one run.
func Read(roots ...string) (*Record, error) {
	var whole Record
	var all []string
	for _, root := range roots {
		dirs, err := Find(root)
		if err != nil {
			return nil, err
		}
		if len(dirs) == 0 {
			return nil, fmt.Errorf("%s holds no record of a run", root)
		}
		for _, dir := range dirs {
			if !slices.Contains(all, dir) {
				if err := whole.add(dir); err != nil {
					return nil, fmt.Errorf("%s: %w", dir, err)
				}
				all = append(all, dir)
			}
		}
	}
	if err := whole.readStreams(all); err != nil {
		return nil, err
	}
	return &whole, nil
}

func (r *Record) add(dir string) error {
	run, err := readRun(dir)
	if err != nil {
		return err
	}
	r.Runs = append(r.Runs, run)
	if !run.SameAs(r.Runs[0]) {
		return errors.New("is of another run than the records before it")
	}
	if text, err := os.ReadFile(filepath.Join(dir, GenesisFile)); err == nil {
		r.Genesis = text
	}
	if text, _ := os.ReadFile(filepath.Join(dir, HandoversFile)); len(text) > len(r.Handovers) {
		r.Handovers = text
	}
	return nil
}

func (r *Record) readStreams(dirs []string) error {
	return errors.Join(
		readStream(dirs, tablesFile, &r.Tables),
		readStream(dirs, answersFile, &r.Answers),
		readStream(dirs, buyersFile, &r.Buyers),
		readStream(dirs, endingsFile, &r.Endings),
		readStream(dirs, stepsFile, &r.Steps),
		readStream(dirs, receiptsFile, &r.Receipts),
		readStream(dirs, statementsFile, &r.Statements),
		readStream(dirs, observationsFile, &r.Observations),
		readStream(dirs, eventsFile, &r.Events),
		readStream(dirs, samplesFile, &r.Samples),
		readStream(dirs, machineFile, &r.Machines),
		readStream(dirs, ticksFile, &r.Ticks),
		readStream(dirs, timelinesFile, &r.Timelines),
	)
}

func readRun(dir string) (run Run, err error) {
	text, err := os.ReadFile(filepath.Join(dir, runFile))
	if err == nil {
		err = json.Unmarshal(text, &run)
	}
	return run, err
}

// readStream reads one file of each record, on all cores, and keeps their order.
func readStream[Entry any](dirs []string, name string, entries *[]Entry) error {
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	chunks := make([][][]Entry, len(dirs))
	for index, dir := range dirs {
		reading.Go(func() error {
			file, err := os.Open(filepath.Join(dir, name))
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			defer file.Close()
			// A stream that was never closed ends in the middle. The entries before that point are good.
			if chunks[index], err = decodeStream[Entry](file); err != io.EOF && err != io.ErrUnexpectedEOF {
				return fmt.Errorf("%s: %s: %w", dir, name, err)
			}
			return nil
		})
	}
	err := reading.Wait()
	*entries = slices.Concat(slices.Concat(chunks...)...)
	return err
}

// decodeStream gathers the entries in chunks, to be copied once. Appending would copy millions of them five times over.
func decodeStream[Entry any](compressed io.Reader) (chunks [][]Entry, _ error) {
	const chunkSize = 1024
	text, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(text); ; {
		chunk := make([]Entry, chunkSize)
		for count := range chunk {
			if err := lines.Decode(&chunk[count]); err != nil {
				return append(chunks, chunk[:count]), err
			}
		}
		chunks = append(chunks, chunk)
	}
}
