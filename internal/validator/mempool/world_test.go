package mempool

import (
	"bytes"
	"container/heap"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// The last byte of a made-up instruction says what checking it finds.
const (
	sound = iota + 100
	forged
	newKey
)

var epoch = time.Unix(1_800_000_000, 0)

// oneWay is the delay between three regions whose round trips are 80, 120 and 160 ms.
var oneWay = [3][3]time.Duration{{1, 40, 60}, {40, 1, 80}, {60, 80, 1}}

// world runs many pools' states on a simulated clock and network, under a
// stand-in for consensus that makes a block each interval.
type world struct {
	testing.TB
	network *chain.Network
	nodes   []*node
	relays  []*node
	leaves  []*node
	now     time.Time
	events  events
	serial  uint64
	// lose, if set, decides which messages vanish.
	lose    func(from, to stake.Index, m message) bool
	decoded map[*byte]message // shared by a payload's receivers, for speed

	stalled bool
	height  uint64
	last    []chain.Hash // the block that is not yet final
	// transfers has every submission, by the number in its bytes.
	transfers []*transfer
	named     map[chain.Hash]int
	copies    int
}

type transfer struct {
	submitted, batched, included time.Time
	refused                      bool
}

type event struct {
	at     time.Time
	serial uint64
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at.Before(e[j].at) || e[i].at.Equal(e[j].at) && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newWorld has so many relays of equal stake, and leaves of next to none.
func newWorld(t testing.TB, relays, leaves int, adjustments ...func(*genesis.File)) *world {
	stakes := append(slices.Repeat([]uint64{1_000_000}, relays), slices.Repeat([]uint64{1}, leaves)...)
	return newWorldOf(t, stakes, append(adjustments, func(f *genesis.File) { f.Parameters.MinimumRelays = uint32(relays) })...)
}

func newWorldOf(t testing.TB, stakes []uint64, adjustments ...func(*genesis.File)) *world {
	w := &world{
		TB: t, network: chaintest.New(t, stakes, adjustments...).Network, now: epoch,
		decoded: map[*byte]message{}, named: map[chain.Hash]int{},
	}
	for i := range stakes {
		w.nodes = append(w.nodes, &node{world: w, index: stake.Index(i), disk: map[chain.Hash][]byte{}, finals: map[chain.Hash]bool{}})
	}
	for _, relay := range w.network.Relays() {
		w.relays = append(w.relays, w.nodes[relay])
	}
	for _, n := range w.nodes {
		if n.boot(); !n.state.relay {
			w.leaves = append(w.leaves, n)
		}
	}
	w.scheduleHeight(w.now.Add(w.interval()))
	return w
}

func (w *world) interval() time.Duration { return w.nodes[0].state.blockInterval() }

func (w *world) after(delay time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(delay), w.serial, run})
}

func (w *world) run(duration time.Duration) {
	end := w.now.Add(duration)
	for len(w.events) > 0 && !w.events[0].at.After(end) {
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.run()
	}
	w.now = end
	clear(w.decoded)
}

// until returns how long a condition took to hold, to the next 10 ms.
func (w *world) until(limit time.Duration, what string, condition func() bool) time.Duration {
	w.Helper()
	began := w.now
	for !condition() {
		if w.now.Sub(began) >= limit {
			w.Fatalf("not within %v of simulated time: %s", limit, what)
		}
		w.run(10 * time.Millisecond)
	}
	return w.now.Sub(began)
}

func (w *world) proposer() *node {
	for iteration := uint32(0); ; iteration++ {
		if n := w.nodes[w.network.Proposer(w.height+1, iteration)]; !n.paused && !n.absent {
			return n
		}
	}
}

func (w *world) scheduleHeight(opening time.Time) {
	proposer := w.proposer().index
	for _, n := range w.relays {
		n.do(func(s *state) { s.setNextOpening(opening, proposer) })
	}
	w.after(opening.Sub(w.now), func() {
		if !w.stalled {
			w.propose()
		}
		w.after(500*time.Millisecond, func() { w.scheduleHeight(opening.Add(w.interval())) })
	})
}

// propose shows a block to everyone 200 ms later, and makes its parent final after 450 ms.
func (w *world) propose() {
	proposer, parent, height := w.proposer(), w.last, w.height
	exclude := map[chain.Hash]bool{}
	for _, digest := range parent {
		exclude[digest] = true
	}
	var block []chain.Hash
	proposer.do(func(s *state) { block = s.selectBatches(exclude) })
	w.record(proposer, block)
	w.height, w.last = height+1, block
	for _, n := range w.nodes {
		w.after(200*time.Millisecond, func() { n.show(block, proposer.index) })
		w.after(450*time.Millisecond, func() { n.finalize(height, parent) })
	}
}

