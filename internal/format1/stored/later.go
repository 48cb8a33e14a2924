package stored

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Later is what one data directory shows of the chain beyond the last block of a bundle.
type Later struct {
	// Event is the last height after that block with an outcome, or that two tables sealed. It is 0 if there is none.
	Event uint64
	// Final is the last height that the node may have reported as final.
	Final uint64
}

// LaterIn compares a data directory with the end that a new genesis gives the chain. Nothing happened from there up to the
// height quietTo.
func LaterIn(path string, end *genesis.Predecessor, quietTo uint64) (Later, error) {
	voted, final, votedErr := readSigningRecord(path)
	directory, openErr := OpenDirectory(path)
	height, err := directory.Height()
	if err := cmp.Or(votedErr, openErr, err); err != nil {
		return Later{}, err
	}
	event, err := directory.lastEventAfter(end, height, quietTo)
	return Later{Event: max(event, lastOutcomesVoted(voted, end)), Final: max(height, final)}, err
}

func (d *Directory) lastEventAfter(end *genesis.Predecessor, height, quietTo uint64) (uint64, error) {
	for ; height > 0; height-- {
		switch block, err := d.Block(height); {
		case err == nil && block == nil && height <= quietTo:
			return 0, nil
		case err != nil || block == nil: // Anything may have happened in that block.
			return height, err
		case block.Hash() == end.Block || block.Time < end.Time || isParentOfEnd(block.Finality.Headers, end):
			return 0, nil
		case block.isEvent():
			return height, nil
		case block.Parent == end.Block:
			return 0, nil
		}
	}
	return 0, nil
}

// isParentOfEnd reports whether a block's proof, which has the headers of its descendants, leads through the end.
func isParentOfEnd(proof []chain.Header, end *genesis.Predecessor) bool {
	height, found := heightOfEnd(proof, end)
	return found && proof[0].Height < height
}

// heightOfEnd finds the end, or its child, among some headers. The genesis has only its hash and time.
func heightOfEnd(headers []chain.Header, end *genesis.Predecessor) (height uint64, found bool) {
	for _, header := range headers {
		if header.Hash() == end.Block {
			return header.Height, true
		} else if header.Parent == end.Block {
			return header.Height - 1, true
		}
	}
	return 0, false
}

// lastOutcomesVoted returns the last height after the end that a validator's votes show to have had outcomes, or 0. A desk can
// hold a receipt of a block only if a quorum has ratified its child, whose header has its results.
func lastOutcomesVoted(voted []chain.Header, end *genesis.Predecessor) (last uint64) {
	endHeight, found := heightOfEnd(voted, end)
	for _, header := range voted {
		if isLater := found && header.Height > endHeight+1 || !found && header.Time > end.Time; isLater && HadOutcomes(header.Results) {
			last = max(last, header.Height-1)
		}
	}
	return last
}

// readSigningRecord returns the headers in a validator's signing record, and the last height that it has as final.
func readSigningRecord(data string) (headers []chain.Header, final uint64, err error) {
	const heightSize, blockTag, finalTag = 8, 3, 6
	err = scan(filepath.Join(data, "signing", "log"), func(offset int64, _ byte, payload []byte) {
		r := wire.NewReader(payload)
		r.Take(heightSize)
		switch tag := r.Byte(); {
		case offset > 0 && tag == blockTag:
			headers = append(headers, chain.ReadHeader(r))
		case offset > 0 && tag == finalTag:
			if proof := chain.ReadFinality(r).Headers; len(proof) > 0 {
				headers, final = append(headers, proof...), max(final, proof[0].Height)
			}
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return headers, final, err
}
