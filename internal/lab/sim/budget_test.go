package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A limit is how often one thing may be sent on one link: so many times at once, and so many more in each second.
type limit struct{ atOnce, perSecond float64 }

// The budget, as docs/specification/protocol.md has it for the default parameters.
var (
	eachVote        = limit{3, 1}
	bundlesOfVotes  = limit{5, 19}
	eachNewsToRelay = limit{26, 9}
	eachNewsToLeaf  = limit{8, 2.3}
	syncs           = limit{16, 8}
	eachRequest     = limit{4, 5}
	eachNotice      = limit{3, 2.5}
)

// A quota is how many messages may be read from one link. Each 4 KB counts for one more.
type quota struct {
	limit
	perHeight float64
}

// The quotas, likewise. The message that uses one up is read too, and may be a quarter of a megabyte.
var (
	fromRelay    = quota{limit{768 + 65, 20}, 24}
	fromLeaf     = quota{limit{384 + 65, 20}, 8}
	fromStranger = quota{limit{96 + 65, 0.5}, 0}
)

// timesUnasked is how often a certificate, a block or a candidate may go to a peer that has asked for nothing.
const timesUnasked = 2

// ownSums allows for a validator so large that its own vote is a certificate, before anyone else's has come.
const ownSums = 4

// checksInAProof are the certificates of a final block.
const checksInAProof = 3

// A budget fails a run in which an honest validator sends, reads or verifies more than the protocol allows.
// The judge of every run also fails one in which it leaves an honest peer unread.
type budget struct {
	*world
	uses      map[item]*use
	questions map[[2]*machine]int
	// seen is what each process has been sent, and checks how many signatures that lets its machine verify.
	seen    map[item]bool
	checks  map[*machine]int
	inboxes map[*link]*inbox
	// proved has the statements whose certificates each machine has verified to catch up in bulk.
	proved map[*machine]map[string]bool
	// awaitsNews gives a relay a block interval in which to send a new guest anything, and so show that it is no stranger.
	awaitsNews bool
}

// An inbox follows what has come on a link, and how much of that has been read.
type inbox struct {
	use
	height uint64
	// entitled is set if it is from a leaf that the relay must serve.
	entitled bool
}

// An item is something that is sent on a link. What says which of its kind it is.
type item struct {
	from, to *process
	kind     reflect.Type
	what     any
}

// A use is a leaky bucket.
type use struct {
	count int
	level float64
	at    time.Duration
}

type ballotOf struct {
	chain.Statement
	signer stake.Index
}

func holdToBudget(w *world) { newBudget(w) }

func newBudget(w *world) *budget {
	b := &budget{world: w, uses: map[item]*use{}, questions: map[[2]*machine]int{}, seen: map[item]bool{}, checks: map[*machine]int{}, inboxes: map[*link]*inbox{}}
	w.screen = func(from, to *process, arrived message) bool {
		if decoded, err := overlay.Decode(arrived.payload); err == nil {
			b.countSent(from, to, decoded, arrived.sentAt)
			b.countChecks(from, to, decoded)
		}
		b.inboxOf(from, to)
		return true
	}
	b.proved = map[*machine]map[string]bool{}
	w.onRead, w.onProof, w.onFinal = b.countRead, b.allowProof, b.allowFinal
	return b
}

// allowFinal lets a validator verify once the proof of a block that its ledger node has fetched in bulk, since it takes none
// on trust. That is a proof of which the ledger node has verified every certificate.
func (b *budget) allowFinal(validator *process, final chain.FinalBlock) {
	proof := final.Finality
	certificates := slices.DeleteFunc([]*chain.Certificate{proof.Validation, proof.Attestation, proof.Seal}, func(c *chain.Certificate) bool { return c == nil })
	cameOtherwise := func(c *chain.Certificate) bool {
		return !b.proved[validator.machine][string(b.network.Message(c.Statement))]
	}
	if first := (item{to: validator, what: final.Height}); !b.seen[first] && !slices.ContainsFunc(certificates, cameOtherwise) {
		b.seen[first] = true
		b.checks[validator.machine] += len(certificates)
	}
}

// allowProof lets a machine verify once each certificate that it fetches in bulk, which no message of consensus brings.
func (b *budget) allowProof(m *machine, statement []byte) {
	if b.proved[m] == nil {
		b.proved[m] = map[string]bool{}
	}
	b.proved[m][string(statement)] = true
}

