package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// stride is how many instructions are prepared together. Execution mostly waits
// for memory, so we load what a whole stride needs before executing any of it, and
// the cache misses overlap.
const stride = 256

// scratch is memory that one block's execution hands on to the next.
type scratch struct {
	window   [stride]prepared
	keys     [stride]RefKey
	searches [2 * stride]search
	written  []byte
	changes  []change
	// fetched keeps the compiler from dropping the loads that warm the cache.
	fetched byte
}

// prepared is an instruction with all that can be worked out before its turn.
type prepared struct {
	instruction.Instruction
	malformed          bool
	key                RefKey
	terms              TermsHash
	bond, cash         uint64 // asset codes
	fromGuess, toGuess guess
	// inHistory says that a committed block has an entry in the ref log under key. If so, committed is the newest such
	// entry.
	inHistory bool
	committed Ref
}

// execution is one block being applied to the top layer.
type execution struct {
	*layer
	ledger  *Ledger
	queues  *queues
	parent  registry
	block   Block
	history History
	leaves  []Leaf
	// source is the index of the instruction that is being executed.
	source       int32
	positions    hash.Hash
	ownsSupplies bool
	// checks counts the amendments that this block has checked in full, against checksPerBlock. anyonesChecks does the
	// same for petitions from instruction.Anyone, against anyonesChecksPerBlock.
	checks, anyonesChecks int
	// givingWay is the work that this block has spent on the trades that due trades give way to.
	givingWay int
	// urgent has the positions that this block has credited, and that a short trade with priority lacks. The trades
	// have been tried out of turn for as much work as outOfTurn says in all, and outOfTurnBy for each member.
	urgent      set[urgentKey]
	outOfTurn   int
	outOfTurnBy map[uint32]int
	// leastNeeds keeps a block from searching one queue for each of many due trades or credits.
	leastNeeds map[positionKey]*leastNeeds
	backlog    backlog
}

func (l *Ledger) begin(block Block, history History) *execution {
	parent, count := l.tip(), len(block.Bodies)
	top := &layer{height: parent.height + 1, time: block.Time, registry: parent.registry}
	top.undo = undoLog{changes: l.scratch.changes, newest: make([]uint32, len(l.books))}
	// The recycled slice is too small, or is far too large after a backlog.
	if room := cap(top.undo.changes); room < 3*count || count > 0 && room > 16*max(count, stride) {
		top.undo.changes = make([]change, 0, 4*count)
	}
	l.scratch.changes, l.scratch.written = nil, l.scratch.written[:0]
	l.layers = append(l.layers, top)
	// leaves gets an eighth more room than there are instructions. That is for the outcomes of open trades from earlier
	// blocks, which this block's instructions may match or let settle.
	return &execution{layer: top, ledger: l, queues: &l.queues, parent: parent.registry, block: block, history: history,
		leaves: make([]Leaf, 0, count+count/8), positions: sha256.New(), outOfTurnBy: map[uint32]int{},
		leastNeeds: map[positionKey]*leastNeeds{}, backlog: newBacklog(parent.register, l.Limits.Work)}
}

func (x *execution) run() error {
	x.moveWindow()
	x.followHeader()
	scratch := &x.ledger.scratch
	for first := 0; first < len(x.block.Bodies); first += stride {
		window := scratch.window[:min(stride, len(x.block.Bodies)-first)]
		if err := x.prepare(window, x.block.Bodies[first:]); err != nil {
			return err
		}
		x.prefetch(window)
		for i := range window {
			if err := x.execute(&window[i], first+i); err != nil {
				return err
			}
		}
		x.hashWritten()
	}
	x.attendToPayouts()
	x.attendToTrades()
	x.hashWritten()
	x.proposeChange()
	return nil
}

func (x *execution) hashWritten() {
	x.positions.Write(x.ledger.scratch.written)
	x.ledger.scratch.written = x.ledger.scratch.written[:0]
}

func (x *execution) digest() [32]byte { return [32]byte(x.positions.Sum(nil)) }

func (x *execution) prepare(window []prepared, bodies [][]byte) error {
	keys := x.ledger.scratch.keys[:len(window)]
	for i := range window {
		p := &window[i]
		p.malformed, p.inHistory = p.ParseBody(bodies[i]) != nil, false
		if !p.malformed {
			p.key, p.terms = FirstKey(p.Sender(), p.Ref), shortHash(p.TermsIn(bodies[i]))
		}
		p.bond, p.cash = assetCode(p.ISIN), assetCode(p.Currency)
		keys[i] = p.key
	}
	return x.history.LookupAll(keys, func(i int, newest Ref) {
		window[i].inHistory, window[i].committed = true, newest
	})
}

// decide carries out an instruction that has not expired, and whose ref is unused.
func (x *execution) decide(p *prepared, body []byte) instruction.Outcome {
	if p.Kind.IsPayout() {
		return x.announce(p, body)
	}
	if p.Scheduled() || p.Kind.OneSided() {
		return x.enter(p, body)
	}
	switch p.Kind {
	case instruction.FOP, instruction.DVP, instruction.Pay:
		return x.transfer(p)
	case instruction.Open:
		return x.open(p)
	case instruction.Cancel:
		return x.cancel(p, body)
	case instruction.Hold, instruction.Release:
		return x.setHeld(p)
	case instruction.Issue, instruction.Fund:
		return x.create(p)
	case instruction.Redeem, instruction.Withdraw:
		return x.destroy(p)
	case instruction.Admit:
		return x.admit(p)
	case instruction.Suspend:
		return x.suspend(p.Subject)
	case instruction.Reinstate:
		return x.reinstate(p.Subject)
	case instruction.ReplaceKey:
		return x.addKey(p.By, p)
	}
	return x.govern(p)
}

// write is the only way in which a block changes a position.
func (x *execution) write(at place, quantity uint64) {
	before := x.ledger.books[at.member].set(at.position, at.hint, quantity)
	x.undo.record(at.member, at.position, before)
	x.saveForPayouts(at, before, quantity)
	x.noteChange(at, quantity > before)
	x.ledger.scratch.written = binary.BigEndian.AppendUint64(x.ledger.scratch.written, quantity)
}
