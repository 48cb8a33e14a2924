package stored

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// LastEventIn returns the last height above floor at which one data directory shows that something happened, or else
// floor. That is an outcome, or a block that two tables sealed.
func LastEventIn(path string, floor uint64) (uint64, error) {
	voted, votedErr := lastOutcomesVoted(path)
	directory, openErr := OpenDirectory(path)
	height, err := directory.Height()
	if err := cmp.Or(votedErr, openErr, err); err != nil {
		return 0, err
	}
	stored, err := (&Chain{Height: height, directories: []*Directory{directory}}).LastEvent(floor)
	if missing, lacks := errors.AsType[*MissingError](err); lacks { // Anything may have happened in that block.
		stored, err = missing.Height, nil
	}
	return max(stored, voted), err
}

// lastOutcomesVoted returns the last height that a validator's signing record shows to have had outcomes, or 0. A desk can
// hold a receipt of a block only if a quorum has ratified its child, whose header has its results.
func lastOutcomesVoted(data string) (last uint64, err error) {
	const heightSize, blockTag, finalTag = 8, 3, 6
	err = scan(filepath.Join(data, "signing", "log"), func(offset int64, _ byte, payload []byte) {
		var headers []chain.Header
		r := wire.NewReader(payload)
		r.Take(heightSize)
		switch tag := r.Byte(); {
		case offset > 0 && tag == blockTag:
			headers = append(headers, chain.ReadHeader(r))
		case offset > 0 && tag == finalTag:
			headers = chain.ReadFinality(r).Headers
		}
		for _, header := range headers {
			if header.Height > 1 && HadOutcomes(header.Results) {
				last = max(last, header.Height-1)
			}
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return last, err
}