func (w *world) record(proposer *node, block []chain.Hash) {
	for _, digest := range block {
		w.named[digest]++
		for _, item := range proposer.state.shelf.held[digest].Bodies {
			if t := w.transfers[binary.BigEndian.Uint64(item[2:])]; t.included.IsZero() {
				t.included = w.now
			} else {
				w.copies++
			}
		}
	}
}

// item makes up an instruction of about the size of a real one.
func (w *world) item(verdict byte) ([]byte, *transfer) {
	ref := binary.BigEndian.AppendUint64(nil, uint64(len(w.transfers)))
	in := instruction.Instruction{Kind: instruction.FOP, Ref: string(ref), ISIN: "US0378331005", Signatures: make([]instruction.Signature, 2)}
	item := in.Encode()
	item[len(item)-1] = verdict
	t := &transfer{submitted: w.now}
	w.transfers = append(w.transfers, t)
	return item, t
}

// submit sends one new instruction to each of the entry nodes.
func (w *world) submit(entries ...*node) *transfer {
	item, t := w.item(sound)
	for _, n := range entries {
		n.do(func(s *state) {
			err := s.submit([][]byte{item}, func() {
				if t.batched.IsZero() {
					t.batched = w.now
				}
			})
			t.refused = errors.Is(err, ErrOverloaded)
		})
	}
	return t
}

// load spreads submissions evenly over time and over the entry nodes.
func (w *world) load(perSecond int, duration time.Duration, entries ...*node) {
	end, count := w.now.Add(duration), 0
	var next func()
	next = func() {
		w.submit(entries[count%len(entries)])
		if count++; w.now.Before(end) {
			w.after(time.Second/time.Duration(perSecond), next)
		}
	}
	w.after(0, next)
}

// waits returns the sorted times from submission until a moment, and fails if one never came.
func (w *world) waits(moment func(*transfer) time.Time) (waits []time.Duration) {
	w.Helper()
	for i, t := range w.transfers {
		if moment(t).IsZero() {
			w.Fatalf("transfer %d of %d, submitted at %v, is stranded: %+v", i, len(w.transfers), t.submitted.Sub(epoch), t)
		}
		waits = append(waits, moment(t).Sub(t.submitted))
	}
	slices.Sort(waits)
	return waits
}

func batched(t *transfer) time.Time  { return t.batched }
func included(t *transfer) time.Time { return t.included }

func (w *world) expectWithin(limit time.Duration, moment func(*transfer) time.Time) {
	w.Helper()
	worst := slices.Max(w.waits(moment))
	if w.Logf("the worst wait was %v", worst); worst > limit {
		w.Errorf("that is over %v", limit)
	}
}

// plant has a relay push a batch of new instructions to some validators only.
func (w *world) plant(from *node, verdict byte, to ...*node) chain.Hash {
	item, _ := w.item(verdict)
	payload := batchPayload(Encode(from.index, 0, [][]byte{item}))
	for _, n := range to {
		from.Send(n.index, peer.Batch, payload)
	}
	return digestOf(payload)
}

func digestOf(payload []byte) chain.Hash { return sha256.Sum256(Bare(payload[1:])) }

// node is a state with its transport, verifier and store.
type node struct {
	*world
	index stake.Index
	state *state
	armed time.Time

	paused  bool
	backlog []func(*state) // what came while it was paused
	absent  bool           // from consensus: it never proposes
	sent    int
	checked int
	banned  []stake.Index
	// sockets hold, by sender, what a node that reads slowly has yet to read.
	sockets [][]unread
	// knowsNewKey decides whether newKey instructions can be checked.
	knowsNewKey bool

	disk        map[chain.Hash][]byte
	finals      map[chain.Hash]bool
	finalHeight uint64
}

func (n *node) boot() {
	var s *state
	start := func(_ lane, j job) bool {
		n.after(2*time.Millisecond, func() {
			if n.state == s {
				n.do(func(*state) { j()() })
			}
		})
		return true
	}
	s = newState(Config{Network: n.network, Self: n.index, Transport: n, Verifier: n, Store: n}, start, n.now)
	n.state, n.armed = s, time.Time{}
	n.do(func(s *state) { s.setUplinks(n.network.Uplinks(n.index)[:min(4, len(n.relays))]) })
}

