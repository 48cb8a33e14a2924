package refindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// A run's file is a sequence of checksummed pages: items sorted by fingerprint, the filter if it has one, and a last
// page that describes the run. Fingerprints are evenly spread, so a fingerprint's value says which page its item
// belongs in: see scale. If that page is full, the item spills into the next. So finding an item takes one read and no
// index in memory.
const (
	pageSize     = 1024
	pageContents = pageSize - record.ChecksumSize
	itemSize     = 12
	itemsPerPage = pageContents / itemSize
	// meanItemsPerPage leaves enough room that few pages spill.
	meanItemsPerPage = 72
	blocksPerPage    = pageContents / filterBlockSize
	pagesPerRead     = 64

	// vacant is the fingerprint that fills the unused places of a page. It sorts after every real fingerprint.
	vacant = 1 << printBits
)

// item points from a fingerprint to the number of an entry of the log. On disk each of the two takes 48 bits.
type item struct{ print, number uint64 }

func (it item) appendTo(page []byte) []byte {
	page = binary.LittleEndian.AppendUint64(page, it.print|it.number<<48)
	return binary.LittleEndian.AppendUint32(page, uint32(it.number>>16))
}

func decodeItem(data []byte) item {
	return item{
		print:  binary.LittleEndian.Uint64(data) & (1<<48 - 1),
		number: binary.LittleEndian.Uint64(data[4:]) >> 16,
	}
}

// A source fills an empty slice of capacity itemsPerRead with the next items
// in order, and leaves it empty at the end.
type source func(items []item) ([]item, error)

const itemsPerRead = pagesPerRead * itemsPerPage

// span is a range of the log's entries.
type span struct{ first, end uint64 }

const runNameFormat = "%016x-%016x.run"

func (s span) name() string      { return fmt.Sprintf(runNameFormat, s.first, s.end) }
func (s span) count() uint64     { return s.end - s.first }
func (s span) homePages() uint64 { return s.count()/meanItemsPerPage + 1 }

// run indexes a span, in a file that never changes.
type run struct {
	span
	file      disk.File
	salt      salt
	filter    filter // nil if the run is too large for one
	itemPages uint64 // they come first
}

// pageWriter numbers pages and appends their checksums.
type pageWriter struct {
	out     io.Writer
	page    []byte
	written uint64
	err     error
}

func (w *pageWriter) finishPage() {
	var padding [pageContents]byte
	w.page = record.AppendChecksum(append(w.page, padding[len(w.page):]...), 0, w.written)
	if w.err == nil {
		_, w.err = w.out.Write(w.page)
	}
	w.page = w.page[:0]
	w.written++
}

func (w *pageWriter) finishItemPage() {
	for len(w.page) < pageContents {
		w.page = item{print: vacant}.appendTo(w.page)
	}
	w.finishPage()
}

// A runWriter writes a run's file, a part at a time, and fills its filter.
type runWriter struct {
	pageWriter
	run    *run
	next   source
	buffer []item
	items  int // written so far
}

func newRunWriter(r *run, out io.Writer, next source) *runWriter {
	return &runWriter{pageWriter: pageWriter{out: out}, run: r, next: next, buffer: make([]item, 0, itemsPerRead)}
}

// write adds about count more items to the file. If the items run out, it finishes the file and says so.
func (w *runWriter) write(count int) (finished bool, err error) {
	for end := w.items + count; w.items < end && w.err == nil; {
		items, err := w.next(w.buffer)
		if err != nil {
			return false, err
		}
		if len(items) == 0 {
			w.finish()
			return true, w.err
		}
		w.add(items)
	}
	return false, w.err
}

func (w *runWriter) add(items []item) {
	pages, filter := w.run.homePages(), w.run.filter
	for _, it := range items {
		for w.written < scale(it.print, pages) || len(w.page) == pageContents {
			w.finishItemPage()
		}
		w.page = it.appendTo(w.page)
		if filter != nil {
			filter.add(it.print)
		}
	}
	w.items += len(items)
}

func (w *runWriter) finish() {
	w.finishItemPage()
	r := w.run
	r.itemPages = w.written
	for blocks := range slices.Chunk(r.filter, blocksPerPage) {
		for _, block := range blocks {
			for _, word := range block {
				w.page = binary.LittleEndian.AppendUint64(w.page, word)
			}
		}
		w.finishPage()
	}
	for _, word := range []uint64{r.salt[0], r.salt[1], r.first, r.end, r.itemPages, uint64(len(r.filter))} {
		w.page = binary.LittleEndian.AppendUint64(w.page, word)
	}
	w.finishPage()
}