func (b *budget) countSent(from, to *process, message overlay.Message, at time.Duration) {
	if both, is := message.(*overlay.Combined); is {
		for _, part := range both.Parts() {
			b.countSent(from, to, part, at)
		}
		return
	}
	about, _ := adversary.Subject(message)
	spend := func(what any, most limit) int {
		return b.spend(item{from, to, reflect.TypeOf(message), what}, most, at)
	}
	switch message := message.(type) {
	case *overlay.Votes:
		for _, ballot := range message.Ballots {
			spend(ballotOf{about, ballot.Signer}, eachVote)
		}
		if len(b.judge.bans) == 0 { // The search for a false vote sends the others on in smaller bundles.
			spend(about, bundlesOfVotes)
		}
	case *overlay.Sync, *overlay.Choice:
		b.questions[[2]*machine{from.machine, to.machine}]++
		spend("any kind", syncs)
	case *overlay.BlockRequest:
		b.questions[[2]*machine{from.machine, to.machine}]++
		spend(message.Block, eachRequest)
	case *overlay.Candidate, *overlay.Validated, *overlay.Certified:
		most := eachNewsToLeaf
		if to.relay || b.Changes { // A change makes relays of some leaves before the judge knows it.
			most = eachNewsToRelay
		}
		if times := spend(about, most); from.relay && times > timesUnasked+b.questions[[2]*machine{to.machine, from.machine}] {
			b.fail("%v has sent %v the %T of %v %d times, more than it was asked", from, to, message, about, times)
		}
	case *overlay.Roll:
		spend(message.Votes.Statement, eachNotice)
	case *overlay.CheckIn, *overlay.Nonces, *overlay.Digests, *overlay.Refusal:
		spend(fmt.Sprint(message), eachNotice)
	}
}

// spend returns how often an honest validator has sent the item.
func (b *budget) spend(spent item, most limit, at time.Duration) int {
	if spent.from.faulty {
		return 0
	}
	if b.uses[spent] == nil {
		b.uses[spent] = new(use)
	}
	u := b.uses[spent]
	u.count, u.level, u.at = u.count+1, max(0, u.level-most.perSecond*(at-u.at).Seconds())+1, at
	if u.level > most.atOnce {
		b.fail("%v is over its budget: it has sent %v the %v of %v %d times", spent.from, spent.to, spent.kind, spent.what, u.count)
	}
	return u.count
}

// inboxOf opens one when the link's first message arrives.
func (b *budget) inboxOf(from, to *process) *inbox {
	l := to.link(from.index)
	if b.inboxes[l] == nil {
		b.inboxes[l] = &inbox{entitled: !from.relay && b.relaysOf(from.machine).Has(to.index)}
	}
	return b.inboxes[l]
}

// countRead holds the messages that are read from a link to its quota.
func (b *budget) countRead(from, to *process, size int) {
	l, in, most := to.link(from.index), b.inboxOf(from, to), fromStranger
	if from.relay || b.Changes {
		most = fromRelay
	} else if in.entitled || b.inboxes[l.opposite] != nil { // One that has been sent anything is a guest.
		most = fromLeaf
	}
	height := b.judge.ratified
	in.level = max(0, in.level-most.perSecond*(b.now-in.at).Seconds()-most.perHeight*float64(height-min(height, in.height)))
	in.at, in.height, in.level = b.now, height, in.level+1+float64(size)/4096
	excess := in.level - most.atOnce
	fail := func() { b.fail("%v is over its budget: it has read %.0f messages too many from %v", to, excess, from) }
	switch {
	case excess <= 0 || to.faulty:
	case b.awaitsNews && most == fromStranger && in.level <= fromLeaf.atOnce:
		b.after(b.network.Parameters.BlockInterval.Duration(), func() {
			if b.inboxes[l.opposite] == nil {
				fail()
			}
		})
	default:
		fail()
	}
}

// countChecks lets a validator verify each thing once, however often it comes. Only what is false costs more, and then its sender is banned.
func (b *budget) countChecks(from, to *process, message overlay.Message) {
	caughtUp := min(len(b.proved[to.machine]), checksInAProof*int(b.judge.ratified))
	if done := to.bill.Count[costs.VoteChecks] - caughtUp; done > b.checks[to.machine]+ownSums && !to.faulty && len(b.judge.bans) == 0 {
		b.fail("%v has verified %d signatures, and has had reason to verify %d", to, done, b.checks[to.machine])
	}
	about, _ := adversary.Subject(message)
	allowOnce := func(what any, checks int) {
		if first := (item{to: to, kind: reflect.TypeOf(message), what: what}); !b.seen[first] {
			b.seen[first], b.checks[to.machine] = true, b.checks[to.machine]+checks
		}
	}
	switch message := message.(type) {
	case *overlay.Votes:
		allowOnce(about, 2) // Their sum, and their roll.
		if len(message.Ballots) == 1 && (!from.relay || b.Changes) {
			allowOnce(ballotOf{about, from.index}, 1)
		}
	case *overlay.Certified:
		allowOnce(about, 1)
	case *overlay.Candidate, *overlay.Validated:
		allowOnce(about, 3) // A ticket, and two certificates or the proposer's signature and one.
	case *overlay.Combined:
		for _, part := range message.Parts() {
			b.countChecks(from, to, part)
		}
	case *overlay.Ancestry:
		for _, block := range message.Blocks {
			b.countChecks(from, to, &overlay.Validated{Block: block})
		}
	case *overlay.Roll, *overlay.Readmission, *overlay.Reminder, *overlay.TimeProof:
		b.checks[to.machine]++
	}
}
