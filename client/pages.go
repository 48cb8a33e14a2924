package client

import "fmt"

// maxListedItems is the most positions that a member can have. A node that goes
// on beyond it is lying.
const maxListedItems = 1 << 24

// A page is one answer of a listing.
type page interface {
	GetHeight() uint64
	GetNextPageToken() []byte
}

// readPages reads a listing to its end, and returns its height. read fetches one page
// and keeps its items, and says how many have been kept so far.
func readPages(read func(token []byte) (_ page, kept int, _ error)) (height uint64, err error) {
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
	}
}
