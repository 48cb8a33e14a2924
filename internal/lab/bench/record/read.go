package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/gzip"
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
	seen := map[string]bool{}
	for _, root := range roots {
		dirs, err := Find(root)
		if err != nil {
			return nil, err
		}
		if len(dirs) == 0 {
			return nil, fmt.Errorf("%s holds no record of a run", root)
		}
		for _, dir := range dirs {
			if !seen[dir] {
				if err := whole.add(dir); err != nil {
					return nil, fmt.Errorf("%s: %w", dir, err)
				}
			}
			seen[dir] = true
		}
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
	return errors.Join(
		readStream(dir, tablesFile, &r.Tables),
		readStream(dir, answersFile, &r.Answers),
		readStream(dir, buyersFile, &r.Buyers),
		readStream(dir, endingsFile, &r.Endings),
		readStream(dir, stepsFile, &r.Steps),
		readStream(dir, receiptsFile, &r.Receipts),
		readStream(dir, statementsFile, &r.Statements),
		readStream(dir, observationsFile, &r.Observations),
		readStream(dir, eventsFile, &r.Events),
		readStream(dir, samplesFile, &r.Samples),
		readStream(dir, machineFile, &r.Machines),
		readStream(dir, ticksFile, &r.Ticks),
		readStream(dir, timelinesFile, &r.Timelines),
	)
}

func readRun(dir string) (run Run, err error) {
	text, err := os.ReadFile(filepath.Join(dir, runFile))
	if err == nil {
		err = json.Unmarshal(text, &run)
	}
	return run, err
}

func readStream[Entry any](dir, name string, entries *[]Entry) error {
	file, err := os.Open(filepath.Join(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// A stream that was never closed ends in the middle. The entries before that point are good.
	if err := decodeStream(file, entries); err != io.EOF && err != io.ErrUnexpectedEOF {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func decodeStream[Entry any](compressed io.Reader, entries *[]Entry) error {
	text, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	// The entries are gathered in chunks and copied once. Appending would copy millions of them five times over.
	const chunkSize = 1024
	chunks := [][]Entry{*entries}
	for lines := json.NewDecoder(text); ; {
		chunk := make([]Entry, chunkSize)
		for count := range chunk {
			if err := lines.Decode(&chunk[count]); err != nil {
				*entries = slices.Concat(append(chunks, chunk[:count])...)
				return err
			}
		}
		chunks = append(chunks, chunk)
	}
}
