package client

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// A member may have 16 million positions, which take gigabytes of memory. If the client kept whatever could be true, one
// liar could fill its memory at every query. So it keeps only firstAllowance bytes of a node's pages, until it knows
// that the true listing is longer. It then reads the listing again.
const firstAllowance = 8 << 20

// maxListedItems is the most positions that a member can have. A node that goes
// on beyond it is lying.
const maxListedItems = 1 << 24

var errOverAllowance = errors.New("the listing is longer than was allowed for")

// A page is one answer of a listing.
type page interface {
	proto.Message
	GetHeight() uint64
	GetNextPageToken() []byte
}

// readPages reads a listing to its end, unless it is over an allowance of bytes, and returns its height. read fetches
// one page and keeps its items, and says how many have been kept so far.
func readPages(allowance int, read func(token []byte) (_ page, kept int, _ error)) (height uint64, err error) {
	for token := []byte(nil); ; {
		answer, kept, err := read(token)
		if err != nil {
			return 0, err
		}
		if token != nil && answer.GetHeight() != height || kept > maxListedItems {
			return 0, fmt.Errorf("%w: the pages are not of one listing", ErrForged)
		}
		height, token = answer.GetHeight(), answer.GetNextPageToken()
		if len(token) == 0 {
			return height, nil
		}
		if allowance -= proto.Size(answer); allowance < 0 {
			return 0, errOverAllowance
		}
	}
}
