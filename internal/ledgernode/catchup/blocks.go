package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// Blocks pass through a pipeline of three stages, which all run at once. First they are listed: their headers and
// proofs are fetched, sixteen to a request. Then each block's batches are fetched, from any peer that has them. Then
// the blocks that have all their batches are replayed in order, with one sync of the disk for several blocks.
const (
	// maxHeightsAhead bounds how far listing runs ahead of the replay. It is two minutes of the chain.
	maxHeightsAhead = 8 * maxBlocksPerAnswer
	// maxBytesAhead bounds the bytes of batches that wait in memory or have been asked for. The next block to be
	// replayed is fetched whatever its size.
	maxBytesAhead = 48 << 20
	// A replay takes up to maxReplayBytes, about 0.2 s of work, or one block that is larger.
	maxReplayBytes, maxReplayBlocks = 4 << 20, 32
	// It also ends once it has had maxReplayOutcomes. An empty block may settle 100,000 dated trades, and a checkpoint that
	// comes meanwhile must wait for the job.
	maxReplayOutcomes = 1 << 14
	// maxParts bounds the requests at once for one block's batches: see partsFor.
	maxParts = maxAttempts / 2
)

// What the work costs, for the simulator and for weighing a snapshot sync against replaying.
const (
	proofCost       = 4 * time.Millisecond
	instructionCost = 6 * time.Microsecond
	// answerCost is the cost of reading or hashing a full answer.
	answerCost = 2 * time.Millisecond
)

// blocks are the heights that are on their way.
type blocks struct {
	first uint64 // the height of the first slot
	slots []slot
}

// A slot is one height. Its block has nil in place of each batch that is missing.
type slot struct {
	block *replica.PastBlock // nil until it is listed
	bytes int
	// requests has the request for this height's listing, which may cover other heights too, or else those for its batches.
	requests []*request
}

func newBlocks(first uint64) blocks { return blocks{first, make([]slot, maxHeightsAhead)} }

// at returns nil for a height that is no longer wanted.
func (b *blocks) at(height uint64) *slot {
	if height < b.first || height-b.first >= uint64(len(b.slots)) {
		return nil
	}
	return &b.slots[height-b.first]
}

func (s *slot) isAsked() bool {
	return slices.ContainsFunc(s.requests, func(r *request) bool { return !r.ended })
}

func (s *slot) isWhole() bool { return s.block != nil && !slices.Contains(s.block.Contents, nil) }

// skipTo forgets the blocks below a height.
func (s *syncSession) skipTo(now time.Time, height uint64) {
	b := &s.blocks
	if height <= b.first {
		return
	}
	passed := int(min(height-b.first, maxHeightsAhead))
	s.withdrawSlots(b.slots[:passed])
	b.first, b.slots = height, slices.Delete(b.slots, 0, passed)[:maxHeightsAhead]
	s.progressAt = now
}

func (s *syncSession) withdrawSlots(slots []slot) {
	for _, each := range slots {
		for _, r := range each.requests {
			s.fetcher.withdraw(r)
		}
	}
}

func (s *syncSession) dropBlocks() {
	s.withdrawSlots(s.blocks.slots)
	s.blocks = newBlocks(s.height() + 1)
}

// nearGoal is how many of the newest heights consensus may have a short proof of.
const nearGoal = 3

// listProven lists the newest blocks from what consensus has brought. Catching up ends only once it has the newest final
// block, so if each had to be asked for, it would go on for as long as a round trip and a replay take longer than a block.
func (s *syncSession) listProven() {
	for height := max(s.goal, nearGoal) - nearGoal + 1; height <= s.goal && s.Proven != nil; height++ {
		each := s.blocks.at(height)
		if each == nil || each.block != nil {
			continue
		}
		final, found := s.Proven(height)
		if !found || final.Finality.IsLong() || !s.Network.AreCredible(final.Finality.Seal) {
			continue
		}
		if each.isAsked() && each.requests[0].query.height == height { // A listing that starts lower is still wanted.
			s.fetcher.withdraw(each.requests[0])
		}
		s.acceptListing([]replica.PastBlock{{Final: final, Contents: make([]*mempool.Batch, len(final.Batches))}})
	}
}

