package mempool

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Batches age in rounds, not by the clock, so that nothing expires in a stall.
// A round is a final block, except that a run of them in quick succession, as
// after catching up, counts as one.
const (
	minRoundTime = 900 * time.Millisecond
	// pendingRounds is how long a batch that no block names is kept.
	pendingRounds = 8
	// namedRounds is how long a batch is kept after a block last named it.
	namedRounds = 64
	// crowdedRounds takes its place when the backlog is over its bound, which
	// only the batches of candidates that lost can bring about for long.
	crowdedRounds = 2
	// finalHeights is how long a final batch stays in memory, for laggards.
	finalHeights = 2
	// retiredBlocks is how many full blocks' digests are remembered as final.
	retiredBlocks = 8
	// backlogBlocks is how many full blocks may be pending before batchers
	// stop: those on their way to final, and the next.
	backlogBlocks = 4
	// minReserves keeps the reserves small in a network of few relays.
	minReserves = 32
	// inPlayTime is how recently a batch must have been named to survive a
	// jump to a checkpoint.
	inPlayTime = 10 * time.Second
)

// shelved is a batch on the shelf, or on its way there.
type shelved struct {
	*Batch
	// payload is the message that brought it.
	payload []byte
	// source sent it, and owner is charged for it while it is pending.
	source, owner stake.Index
	// direct says that it came from its batcher, whose claim is then true.
	direct bool
	// shared says that some other validator is known to have it.
	shared bool
	// awaited says that it holds an item that entered here.
	awaited bool
	// checked says that its signatures are checked, or being checked.
	checked bool
	// counted says that its instructions are in their members' counts.
	counted bool

	since      time.Time
	round      uint64
	namedAt    time.Time // zero if no block has named it
	namedRound uint64
	final      bool
}

// carry returns a message with the batch, or nil if it must be signed and is not.
func (h *shelved) carry(signed bool) []byte {
	if !signed {
		return h.payload[:1+len(h.Data)]
	} else if h.signed() {
		return h.payload
	}
	return nil
}

// indexed is where an item is, and with which signatures.
type indexed struct {
	batch      *shelved
	signatures key
}

type retirement struct {
	digest chain.Hash
	height uint64
}

// shelf is the batches that a validator holds.
type shelf struct {
	maxBatches, maxBytes int // of a block
	// maxBacklog is where batchers stop. What arrives unasked is taken up to
	// twice that, and what a block names is always taken: the consensus core
	// bounds the blocks in play.
	maxBacklog int
	// maxShare bounds one owner's part of the backlog. Each relay may always have
	// its reserve, or a few of them could fill the backlog and shut out the rest.
	maxShare, reserve int

	held    map[chain.Hash]*shelved
	pending []*shelved // held and not final, oldest first
	backlog int
	shares  map[stake.Index]int
	// index finds the newest held batch that has an item. A leaf has one only while
	// something that was submitted to it is not yet final.
	index map[key]indexed

	height    uint64 // the last final one
	retiredAt time.Time
	round     uint64
	roundAt   time.Time

	// retired gives the height of recent final batches, so that a late copy is
	// not taken for new. It has all those above forgotten.
	retired     map[chain.Hash]uint64
	retirements []retirement // oldest first
	forgotten   uint64
}

func newShelf(network *chain.Network, height uint64, now time.Time) shelf {
	parameters := network.Parameters
	backlog := backlogBlocks * int(parameters.MaxBlockBytes)
	return shelf{
		maxBatches: int(parameters.MaxBlockBatches),
		maxBytes:   int(parameters.MaxBlockBytes),
		maxBacklog: backlog,
		maxShare:   backlog / min(int(parameters.Batchers), backlogBlocks),
		reserve:    backlog / max(len(network.Relays()), minReserves),
		held:       map[chain.Hash]*shelved{},
		shares:     map[stake.Index]int{},
		retired:    map[chain.Hash]uint64{},
		height:     height, forgotten: height, retiredAt: now,
	}
}

