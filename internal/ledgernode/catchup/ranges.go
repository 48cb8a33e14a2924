package catchup

import (
	"errors"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A block's header, batches and outcomes take three round trips, so small blocks would be repaired more slowly than a chain of
// them grows. A repair that asks for a header can therefore ask for a range as well: that block and its next neighbours, whole.
// They follow the header in the answer, as far as the peer has them and they fit. The rest is fetched in parts.
//
// The range travels in the request's index, which a peer of release 0.3 ignores. Its answer is one with no room for any.

// rangeBytes bounds the whole blocks of an answer. Larger blocks use up the rate of repairs without a range.
const rangeBytes = fullAnswer / 4

// A heightRange is some heights in a row, from that of its request on.
type heightRange struct {
	count             int
	signed, downwards bool
}

const rangeCount, rangeSigned, rangeDownwards = 0xff, 1 << 8, 1 << 9

func (h heightRange) encode() uint32 {
	if h.count == 0 {
		return 0
	}
	index := uint32(h.count)
	if h.signed {
		index |= rangeSigned
	}
	if h.downwards {
		index |= rangeDownwards
	}
	return index
}

func rangeOf(request message) heightRange {
	return heightRange{min(int(request.index&rangeCount), maxBlocksPerAnswer), request.index&rangeSigned != 0, request.index&rangeDownwards != 0}
}

func (h heightRange) at(first uint64, steps int) uint64 {
	if h.downwards {
		return first - uint64(steps)
	}
	return first + uint64(steps)
}

// appendRange adds the range that a request asks for, if any, to the listing that answers it.
func (s *server) appendRange(body []byte, request message) []byte {
	wanted, room := rangeOf(request), rangeBytes
	for i := range wanted.count {
		height := wanted.at(request.height, i)
		if s.Replica.IsInBucket(height) != s.Replica.IsInBucket(request.height) { // The bucket has its own queue of jobs.
			break
		}
		encoded, err := s.wholeBlock(height, wanted.signed, room)
		if room -= len(encoded); err != nil || room < 0 {
			break
		}
		body = wire.AppendBytes(body, encoded)
	}
	return body
}

// wholeBlock reads little more than room of a block's batches, and fails if that is not all.
func (s *server) wholeBlock(height uint64, signed bool, room int) (_ []byte, err error) {
	var block store.WholeBlock
	if block.Final, err = s.Replica.Block(height); err != nil {
		return nil, err
	}
	if block.Outcomes, err = s.Replica.StoredOutcomes(height); err != nil || len(block.Outcomes) >= room {
		return nil, errLacking
	}
	if room -= len(block.Outcomes); len(block.Final.Batches) > 0 && signed {
		block.Batches, err = s.Replica.SomeSignedBatches(height, 0, room)
	} else if len(block.Final.Batches) > 0 {
		block.Batches, err = s.Replica.ChosenBatches(height, 0, room, func(int) bool { return true })
		block.Batches = slices.Clone(block.Batches)
		for i, data := range block.Batches {
			block.Batches[i] = mempool.Unsigned(data)
		}
	}
	if err != nil || len(block.Batches) < len(block.Final.Batches) {
		return nil, errLacking
	}
	return block.Append(nil), nil
}

// splitRange parts the answer to a request for blocks into its listing and its range.
func splitRange(request message, body []byte) (listing, rest []byte) {
	if rangeOf(request).count == 0 {
		return body, nil
	}
	r := wire.NewReader(body)
	chain.ReadFinalBlock(r)
	if replica.ReadSummary(r); r.Err() != nil {
		return body, nil
	}
	return body[:len(body)-r.Remaining()], body[len(body)-r.Remaining():]
}

// checkRange returns the blocks of a range that can be used. The first is that of the listing, which has been verified. An error
// means that the peer lied.
func checkRange(network *chain.Network, wanted heightRange, listed chain.FinalBlock, data []byte) (blocks []store.WholeBlock, _ error) {
	if len(data) == 0 {
		return nil, nil
	}
	encoded, err := decodeList(data, wanted.count, func(r *wire.Reader) []byte { return r.Bytes(math.MaxInt) })
	if err != nil {
		return nil, err
	}
	for i, each := range encoded {
		block, err := store.DecodeWholeBlock(each)
		if err != nil || block.Final.Height != wanted.at(listed.Height, i) || i == 0 && !slices.Equal(block.Final.Append(nil), listed.Append(nil)) {
			return nil, errors.New("it sent blocks that were not asked for")
		}
		if i > 0 {
			if isPadded(block.Final, listed) {
				break
			} else if err := block.Final.Verify(network); err != nil {
				return nil, err
			} else if last := blocks[i-1].Final; !store.IsParent(last, block.Final) && !store.IsParent(block.Final, last) {
				break // The peer may have yet to replace a false block of its own.
			}
		}
		if err := checkContents(block, wanted.signed); err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// checkContents returns an error unless a block has its own outcomes and batches, with desks' signatures if those are wanted.
func checkContents(block store.WholeBlock, signed bool) error {
	for i, data := range block.Batches {
		if batch, err := mempool.Decode(data); err != nil || batch.Digest != block.Final.Batches[i] || signed && batch.Signed() == nil {
			return errors.New("a batch is not the block's, or lacks its signatures")
		}
	}
	return replica.CheckOutcomes(block.Final, block.Outcomes)
}