// readPages visits the contents of as many pages as fill the buffer.
func (r *run) readPages(buffer []byte, first uint64, visit func(contents []byte)) error {
	if err := record.ReadFull(r.file, buffer, int64(first*pageSize)); err != nil {
		return err
	}
	for page := range slices.Chunk(buffer, pageSize) {
		contents, err := record.CheckPage(page, first)
		if err != nil {
			return err
		}
		visit(contents)
		first++
	}
	return nil
}

func openRun(fs disk.FS, path string, covered span) (*run, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	r := &run{span: covered, file: file}
	if err := r.load(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *run) load() error {
	buffer := make([]byte, pagesPerRead*pageSize)
	last := uint64(r.file.Size()/pageSize) - 1
	var words [6]uint64
	err := r.readPages(buffer[:pageSize], last, func(contents []byte) {
		for i := range words {
			words[i] = binary.LittleEndian.Uint64(contents[8*i:])
		}
	})
	if err != nil {
		return err
	}
	r.salt, r.itemPages = salt{words[0], words[1]}, words[4]
	blocks := words[5]
	if (span{words[2], words[3]}) != r.span || r.itemPages > last || blocks > (last-r.itemPages)*blocksPerPage {
		return record.ErrCorrupt
	}
	if blocks > 0 {
		r.filter = make(filter, blocks)
	}
	rest := r.filter
	for page := r.itemPages; page < last && err == nil; page += pagesPerRead {
		err = r.readPages(buffer[:min(pagesPerRead, last-page)*pageSize], page, func(contents []byte) {
			for ; len(contents) >= filterBlockSize && len(rest) > 0; contents, rest = contents[filterBlockSize:], rest[1:] {
				for i := range rest[0] {
					rest[0][i] = binary.LittleEndian.Uint64(contents[8*i:])
				}
			}
		})
	}
	return err
}

// find appends the numbers of the entries with a fingerprint, oldest first.
func (r *run) find(numbers []uint64, print uint64, buffer *[pageSize]byte) ([]uint64, error) {
	passed := false
	for page := scale(print, r.homePages()); page < r.itemPages && !passed; page++ {
		err := r.readPages(buffer[:], page, func(contents []byte) {
			for ; len(contents) > 0 && !passed; contents = contents[itemSize:] {
				it := decodeItem(contents)
				passed = it.print > print
				if it.print == print {
					numbers = append(numbers, it.number)
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// items returns the run's items as a source for a larger run.
func (r *run) items() source {
	buffer := make([]byte, pagesPerRead*pageSize)
	var page uint64
	return func(items []item) (_ []item, err error) {
		for ; page < r.itemPages && len(items) == 0 && err == nil; page += pagesPerRead {
			err = r.readPages(buffer[:min(pagesPerRead, r.itemPages-page)*pageSize], page, func(contents []byte) {
				for ; len(contents) > 0; contents = contents[itemSize:] {
					if it := decodeItem(contents); it.print != vacant {
						items = append(items, it)
					}
				}
			})
		}
		return items, err
	}
}

// merged joins two sources. Among equal fingerprints, older's items come first.
func merged(older, newer source) source {
	sources := [2]source{older, newer}
	buffers := [2][]item{make([]item, 0, itemsPerRead), make([]item, 0, itemsPerRead)}
	var heads [2][]item
	return func(items []item) (_ []item, err error) {
		for side := range heads {
			if len(heads[side]) == 0 {
				if heads[side], err = sources[side](buffers[side]); err != nil {
					return nil, err
				}
			}
		}
		a, b := heads[0], heads[1]
		if len(a) == 0 || len(b) == 0 {
			heads = [2][]item{}
			return append(append(items, a...), b...), nil
		}
		for len(a) > 0 && len(b) > 0 && len(items) < cap(items) {
			if a[0].print <= b[0].print {
				items, a = append(items, a[0]), a[1:]
			} else {
				items, b = append(items, b[0]), b[1:]
			}
		}
		heads = [2][]item{a, b}
		return items, nil
	}
}

// numberedFrom filters a source, dropping the items whose entries are numbered below first.
func numberedFrom(first uint64, all source) source {
	return func(empty []item) ([]item, error) {
		for {
			items, err := all(empty)
			if err != nil || len(items) == 0 {
				return items, err
			}
			items = slices.DeleteFunc(items, func(it item) bool { return it.number < first })
			if len(items) > 0 {
				return items, nil
			}
		}
	}
}
