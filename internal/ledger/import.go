package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// An Importer builds a ledger from plain values, for a chain that continues another. Add to it in the order of its
// methods. What it is given must be a state that a ledger can have: it checks nothing.
type Importer struct {
	file  *genesis.File
	at    *layer
	books []*book
}

// NewImporter starts the state after a block.
func NewImporter(file *genesis.File, height uint64, time int64, roles genesis.Roles, used *refs.Memory) *Importer {
	state := registry{
		members: &members{roles: roles}, assets: new(assets), register: newRegister(), payouts: newPayouts(),
		refs: used, amendments: amendments.New(epoch.First(file)),
	}
	state.register.clock = time
	return &Importer{file: file, at: &layer{height: height, time: time, registry: state}}
}

// AddAsset adds the next bond or currency, with its issuer or cash agent.
func (im *Importer) AddAsset(name string, owner uint64) {
	im.at.assets.add(assetCode(name))
	im.at.assets.owners = append(im.at.assets.owners, owner)
}

// An ImportedMember is a member with its accounts and positions.
type ImportedMember struct {
	ID  uint64
	BIC string
	// Keys are by version, and KeyHeights say when each was brought in.
	Keys                  []instruction.Key
	KeyHeights            []uint64
	Suspended             bool
	SuspendedAt           uint64
	Notice                *Notice
	AssetsMade, ExtraRoom int
	Accounts              []Account
	// Positions are by account and then by asset. None is zero.
	Positions []ImportedPosition
}

// An ImportedPosition names its account and its asset by the order in which they were added.
type ImportedPosition struct {
	Account, Asset uint32
	Quantity       uint64
}

// AddMember adds the next member.
func (im *Importer) AddMember(m ImportedMember) {
	added := member{id: m.ID, bic: m.BIC, suspended: m.Suspended, suspendedAt: m.SuspendedAt, notice: m.Notice, assetsMade: m.AssetsMade, extraRoom: m.ExtraRoom}
	for version, key := range m.Keys {
		added.keys = append(added.keys, memberKey{key: key, height: m.KeyHeights[version]}) // It has no origin, since the genesis lists it.
	}
	im.at.members.add(added)

	b := newBook()
	for _, account := range m.Accounts {
		number, _ := b.accounts.add(account.ID)
		b.accounts.setUnsolicited(number, account.Unsolicited)
	}
	for some := range slices.Chunk(m.Positions, entriesAtOnce) {
		entries := make([]entry, len(some))
		for i, p := range some {
			entries[i] = entry{position{uint64(p.Account), p.Asset}, p.Quantity}
		}
		b.extend(entries)
	}
	im.books = append(im.books, b)
}

// An ImportedTrade is an open instruction, or two that are matched.
type ImportedTrade struct {
	Sides []*instruction.Instruction
	// Request is the Cancel that waits for the other side's, or nil.
	Request *instruction.Instruction
	Step    instruction.Outcome
	// Day is the date on which it was first due.
	Day   instruction.Date
	Total instruction.Movement
	// Revoked are the sides whose revocation of a key has yet to be applied to it.
	Held, Cancelling, Revoked instruction.Sides
}

// AddTrade adds the next open trade. If it is short, the first block tries it again.
func (im *Importer) AddTrade(open ImportedTrade) {
	r, t := im.at.register, im.side(open.Sides[0])
	if len(open.Sides) == 2 {
		t = joined(&t, new(im.side(open.Sides[1])))
	}
	r.numbered++
	t.number, t.step, t.total, t.held, t.cancelling = r.numbered, open.Step, open.Total, open.Held, open.Cancelling
	t.setDay(open.Day, im.file.Calendar())
	if open.Request != nil {
		t.request = new(im.openInstruction(open.Request))
	}
	switch t.step {
	case instruction.AwaitingDate:
		t.awaitDate()
	case instruction.AwaitingSecurities:
		t.lack(t.step, t.leastPart())
	case instruction.AwaitingCash:
		t.lack(t.step, min(t.remaining().Amount, 1)) // A part may need less than the whole. The first try finds out.
	}
	if t.step == instruction.AwaitingSecurities || t.step == instruction.AwaitingCash {
		t.fresh = true
		r.stir(t.lacks(), t.priority)
	}
	im.noteRevocations(&t, open.Revoked)
	r.replace(nil, &t)
}

