package mempool

import (
	"bytes"
	"container/heap"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const (
	ms     = time.Millisecond
	second = time.Second
	// members are numbered from 0, and all have a weight of 1 unless a test says otherwise.
	members = 180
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

// world runs many pools on a simulated clock and network, each with one processor for its jobs.
type world struct {
	testing.TB
	network *chain.Network
	relays  []*node // by index
	now     time.Time
	events  events
	serial  uint64
	// lose, if set, decides which messages vanish.
	lose func(from, to stake.Index, payload []byte) bool
	// trace, if set, takes in every message.
	trace hash.Hash
	// schedules has the members whose instructions have one.
	schedules map[uint64]instruction.Schedule
	// encloses has plant and flood put their instructions in one envelope.
	encloses bool
	// shared, if not zero, is the bytes a second of one link that all messages pass through. It is busy until sharedUntil.
	shared      int
	sharedUntil time.Time
	feigning    stake.Set
	suspended   map[uint64]bool
	backlog     ledger.Backlog

	standIn
	// transfers has every instruction, by the number in its ref.
	transfers []*transfer
}

type transfer struct {
	member                         uint64
	encoded                        []byte
	submitted, replicated, ordered time.Time
	refused, final                 bool
	// isBare has its desk send it with no dispatch.
	isBare bool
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

// smallBlocks hold about 10,000 of these tests' instructions, so that filling them is cheap.
func smallBlocks(f *genesis.File) { f.Parameters.MaxBlockBytes = 4 << 20 }

// newWorld has so many relays of equal stake, and a chain that has begun.
func newWorld(t testing.TB, relays int, adjustments ...func(*genesis.File)) *world {
	w := newStalledWorld(t, relays, adjustments...)
	w.canvass(0, w.now.Add(w.interval()))
	w.schedule(w.now.Add(w.interval()))
	return w
}

// newStalledWorld makes no blocks. One more validator, the last, is a leaf.
func newStalledWorld(t testing.TB, relays int, adjustments ...func(*genesis.File)) *world {
	found := func(f *genesis.File) {
		f.Parameters.MinimumRelays = uint32(relays)
		for id := range uint64(members) {
			f.Members = append(f.Members, genesis.Member{ID: id, Key: genesis.Key{1}})
		}
	}
	stakes := append(slices.Repeat([]uint64{1_000_000}, relays), 1)
	w := &world{TB: t, network: chaintest.New(t, stakes, slices.Insert(adjustments, 0, found)...).Network, now: epoch}
	for index := range stake.Index(relays) {
		w.relays = append(w.relays, &node{world: w, index: index, disk: map[chain.Hash][]byte{}, finals: map[chain.Hash]bool{}})
		w.relays[index].boot()
	}
	return w
}

func (w *world) interval() time.Duration { return w.network.Parameters.BlockInterval.Duration() }

func (w *world) after(delay time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(max(delay, 0)), w.serial, run})
}

func (w *world) run(duration time.Duration) {
	end := w.now.Add(duration)
	for len(w.events) > 0 && !w.events[0].at.After(end) {
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.run()
	}
	w.now = end
}

// until runs the world until a condition holds, and fails if that takes over the limit.
func (w *world) until(limit time.Duration, what string, condition func() bool) {
	w.Helper()
	for began := w.now; !condition(); w.run(10 * ms) {
		if w.now.Sub(began) >= limit {
			w.Fatalf("not within %v of simulated time: %s", limit, what)
		}
	}
}

// makeUp makes an instruction of about the size of a real one.
func (w *world) makeUp(member uint64, verdict byte) *transfer {
	const digits = "0123456789abcdef"
	ref, number := make([]byte, 7), len(w.transfers)
	for i := range ref {
		ref[i] = digits[number>>(4*i)&15]
	}
	in := instruction.Instruction{
		Kind: instruction.FOP, Ref: string(ref), Expiry: 1, ISIN: "US0378331005", Quantity: 1,
		From: instruction.Account{Member: member, ID: "0"}, To: instruction.Account{Member: member, ID: "1"},
		Schedule: w.schedules[member], Signatures: []instruction.Signature{{Member: member}},
	}
	t := &transfer{member: member, encoded: in.Encode(), submitted: w.now}
	t.encoded[len(t.encoded)-1] = verdict
	w.transfers = append(w.transfers, t)
	return t
}

func (w *world) makeUpMany(member uint64, count int) (transfers []*transfer) {
	for range count {
		transfers = append(transfers, w.makeUp(member, sound))
	}
	return transfers
}

// enclose returns the envelope of two or more of a member's transfers.
func (w *world) enclose(transfers ...*transfer) *transfer {
	encoded := binary.AppendUvarint([]byte{0}, uint64(len(transfers)))
	for _, t := range transfers {
		body, _ := instruction.Split(t.encoded)
		encoded = wire.AppendBytes(encoded, body)
	}
	return &transfer{member: transfers[0].member, encoded: append(encoded, []byte{16 + 63: sound}...), submitted: w.now}
}

func (w *world) transferOf(ref []byte) *transfer {
	number := 0
	for i, digit := range ref[:7] {
		number |= bytes.IndexByte([]byte("0123456789abcdef"), digit) << (4 * i)
	}
	return w.transfers[number]
}

// submit sends one new instruction, of each member in turn.
func (w *world) submit(to *node) *transfer {
	t := w.makeUp(uint64(len(w.transfers)%(members-10)), sound)
	to.submit(t)
	return t
}

// load spreads submissions evenly over time and over some relays.
func (w *world) load(perSecond int, duration time.Duration, to ...*node) {
	end, count := w.now.Add(duration), 0
	var next func()
	next = func() {
		w.submit(to[count%len(to)])
		count++
		if w.now.Before(end) {
			w.after(second/time.Duration(perSecond), next)
		}
	}
	w.after(0, next)
}

func replicated(t *transfer) time.Time { return t.replicated }
func inBlock(t *transfer) time.Time    { return t.ordered }

// waits returns the sorted times from submission until a moment, and fails if one never came.
func (w *world) waits(transfers []*transfer, moment func(*transfer) time.Time) (waits []time.Duration) {
	w.Helper()
	for i, t := range transfers {
		if moment(t).IsZero() {
			w.Fatalf("transfer %d of %d, submitted at %v, is stranded (refused: %v)", i, len(transfers), t.submitted.Sub(epoch), t.refused)
		}
		waits = append(waits, moment(t).Sub(t.submitted))
	}
	slices.Sort(waits)
	return waits
}

func (w *world) expectWithin(limit time.Duration, transfers []*transfer, moment func(*transfer) time.Time) {
	w.Helper()
	worst := slices.Max(w.waits(transfers, moment))
	w.Logf("the worst wait was %v", worst)
	if worst > limit {
		w.Errorf("that is over %v", limit)
	}
}

// plant has a relay send a batch of so many new instructions to some others only.
func (w *world) plant(from *node, count int, verdict byte, to ...*node) chain.Hash {
	var transfers []*transfer
	for range count {
		transfers = append(transfers, w.makeUp(members-1, verdict))
	}
	if w.encloses {
		transfers = []*transfer{w.enclose(transfers...)}
	}
	payload, digest := w.batchOf(from, transfers...)
	from.sendTo(payload, to...)
	return digest
}

// node is a pool with its network, processor, verifier and store.
type node struct {
	catchingUp bool
	*world
	index  stake.Index
	pool   *Pool
	health *health.View
	armed  time.Time
	// twin is its validator's other ledger node, or nil.
	twin *node

	paused bool
	// absent keeps it from proposing.
	absent bool
	// isBehind keeps the chain's events from it, in unheard.
	isBehind bool
	unheard  []func(*node)
	// slowness multiplies what its jobs cost, beyond once.
	slowness  time.Duration
	busyUntil time.Time
	// egress, if not zero, is the bytes that it can send in a second.
	egress       int
	sendingUntil time.Time

	made, sentBytes, sentMessages, checked, verifications, changes int
	banned                                                         []stake.Index
	alarm                                                          error
	knowsNewKey                                                    bool

	// unread has the relays that it has left unread, and until when. What they send meanwhile is lost.
	unread map[stake.Index]time.Time

	disk        map[chain.Hash][]byte
	finals      map[chain.Hash]bool
	finalHeight uint64
	// slowBy is how slow a poll has shown its clock to be.
	slowBy time.Duration
}

func (n *node) boot() {
	n.health, n.armed, n.paused = new(health.View), time.Time{}, false
	n.unread = map[stake.Index]time.Time{}
	n.pool = New(Config{
		Network: n.network, Self: n.index, Final: n.finalHeight, FinalTime: uint64(epoch.UnixMilli()),
		Seed: 1, Health: n.health, Jobs: n, Peers: n, Roster: n, Verifier: n, Store: n,
		Answered:    func(in *instruction.Instruction) bool { return len(in.Ref) == 7 && n.transferOf([]byte(in.Ref)).final },
		Changed:     func(time.Time) { n.changes++ },
		CatchingUp:  func(time.Time) bool { return n.catchingUp },
		Congested:   n.congested,
		Backlog:     func() ledger.Backlog { return n.backlog },
		MayDispatch: func(member, _ uint64) bool { return !n.suspended[member] },
		TrueTime:    func(now time.Time) time.Time { return now.Add(n.slowBy) },
		Forged:      func(_ *chain.Block, fault error) { n.alarm = fault },
	}, n.now)
	n.do(func() {})
}

// do runs one event on the node's loop.
func (n *node) do(event func()) {
	if n.paused {
		return
	}
	event()
	if deadline := n.pool.Deadline(); !deadline.IsZero() && deadline != n.armed {
		n.armed = deadline
		n.after(deadline.Sub(n.now), func() {
			if n.armed == deadline {
				n.armed = time.Time{}
				n.do(func() { n.pool.Tick(n.now) })
			}
		})
	}
}

func (n *node) submit(t *transfer) {
	n.do(func() {
		err := n.pool.Submit(n.now, ledgertest.Envelopes(n.dispatched(t, n.index)), func() {
			if t.replicated.IsZero() {
				t.replicated = n.now
			}
		})
		t.refused = errors.Is(err, ErrOverloaded)
	})
}

// insist submits transfers as a desk does, in their order, and tries again while the relay refuses.
func (n *node) insist(transfers []*transfer, taken func(*transfer)) {
	for i, t := range transfers {
		if n.submit(t); t.refused {
			n.after(250*ms, func() { n.insist(transfers[i:], taken) })
			return
		}
		taken(t)
	}
}

func (n *node) has(digests ...chain.Hash) bool {
	return !slices.ContainsFunc(digests, func(digest chain.Hash) bool { return n.pool.Get(digest) == nil })
}

func (n *node) fetch(block *chain.Block, from *node) {
	n.do(func() { n.pool.Fetch(n.now, block, from.index) })
}

func (n *node) delay(to stake.Index) time.Duration { return oneWay[n.index%3][to%3] * ms }

func (n *node) sendTo(payload []byte, to ...*node) {
	for _, other := range to {
		if other != n {
			n.Send(other.index, payload)
		}
	}
}

func (n *node) Send(to stake.Index, payload []byte) bool {
	if int(to) >= len(n.relays) || to == n.index && n.twin == nil {
		return false
	}
	n.sentBytes, n.sentMessages = n.sentBytes+len(payload), n.sentMessages+1
	if n.trace != nil {
		n.trace.Write(append(binary.AppendVarint([]byte{byte(n.index), byte(to)}, n.now.UnixNano()), payload...))
	}
	if n.lose != nil && n.lose(n.index, to, payload) {
		return true
	}
	queued, receiver := max(n.sendingUntil.Sub(n.now), 0), n.relays[to]
	if to == n.index {
		receiver = n.twin
	}
	if n.egress > 0 {
		queued += second * time.Duration(len(payload)) / time.Duration(n.egress)
		n.sendingUntil = n.now.Add(queued)
	}
	if n.shared > 0 {
		n.sharedUntil = timer.Later(n.sharedUntil, n.now).Add(second * time.Duration(len(payload)) / time.Duration(n.shared))
		queued = n.sharedUntil.Sub(n.now)
	}
	n.after(queued+n.delay(to), func() {
		receiver.do(func() {
			if n.now.Before(receiver.unread[n.index]) {
				return
			}
			receiver.health.Heard(n.index, n.now)
			receiver.pool.Receive(n.now, n.index, payload)
		})
	})
	return true
}

func (n *node) congested(relay stake.Index) bool {
	at := slices.IndexFunc(n.relays, func(other *node) bool { return other.index == relay })
	if at < 0 || n.relays[at] == n {
		return false
	}
	queued := timer.Later(n.sharedUntil, timer.Later(n.sendingUntil, n.relays[at].sendingUntil)).Sub(n.now)
	return queued > 100*ms || n.feigning.Has(relay)
}

func (n *node) Region(relay stake.Index) string { return string(rune('a' + relay%3)) }

func (n *node) Sign(message []byte) []byte { return signatureOf(n.index, message) }

func (n *node) Verify(all ...Signature) bool {
	return !slices.ContainsFunc(all, func(s Signature) bool { return !bytes.Equal(s.Bytes, signatureOf(s.Signer, s.Message)) })
}

func signatureOf(signer stake.Index, message []byte) []byte {
	sum := sha512.Sum512(binary.BigEndian.AppendUint32(slices.Clone(message), uint32(signer)))
	return sum[:]
}

func (n *node) Ban(peer stake.Index, _ string) { n.banned = append(n.banned, peer) }

func (n *node) Pause(peer stake.Index, length time.Duration) { n.unread[peer] = n.now.Add(length) }

func (n *node) Start(j job.Job) {
	pool, took := n.pool, max(n.busyUntil.Sub(n.now), 0)+j.Cost*(1+n.slowness)
	n.busyUntil = n.now.Add(took)
	n.after(took, func() {
		n.do(func() {
			if n.pool == pool && j.Work() == nil && j.Done != nil {
				j.Done(n.now)
			}
		})
	})
}

func (n *node) VerifyEnvelopes(all ...*instruction.Envelope) error {
	n.checked, n.verifications = n.checked+len(all), n.verifications+1
	for _, e := range all {
		if verdict := e.Seal[len(e.Seal)-1]; verdict == forged {
			return instruction.ErrBadSignature
		} else if verdict == newKey && !n.knowsNewKey {
			return instruction.ErrUnknownKey
		}
	}
	return nil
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

// dispatched returns a transfer as its desk sends it to a relay. Nobody checks the dispatch's signature.
func (w *world) dispatched(t *transfer, relay stake.Index) []byte {
	if t.isBare {
		return t.encoded
	}
	w.serial++
	fields := wire.AppendUvarints([]byte{0, 0}, t.member, 0, uint64(w.now.UnixMilli()), uint64(relay)+1)
	return slices.Concat(binary.BigEndian.AppendUint64(fields, w.serial), make([]byte, 56), t.encoded)
}

// signedBatch returns a batch that a relay has signed for a slot.
func (w *world) signedBatch(slot Slot, envelopes ...[]byte) []byte {
	return WithSignature(Encode(slot.relay(), slot.Serial(), envelopes), w.network.ID, w.relays[slot.relay()].Sign)
}

// nextSlot goes round a relay's express lane, from the end that its own pool uses last.
func (n *node) nextSlot() Slot {
	n.made++
	return NewSlot(n.pool.lanes.round, n.index, false, n.pool.limits.slots-1-(n.made-1)%n.pool.limits.slots)
}

// batchOf makes the push of a batch in a relay's express lane.
func (w *world) batchOf(batcher *node, transfers ...*transfer) (payload []byte, digest chain.Hash) {
	var envelopes [][]byte
	for _, t := range transfers {
		envelopes = append(envelopes, t.encoded)
	}
	batch := w.signedBatch(batcher.nextSlot(), envelopes...)
	return PushOf(nil, batch), sha256.Sum256(Unsigned(batch))
}

// plantMany gives some relays batches whatever room their lanes have, as if a candidate had named them.
func (w *world) plantMany(batches, size int, from *node, to ...*node) (digests []chain.Hash) {
	for range batches {
		transfers := w.makeUpMany(members-1, size)
		if w.encloses {
			transfers = []*transfer{w.enclose(transfers...)}
		}
		payload, digest := w.batchOf(from, transfers...)
		w.give(payload, to...)
		digests = append(digests, digest)
	}
	return digests
}

func (w *world) give(payload []byte, to ...*node) {
	batch := must.Get(Decode(PeekAt(payload).Batches[0]))
	for _, n := range to {
		n.do(func() {
			n.pool.now = w.now
			n.pool.found([]*Batch{batch}, n.finalHeight+1)
		})
	}
}

func (n *node) holds(t *transfer) bool {
	body, _ := instruction.Split(t.encoded)
	return n.pool.shelf.byEnvelope[keyOf(body)] != nil
}

func hasBatches(payload []byte) bool { return len(PeekAt(payload).Batches) > 0 }

// every calls do now, and then again and again for a while.
func (w *world) every(period, duration time.Duration, do func()) {
	for at := time.Duration(0); at < duration; at += period {
		w.after(at, do)
	}
}

// expectDrained checks that nothing is left in memory once the load has stopped.
func (w *world) expectDrained() {
	w.Helper()
	w.run((lifetime + 4) * w.interval())
	for _, n := range w.relays {
		p := n.pool
		left := []int{
			len(p.submissions.byKey), len(p.submissions.queue), p.submissions.memory.total, p.submissions.held.total, p.submissions.instructions, p.batched.total, len(p.shelf.byDigest),
			len(p.shelf.byEnvelope), p.lanes.load, len(p.lanes.waiting), p.checker.waitingLoad, len(p.fetcher.fetches), len(p.spreader.flights), len(n.banned),
		}
		if !n.paused && (slices.Max(left) != 0 || slices.Min(left) != 0 || !p.Deadline().IsZero()) {
			w.Errorf("relay %d is left with %v, and a deadline of %v", n.index, left, p.Deadline())
		}
	}
}