// cost is the part of a block that a batch uses up, by size or by number.
func (sh *shelf) cost(h *shelved) int { return max(h.Size, sh.maxBytes/sh.maxBatches) }

func (sh *shelf) charge(h *shelved, sign int) {
	sh.backlog += sign * sh.cost(h)
	if sh.shares[h.owner] += sign * sh.cost(h); sh.shares[h.owner] == 0 {
		delete(sh.shares, h.owner)
	}
}

func (sh *shelf) isRetired(digest chain.Hash) bool {
	_, retired := sh.retired[digest]
	return retired
}

// congested reports whether batchers are down to their reserves, or are about to be.
func (sh *shelf) congested() bool { return sh.backlog >= sh.maxBacklog*7/8 }

// ownerOf returns the batcher, or nobody. A relay believes the claim only from the
// batcher itself, or a flood passed on by an honest relay would be charged to that
// one. A leaf has only its feed's word.
func (s *state) ownerOf(b *Batch, source stake.Index) stake.Index {
	if s.Network.IsRelay(b.Batcher) && (b.Batcher == source || !s.relay) {
		return b.Batcher
	}
	return nobody
}

// hasRoomFor reports whether a batch that no block names may be taken.
func (s *state) hasRoomFor(owner, source stake.Index) bool {
	sh, share := &s.shelf, s.shelf.shares[owner]
	return share < 2*sh.reserve || sh.backlog < 2*sh.maxBacklog && (share < sh.maxShare*5/4 || source == s.feed.relay)
}

// mayCut reports whether this relay has room for another batch of its own.
func (s *state) mayCut() bool {
	sh := &s.shelf
	share := sh.shares[s.Self] + s.contact(s.Self).checkingBytes
	return share < sh.reserve || sh.backlog < sh.maxBacklog && share < sh.maxShare
}

// restore puts back what the store kept. Any of it may be in a ratified block.
func (s *state) restore() {
	for _, digest := range s.Store.PendingBatches() {
		if m := load(s.Store, digest); m.batch != nil {
			s.shelve(&shelved{Batch: m.batch, payload: m.payload, source: nobody, checked: s.relay, namedAt: s.now.Add(-inPlayTime)})
		}
	}
}

// load returns a message without a batch if the store has no sound copy. Then
// the batch can be fetched again.
func load(store Store, digest chain.Hash) message {
	if data, err := store.Batch(digest); err == nil {
		if m, _ := decodeBatchMessage(batchPayload(data)); m.digest == digest {
			return m
		}
	}
	return message{}
}

// shelve holds a batch that the store has, and passes it on to all who wait for it.
func (s *state) shelve(h *shelved) {
	sh := &s.shelf
	h.since, h.round, h.final = s.now, sh.round, sh.isRetired(h.Digest)
	h.owner, sh.held[h.Digest] = s.ownerOf(h.Batch, h.source), h
	if w := s.wants[h.Digest]; w != nil && w.named {
		s.name(h)
	}
	delete(s.wants, h.Digest)
	if !h.final {
		sh.pending = append(sh.pending, h)
		sh.charge(h, +1)
		s.feedSubscribers(h)
		s.gossipIfDue()
		s.askSignatures(h)
		s.checkAsProposer(h)
	}
	s.answerParked(h)
	s.indexItems(h)
	s.noteChange()
}

func (s *state) name(h *shelved) { h.namedAt, h.namedRound = s.now, s.shelf.round }

func (s *state) startIndex() {
	if s.shelf.index == nil {
		s.shelf.index = map[key]indexed{}
		for _, h := range s.shelf.held {
			s.indexItems(h)
		}
	}
}

func (s *state) indexItems(h *shelved) {
	if s.shelf.index == nil {
		return
	}
	s.countPending(h, !h.final)
	for body, signatures := range h.items {
		k := s.hash(body)
		s.shelf.index[k] = indexed{h, s.hash(signatures)}
		if submission := s.entry.outstanding[k]; submission != nil {
			s.seen(submission, h)
		}
	}
}
