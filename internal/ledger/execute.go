package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
)

// stride is how many instructions are prepared together. Execution mostly waits
// for memory, so we load what a whole stride needs before executing any of it, and
// the cache misses overlap.
const stride = 256

// scratch is memory that one block's execution hands on to the next.
type scratch struct {
	window   [stride]prepared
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
	bond, cash         uint64 // asset codes
	fromGuess, toGuess guess
}

// execution is one block being applied to the top layer.
type execution struct {
	*layer
	ledger *Ledger
	queues *queues
	parent registry
	block  Block
	leaves []Leaf
	places []Ref
	// source is the index of the instruction that is being executed.
	source       int32
	positions    hash.Hash
	ownsSupplies bool
	amending     amendments.Block
	// onClock says that the settlement clock is at work, and not an instruction. now is the time of whichever it is.
	// overtaking says that it is an instruction, and that the clock is behind.
	onClock, overtaking bool
	now                 int64
	budget              budget
}

func (l *Ledger) begin(block Block) *execution {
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
	return &execution{layer: top, ledger: l, queues: &l.queues, parent: parent.registry, block: block, places: make([]Ref, 0, count+count/8),
		leaves: make([]Leaf, 0, count+count/8), positions: sha256.New(), now: block.Time, budget: budgetFor(block, l.Limits.Budget)}
}

func (x *execution) run() {
	x.forgetRefs()
	x.runClockTo(blockBegins)
	x.followHeader()
	scratch := &x.ledger.scratch
	for first := 0; first < len(x.block.Bodies); first += stride {
		window := scratch.window[:min(stride, len(x.block.Bodies)-first)]
		prepare(window, x.block.Bodies[first:])
		x.prefetch(window)
		for i := range window {
			x.execute(&window[i], first+i)
		}
		x.hashWritten()
	}
	x.endBlock()
	x.hashWritten()
	x.proposeChange()
}

func (x *execution) hashWritten() {
	x.positions.Write(x.ledger.scratch.written)
	x.ledger.scratch.written = x.ledger.scratch.written[:0]
}

func (x *execution) digest() [32]byte { return [32]byte(x.positions.Sum(nil)) }

func prepare(window []prepared, bodies [][]byte) {
	for i := range window {
		p := &window[i]
		p.malformed = p.ParseBody(bodies[i]) != nil
		p.key, p.bond, p.cash = p.RefKey(), assetCode(p.ISIN), assetCode(p.Currency)
	}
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
	if !x.noteChange(at.figure(), int64(quantity-before)) && quantity > before {
		x.noteCredit(at)
	}
	x.ledger.scratch.written = binary.BigEndian.AppendUint64(x.ledger.scratch.written, quantity)
}
