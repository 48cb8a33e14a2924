package mempool

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// maxWantedBlocks bounds the wants, in full blocks. Repairs may use one.
	maxWantedBlocks = 8
	// hedgeSlack is allowed on top of a round trip before others are asked too.
	hedgeSlack = 50 * time.Millisecond
	// maxHedgeWait is the longest that a peer's steady answers hold off a hedge,
	// how long a repair is waited for, and how often a batch that nobody seems
	// to have is asked for.
	maxHedgeWait = time.Second
	// eagerTries is how many times a batch is asked for before slowing down.
	eagerTries = 6
	// hedgeWidth is how many peers each hedge goes to.
	hedgeWidth = 2
	// A validator that reads slowly, for want of CPU or bandwidth, would take its own
	// delay for its peers' and ask others, whose copies would slow it further. So a peer
	// gets credit for each batch asked of it and each that it sends, up to maxHedgeWait.
	askCredit, answerCredit = 2 * time.Millisecond, 40 * time.Millisecond
	// But a faulty peer can earn credit for ever, with batches that don't matter. So every
	// rivalGap others are asked as well. A leaf may really be that slow, and has the least
	// bandwidth to spare: it asks just one other, and then waits for leafRivalGap.
	rivalGap, leafRivalGap = 3 * time.Second, 12 * time.Second
)

// want is a batch that has been asked for.
type want struct {
	// named says that a block names it. Otherwise it is a repair, asked for once.
	named bool
	// ratified says that a quorum has ratified that block.
	ratified bool
	round    uint64
	// from showed the block, and so should have the batch.
	from    stake.Index
	tries   int
	asked   stake.Index
	askedAt time.Time
	// rivalledAt is when others were last asked, while the one asked was still answering.
	rivalledAt time.Time
}

func (s *state) fetch(digests []chain.Hash, from stake.Index) {
	if from == s.Self || !s.Network.Table.Has(from) {
		from = nobody
	}
	fresh := false
	for _, digest := range digests[:min(len(digests), s.shelf.maxBatches)] {
		if h := s.shelf.held[digest]; h != nil {
			s.name(h)
			continue
		}
		if s.intake.bad[digest] {
			continue
		}
		w := s.wants[digest]
		if w == nil || !w.named {
			w, fresh = &want{named: true, from: nobody}, true
			s.wants[digest] = w
		}
		if w.round = s.shelf.round; from != nobody {
			w.from = from
		}
		s.intake.awaited = true
	}
	if fresh {
		s.trimWants()
		s.hasten()
		s.askIfDue()
	}
}

func (s *state) fetchRatified(digests []chain.Hash) {
	s.fetch(digests, nobody)
	for _, digest := range digests {
		if w := s.wants[digest]; w != nil {
			w.ratified = true
		}
	}
	s.hasten()
}

// trimWants makes room by giving up on the batches that have been asked for
// most often, which are the likeliest never to have existed.
func (s *state) trimWants() {
	wants := s.wants
	excess := len(wants) - maxWantedBlocks*s.shelf.maxBatches
	if excess <= 0 {
		return
	}
	hopeless := slices.SortedFunc(maps.Keys(wants), func(a, b chain.Hash) int { return wants[b].tries - wants[a].tries })
	for _, digest := range hopeless[:excess] {
		delete(wants, digest)
	}
}

// wantOnce reports whether a batch should be asked for as a repair.
func (s *state) wantOnce(digest chain.Hash, from stake.Index) bool {
	if s.knows(digest) || s.wants[digest] != nil || len(s.wants) >= s.shelf.maxBatches {
		return false
	}
	s.wants[digest] = &want{tries: 1, asked: from, askedAt: s.now}
	s.wakeAt(s.now.Add(maxHedgeWait))
	return true
}

func (s *state) expireWants() {
	maps.DeleteFunc(s.wants, func(_ chain.Hash, w *want) bool {
		return w.named && s.shelf.round-w.round > pendingRounds
	})
}