func (n *node) do(step func(*state)) {
	if n.paused {
		n.backlog = append(n.backlog, step)
		return
	}
	s := n.state
	s.now = n.now
	step(s)
	for _, callback := range s.callbacks {
		callback()
	}
	s.callbacks = nil
	if alarm := s.alarm; alarm != n.armed && !alarm.IsZero() {
		n.armed = alarm
		n.after(alarm.Sub(n.now), func() {
			if n.armed == alarm {
				n.armed = time.Time{}
				n.do((*state).tick)
			}
		})
	}
}

func (n *node) resume() {
	n.paused = false
	for _, step := range n.backlog {
		n.do(step)
	}
	n.backlog = nil
}

// kill is a pause that peers hear of, because the sockets close.
func (n *node) kill() {
	n.paused = true
	for _, other := range n.nodes {
		n.after(n.delay(other.index), func() { other.do(func(s *state) { s.linkChanged(n.index, false) }) })
	}
}

// show does what the consensus core does with a block. A leaf gets it from an uplink.
func (n *node) show(block []chain.Hash, from stake.Index) {
	n.do(func(s *state) {
		if live := slices.IndexFunc(s.feed.uplinks, func(u stake.Index) bool { return !n.nodes[u].paused }); live >= 0 {
			from = s.feed.uplinks[live]
		}
		if s.holds(block) == chain.Missing {
			s.fetch(block, from)
		}
	})
}

func (n *node) finalize(height uint64, block []chain.Hash) {
	n.do(func(s *state) {
		for _, digest := range block {
			n.finals[digest] = true
		}
		n.finalHeight = height
		s.retire(height, block)
	})
}

func (n *node) has(digests ...chain.Hash) bool {
	return !slices.ContainsFunc(digests, func(digest chain.Hash) bool { return n.state.shelf.held[digest] == nil })
}

func (n *node) delay(to stake.Index) time.Duration { return oneWay[n.index%3][to%3] * time.Millisecond }

func (n *node) Send(to stake.Index, _ peer.Channel, payload []byte) bool {
	m, cached := n.decoded[&payload[len(payload)-1]]
	if !cached {
		var err error
		if m, err = decodeMessage(payload); err != nil {
			n.Fatalf("validator %d sent %x: %v", n.index, payload, err)
		}
		if m.kind == kindBatch {
			n.decoded[&payload[len(payload)-1]] = m
		}
	}
	if !n.nodes[to].paused {
		n.sent += len(payload)
	}
	if n.lose == nil || !n.lose(n.index, to, m) {
		n.after(n.delay(to), func() { n.nodes[to].arrive(n.index, m, len(payload)) })
	}
	return true
}

func (n *node) arrive(from stake.Index, m message, size int) {
	if n.sockets != nil {
		n.sockets[from] = append(n.sockets[from], unread{m, size})
	} else {
		n.do(func(s *state) { s.receive(from, m) })
	}
}

func (n *node) Handle(peer.Channel, func(stake.Index, []byte)) {}
func (n *node) OnLink(func(stake.Index, bool))                 {}
func (n *node) Ban(peer stake.Index, _ string)                 { n.banned = append(n.banned, peer) }

func (n *node) VerifyAll(encoded [][]byte) error { return errors.Join(n.VerifyEach(encoded)...) }

func (n *node) VerifyEach(encoded [][]byte) []error {
	n.checked += len(encoded)
	faults := make([]error, len(encoded))
	for i, item := range encoded {
		if verdict := item[len(item)-1]; verdict == forged {
			faults[i] = instruction.ErrBadSignature
		} else if verdict == newKey && !n.knowsNewKey {
			faults[i] = instruction.ErrUnknownKey
		}
	}
	return faults
}

func (n *node) PutBatch(digest chain.Hash, data []byte) error {
	n.disk[digest] = data
	return nil
}

func (n *node) Batch(digest chain.Hash) ([]byte, error) {
	if data := n.disk[digest]; data != nil {
		return data, nil
	}
	return nil, errors.New("no such batch")
}

func (n *node) PendingBatches() []chain.Hash {
	digests := slices.SortedFunc(maps.Keys(n.disk), func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.DeleteFunc(digests, func(digest chain.Hash) bool { return n.finals[digest] })
}

func (n *node) Height() uint64 { return n.finalHeight }
