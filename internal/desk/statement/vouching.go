package statement

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/receipt"
)

var errOlderTable = errors.New("only an earlier stake table than that of its last page vouches for a part of the proof")

// A vouching sees to it that the table which proves a statement's last page vouches for all of it. Each part has a block
// of its own, and only the last one's is sure to be as late as the period. A retired table's keys could otherwise sign
// false books or outcomes of their own time, and so falsify the positions of every later day.
type vouching struct {
	last *receipt.FeedPage
	// loose has the epochs of the pages that the next one doesn't prove.
	loose []uint32
}

func (v *vouching) add(page *receipt.FeedPage) {
	if v.last != nil && !page.Follows(v.last) {
		v.loose = append(v.loose, v.epoch())
	}
	v.last = page
}

func (v *vouching) epoch() uint32 { return v.last.Head.Electorate.Epoch() }

func (v *vouching) check(books *receipt.Books) error {
	if v.last == nil {
		return errors.New("pages: there are none")
	}
	if books.Head != nil && books.Head.Electorate.Epoch() < v.epoch() && !v.last.Proves(books) {
		return errOlderTable
	}
	for _, epoch := range v.loose {
		if epoch < v.epoch() {
			return errOlderTable
		}
	}
	return nil
}