func (s *syncSession) requestBlocks() {
	bytes := 0
	for i := range s.blocks.slots {
		each, height := &s.blocks.slots[i], s.blocks.first+uint64(i)
		switch {
		case each.isAsked() || each.isWhole():
		case each.block == nil && height <= s.goal && i+maxBlocksPerAnswer <= maxHeightsAhead:
			s.requestListing(height, s.blocks.slots[i:i+maxBlocksPerAnswer])
		case each.block != nil && bytes < maxBytesAhead:
			s.requestContents(each)
		}
		bytes += each.bytes
		if each.block != nil && each.isAsked() {
			bytes += fullAnswer * len(each.requests)
		}
	}
}

// requestListing asks for the headers and proofs of the next few heights, even beyond the goal. The
// peer may have got further, and that saves a round trip.
func (s *syncSession) requestListing(first uint64, slots []slot) {
	if taken := slices.IndexFunc(slots, func(each slot) bool { return each.block != nil || each.isAsked() }); taken >= 0 {
		slots = slots[:taken]
	}
	count, network := len(slots), s.Network.Remembering() // A request's answers are checked one at a time.
	listing := s.fetcher.add(&request{
		query: message{kind: askBlocks, height: first, count: uint32(count)}, cost: time.Duration(count) * proofCost,
		check: func(body []byte) (func(time.Time), error) {
			listed, err := checkBlocks(network, body, first, count)
			if err != nil {
				return nil, err
			}
			for i := range listed {
				listed[i].Contents = s.heldBatches(listed[i].Final.Batches)
			}
			return func(time.Time) { s.acceptListing(listed) }, nil
		},
	})
	s.askLikelyHolders(listing)
	for i := range slots {
		slots[i].requests = []*request{listing}
	}
}

// askLikelyHolders has a request for a block put to the peers that claim it, and at first also to those that likely have it.
func (s *syncSession) askLikelyHolders(r *request) {
	r.servedBy = func(h holdings) bool {
		return holdsBlock(r.query.height)(h) || !r.wasPut() && s.isLikelyToHold(h, r.query.height)
	}
}

// isLikelyToHold reports whether to ask a peer for a final block that nobody claims yet. One that keeps up, and had the block
// before, has probably got this one since it last answered. To wait for the next inquiry would take longer than a short block
// does, so a relay that has almost caught up would stay one block behind.
func (s *syncSession) isLikelyToHold(h holdings, height uint64) bool {
	return !h.behind && holdsBlock(height-1)(h) && !s.fetcher.claim(holdsBlock(height))
}

// checkBlocks decodes a listing, and verifies every block's own proof. The last block's proof would be enough for
// safety, but each proof is stored, and later shown in receipts.
func checkBlocks(network *chain.Network, body []byte, first uint64, count int) ([]replica.PastBlock, error) {
	listed, err := decodeBlocks(body)
	if err != nil {
		return nil, err
	}
	listed = withoutPadding(listed)
	for i, block := range listed {
		if block.Final.Height != first+uint64(i) || i >= count {
			return nil, errors.New("it sent blocks that were not asked for")
		}
		if !block.Summary.Describes(block.Final) {
			return nil, errors.New("it sent a summary that is not the block's")
		}
		if err := block.Final.Verify(network); err != nil {
			return nil, err
		}
	}
	return listed, nil
}

// heldBatches returns those of a block's batches that the mempool has stored. Batches that have arrived since catching
// up began are only in the mempool's memory, and acceptListing adds them.
func (s *Service) heldBatches(digests []chain.Hash) []*mempool.Batch {
	held := make([]*mempool.Batch, len(digests))
	for i, digest := range digests {
		if data, err := s.Store.Batch(digest); err == nil {
			held[i], _ = mempool.Decode(data) // A batch that fails to decode stays nil, and so is fetched.
		}
	}
	return held
}

func (s *syncSession) acceptListing(listed []replica.PastBlock) {
	for _, block := range listed {
		s.goal = max(s.goal, block.Final.Height)
		if each := s.blocks.at(block.Final.Height); each != nil && each.block == nil {
			for i, digest := range block.Final.Batches {
				block.Contents[i] = cmp.Or(block.Contents[i], s.Arrived(digest))
			}
			*each = slot{block: &block, bytes: sizeOf(block.Contents)}
		}
	}
}

func (s *syncSession) requestContents(each *slot) {
	var missing []int
	for place, batch := range each.block.Contents {
		if batch == nil {
			missing = append(missing, place)
		}
	}
	parts := each.partsFor(len(missing))
	each.requests = nil
	for places := range slices.Chunk(missing, (len(missing)+parts-1)/parts) {
		each.requests = append(each.requests, s.requestBatches(each.block, places))
	}
}