// askIfDue asks for every named batch whose last request is overdue.
func (s *state) askIfDue() {
	neighbours := sync.OnceValue(s.shuffledNeighbours)
	requests := map[stake.Index][]chain.Hash{}
	for digest, w := range s.wants {
		switch {
		case !s.due(s.hedgeTime(w)):
		case !w.named:
			if !s.stillAnswering(w) || s.due(s.rivalTime(w)) {
				delete(s.wants, digest)
			}
		case s.intake.checking[digest] != nil: // it may yet be dropped for an unknown key
			s.wakeAt(s.now.Add(assumedRoundTrip))
		case s.stillAnswering(w):
			if s.due(s.rivalTime(w)) {
				for _, rival := range s.rivals(w, neighbours()) {
					requests[rival] = append(requests[rival], digest)
				}
				w.rivalledAt = s.now
				s.wakeAt(s.rivalTime(w))
			}
		default:
			for _, source := range s.nextSources(w, neighbours()) {
				requests[source] = append(requests[source], digest)
				w.asked = source
			}
			w.tries, w.askedAt, w.rivalledAt = w.tries+1, s.now, time.Time{}
			s.wakeAt(s.hedgeTime(w))
		}
	}
	for source, digests := range requests {
		s.ask(source, digests)
		s.probe(source, probeGap)
	}
}

func (s *state) extendCredit(peer stake.Index, by time.Duration) {
	c := s.contact(peer)
	c.creditUntil = s.now.Add(min(max(c.creditUntil.Sub(s.now), 0)+by, maxHedgeWait))
}

// stillAnswering is false once the pong is in, since that comes behind the answers.
// Rivals slow the answers down, so from then on they needn't keep the credit up.
func (s *state) stillAnswering(w *want) bool {
	if w.tries == 0 {
		return false
	}
	c := s.contact(w.asked)
	return (c.owesPong || c.silent) && (!w.rivalledAt.IsZero() || !s.due(c.creditUntil))
}

func (s *state) rivalTime(w *want) time.Time {
	switch {
	case w.rivalledAt.IsZero():
		return w.askedAt.Add(rivalGap)
	case s.relay:
		return w.rivalledAt.Add(rivalGap)
	}
	return w.rivalledAt.Add(leafRivalGap)
}

func (s *state) rivals(w *want, neighbours []stake.Index) (rivals []stake.Index) {
	for _, neighbour := range neighbours {
		if neighbour != w.asked && (len(rivals) == 0 || s.relay && len(rivals) < hedgeWidth) {
			rivals = append(rivals, neighbour)
		}
	}
	return rivals
}

// shuffledNeighbours falls back on all relays, since silence may be out of date.
func (s *state) shuffledNeighbours() []stake.Index {
	neighbours := s.neighbours()
	if len(neighbours) == 0 {
		neighbours = slices.DeleteFunc(slices.Clone(s.Network.Relays()), func(relay stake.Index) bool { return relay == s.Self })
	}
	s.random.Shuffle(len(neighbours), func(i, j int) { neighbours[i], neighbours[j] = neighbours[j], neighbours[i] })
	return neighbours
}

// nextSources begins with whoever showed the block. But a leaf tries its feed
// first: the batches are probably on their way from there, and would come twice.
func (s *state) nextSources(w *want, neighbours []stake.Index) (sources []stake.Index) {
	if w.tries == 0 {
		switch {
		case s.feedIsFlowing():
			return []stake.Index{s.feed.relay}
		case w.from != nobody && !s.silent(w.from):
			return []stake.Index{w.from}
		}
	}
	if w.from != nobody && w.from != w.asked && w.tries > 0 {
		sources = append(sources, w.from)
	}
	for _, neighbour := range neighbours {
		if len(sources) < min(hedgeWidth, w.tries+1) && !slices.Contains(sources, neighbour) {
			sources = append(sources, neighbour)
		}
	}
	if relays := s.Network.Relays(); !s.relay && w.tries >= eagerTries { // a leaf's few neighbours may all be withholding
		sources = append(sources, relays[s.random.IntN(len(relays))])
	}
	return sources
}

// hedgeTime is when to ask someone else. While the last one asked keeps
// answering it is probably just busy, and asking others would double the bytes.
// Each hedge waits twice as long as the last, or congestion would feed on itself.
func (s *state) hedgeTime(w *want) time.Time {
	if w.tries == 0 {
		return s.now
	}
	latest := w.askedAt.Add(maxHedgeWait)
	if !w.named || w.tries > eagerTries {
		return latest
	}
	c := s.contact(w.asked)
	if c.silent {
		return w.askedAt.Add(hedgeSlack)
	}
	heard := w.askedAt
	if c.answeredAt.After(heard) {
		heard = c.answeredAt
	}
	if hedge := heard.Add((c.patience() - answerSlack + hedgeSlack) << (w.tries - 1)); hedge.Before(latest) {
		return hedge
	}
	return latest
}

func (s *state) ask(peer stake.Index, digests []chain.Hash) {
	for some := range slices.Chunk(digests, maxDigests) {
		s.extendCredit(peer, time.Duration(len(some))*askCredit)
		s.send(peer, message{kind: kindWant, digests: some})
	}
}