// noteRevocations has a trade's count of revocations differ from its member's, which is how the ledger knows of one.
func (im *Importer) noteRevocations(t *trade, revoked instruction.Sides) {
	for i, member := range t.members {
		if revoked&t.sidesOf(member) != 0 {
			t.revocations[i], im.at.register.ownShare(member).revoking = math.MaxUint32, 1
		}
	}
}

func (im *Importer) side(in *instruction.Instruction) trade {
	open := im.openInstruction(in)
	return tradeOf(in, open.body, open.newest, im.party(in.From), im.party(in.To), im.file.Calendar())
}

// openInstruction puts an instruction's newest outcome at the chain's origin, where no block has it.
func (im *Importer) openInstruction(in *instruction.Instruction) openInstruction {
	sender, _ := im.at.members.index(in.Sender())
	open := newOpenInstruction(in, in.AppendBody(nil), sender)
	open.newest.Height = im.at.height
	return open
}

func (im *Importer) party(account instruction.Account) party {
	member, _ := im.at.members.index(account.Member)
	number, _ := im.books[member].accounts.find(account.ID)
	return party{member, number}
}

// An ImportedPayout is an open coupon or repayment.
type ImportedPayout struct {
	Terms      *instruction.Instruction
	Step       instruction.Outcome
	Due, Lapse int64
	// Reserved is the cash that it has taken from its payer, and Paid what has gone to holders.
	Reserved uint64
	Paid     instruction.Movement
	// Holders has each account that holds the bond, or has yet to be paid for it.
	Holders []ImportedHolder
}

// An ImportedHolder names its member and its account by the order in which they were added.
type ImportedHolder struct {
	Member, Account uint32
	// Unpaid is the quantity for which it has yet to be paid. Before the record time, that is what it Holds.
	Holds, Unpaid uint64
}

// AddPayout adds the next open payout. One that was paying begins its sweep afresh, and passes over those who were paid.
func (im *Importer) AddPayout(open ImportedPayout) {
	all := im.at.payouts
	all.numbered++
	p := &payout{
		openInstruction: im.openInstruction(open.Terms), terms: *open.Terms, number: all.numbered, payer: im.party(open.Terms.From),
		bond: im.at.assets.index(assetCode(open.Terms.ISIN)), step: open.Step, due: open.Due, lapse: open.Lapse,
		supply: supply{}.plus(open.Paid.Quantity), reserved: open.Reserved, paid: open.Paid,
	}
	for _, holder := range open.Holders {
		if p.supply = p.supply.plus(holder.Unpaid); holder.Unpaid != holder.Holds {
			p.saved.put([1]uint64{party{holder.Member, uint64(holder.Account)}.word()}, holder.Unpaid)
		}
	}
	all.add(p)
}

// Snapshot returns the state. What it writes is an opening state, for a genesis that has a Predecessor.
func (im *Importer) Snapshot() *Snapshot { return newLedger(im.file, im.at, im.books).Snapshot() }

// openImported is Open for such a genesis. The table and the waiting amendments come from the genesis, since they name
// the chain's id, which covers the opening state.
func openImported(file *genesis.File, opening io.Reader, size int64) (*Ledger, error) {
	sum := sha256.New()
	l, _, err := Restore(file, file.Predecessor.Height, io.TeeReader(opening, sum), size)
	if err != nil || genesis.Hash(sum.Sum(nil)) != file.Opening {
		return nil, errors.Join(errors.New("the opening state is not the one that the genesis file names"), err)
	}
	waiting := make([]*epoch.Amendment, len(file.Predecessor.Amendments))
	for i, encoded := range file.Predecessor.Amendments {
		if waiting[i], err = epoch.DecodeAmendment(encoded); err != nil {
			return nil, fmt.Errorf("predecessor.amendments[%d]: %w", i, err)
		}
	}
	l.tip().amendments = amendments.New(epoch.First(file), waiting...)
	l.publishMembership(l.tip())
	return l, nil
}