// partsFor returns how many answers the missing batches will take, if they are like those that are here. With one
// request at a time for each block, sixteen large blocks would all end together, and the replay would stand idle until then.
func (s *slot) partsFor(missing int) int {
	here := len(s.block.Contents) - missing
	return min(1+s.bytes*missing/max(here, 1)/fullAnswer, maxParts)
}

func (s *syncSession) requestBatches(block *replica.PastBlock, places []int) *request {
	query := message{kind: askBatches, height: block.Final.Height, count: uint32(len(block.Contents))}
	var digests []chain.Hash
	for place, digest := range block.Final.Batches {
		if _, wanted := slices.BinarySearch(places, place); wanted {
			digests = append(digests, digest)
		} else {
			query.held = query.held.with(place)
		}
	}
	r := s.fetcher.add(&request{
		query: query, rank: query.height, cost: answerCost,
		check: func(body []byte) (func(time.Time), error) {
			_, batches, err := checkBatches(body, digests)
			return func(now time.Time) {
				for i, batch := range batches {
					block.Contents[places[i]] = batch
				}
				s.blocks.at(query.height).bytes = sizeOf(block.Contents)
				if query.height == s.blocks.first {
					s.progressAt = now
				}
			}, err
		},
	})
	s.askLikelyHolders(r)
	return r
}

// checkBatches checks that an answer has the batches with these digests, in order, or as many of the first ones as fill
// it. It returns them both as they came and decoded.
func checkBatches(body []byte, digests []chain.Hash) (encoded [][]byte, batches []*mempool.Batch, err error) {
	if encoded, err = decodeBatches(body); err != nil {
		return nil, nil, err
	}
	for i, data := range encoded {
		batch, err := mempool.Decode(data)
		if err != nil || i >= len(digests) || batch.Digest != digests[i] {
			return nil, nil, errors.New("it sent a batch that is not the block's")
		}
		batches = append(batches, batch)
	}
	// An answer must have every batch that was asked for, or be full. Otherwise a peer could spin a block out over a
	// thousand slow answers.
	if len(batches) < len(digests) && len(body) < fullAnswer {
		return nil, nil, errors.New("it held back batches that had room")
	}
	return encoded, batches, nil
}

func sizeOf(batches []*mempool.Batch) (bytes int) {
	for _, batch := range batches {
		if batch != nil {
			bytes += len(batch.Data)
		}
	}
	return bytes
}

func (s *syncSession) replayWhatIsWhole() {
	if s.working || s.Replica.IsBlank() || s.blocks.first != s.height()+1 {
		return
	}
	var whole []replica.PastBlock
	var bytes, instructions int
	for _, each := range s.blocks.slots[:maxReplayBlocks] {
		if !each.isWhole() || bytes >= maxReplayBytes {
			break
		}
		whole, bytes = append(whole, *each.block), bytes+each.bytes
		for _, batch := range each.block.Contents {
			instructions += batch.Count
		}
	}
	if len(whole) > 0 {
		s.change(time.Duration(instructions)*instructionCost, func() ([]chain.FinalBlock, error) { return s.replay(whole) }, func() {})
	}
}

// replay executes and finalizes the first few blocks. It returns those of them that consensus had not made final meanwhile.
func (s *Service) replay(blocks []replica.PastBlock) (finals []chain.FinalBlock, err error) {
	if !s.Replica.Resume() {
		return nil, nil
	}
	before := s.height()
	count, err := s.Replica.ReplaySome(blocks, maxReplayOutcomes)
	for _, block := range blocks[:count] {
		if block.Final.Height > before {
			finals = append(finals, block.Final)
		}
	}
	return finals, err
}

// hasNextStored reports whether the next block should come from this node's own store. It may be the only one that has it.
func (s *syncSession) hasNextStored() bool {
	next := s.height() + 1
	return next <= s.stored && next != s.unstored && next == s.blocks.first && !s.Replica.IsBlank()
}

func (s *syncSession) replayStored() {
	if s.working {
		return
	}
	var unstored uint64
	s.change(answerCost, func() (finals []chain.FinalBlock, err error) {
		if !s.Replica.Resume() {
			return nil, nil
		}
		final, replayed, err := s.Replica.ReplayStored()
		if !replayed {
			unstored = s.height() + 1
			return nil, err
		}
		return []chain.FinalBlock{final}, err
	}, func() { s.unstored = unstored })
}
