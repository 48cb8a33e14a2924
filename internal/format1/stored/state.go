package stored

import (
	"fmt"
	"maps"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A State is the ledger after some block, as plain values. It has only what both a checkpoint and the outcomes can
// tell, so it is the same whichever checkpoint it was worked out from.
type State struct {
	// Members are in the order of their admission, and Assets in that of their creation.
	Members []*Member
	Assets  []*Asset
	Roles   genesis.Roles
	// Payouts are the open ones, oldest first.
	Payouts []*Payout
	// Table is the last that a block's electorate has named.
	Table *format1.Table

	file    *genesis.File
	members map[uint64]*Member
	assets  map[string]*Asset
	trades  trades
	waiting waiting
}

// A Member is all that the ledger knows of one, but for its positions.
type Member struct {
	ID  uint64
	BIC string
	// Keys are by version.
	Keys        []Key
	Suspended   bool
	SuspendedAt uint64
	// Notice is the key that the operators have announced for it, or zero. It can be restored after NoticeUntil.
	Notice      instruction.Key
	NoticeUntil int64
	// AssetsMade counts the assets that it was the first to issue or fund. ExtraRoom is how far payouts have raised its
	// quota of positions.
	AssetsMade, ExtraRoom int
	// Accounts are in the order of their opening.
	Accounts []Account

	index       uint32
	accounts    map[string]uint32
	positions   int
	revocations uint64
}

// A Key is a version of a member's key, with the height that brought it in.
type Key struct {
	Key    instruction.Key
	Height uint64
}

// An Account is an open one.
type Account struct {
	ID          string
	Unsolicited bool
}

// A Holder is an account, by its member's index and its own.
type Holder struct{ Member, Account uint32 }

// An Asset is a bond or a currency.
type Asset struct {
	Name  string
	Owner uint64
	// Positions has none that is zero.
	Positions map[Holder]uint64
}

// A Payout is an open coupon or repayment.
type Payout struct {
	*format1.Instruction
	Step       instruction.Outcome
	Due, Lapse int64
	// Reserved is the cash that it has taken from its payer, and Paid what has gone to holders.
	Reserved uint64
	Paid     instruction.Movement
	// Unpaid is what each holder that has yet to be paid held at the record time. It is nil before that time.
	Unpaid map[Holder]uint64
}

func newState(file *genesis.File) *State {
	return &State{file: file, members: map[uint64]*Member{}, assets: map[string]*Asset{}, trades: trades{byName: map[name]*Trade{}}}
}

func (s *State) addMember(m *Member) {
	m.index, m.accounts = uint32(len(s.Members)), map[string]uint32{}
	s.Members, s.members[m.ID] = append(s.Members, m), m
}

func (s *State) addAsset(name string, owner uint64) {
	asset := &Asset{strings.Clone(name), owner, map[Holder]uint64{}}
	s.Assets, s.assets[asset.Name] = append(s.Assets, asset), asset
}

// open opens an account, or changes its setting.
func (m *Member) open(id string, unsolicited bool) {
	number, found := m.accounts[id]
	if !found {
		id, number = strings.Clone(id), uint32(len(m.Accounts))
		m.Accounts, m.accounts[id] = append(m.Accounts, Account{ID: id}), number
	}
	m.Accounts[number].Unsolicited = unsolicited
}

func (s *State) holder(account instruction.Account) Holder {
	member := s.members[account.Member]
	return Holder{member.index, member.accounts[account.ID]}
}

// add changes a position by a quantity, which wraps round to take some away. A position may be below zero part of the
// way through a netted set.
func (s *State) add(account instruction.Account, asset string, quantity uint64) {
	if quantity == 0 {
		return
	}
	positions, holder := s.assets[asset].Positions, s.holder(account)
	before := positions[holder]
	if before == 0 {
		s.Members[holder.Member].positions++
	}
	if positions[holder] = before + quantity; before+quantity == 0 {
		s.Members[holder.Member].positions--
		delete(positions, holder)
	}
}

func (s *State) move(from, to instruction.Account, asset string, quantity uint64) {
	s.add(from, asset, -quantity)
	s.add(to, asset, quantity)
}

// Enter takes the state to the start of a block: to its table and its time. The block may be an earlier one than the
// state's own, if nothing has happened since.
func (s *State) Enter(block *chain.Header, tables *format1.Tables) error {
	if s.Table == nil || s.Table.Number != block.Electorate.Epoch() {
		if s.Table = tables.Table(block.Electorate.Epoch()); s.Table == nil {
			return fmt.Errorf("height %d needs the handover to epoch %d, which is missing: copy data/handovers from another node", block.Height, block.Electorate.Epoch())
		}
		s.waiting.dropDone(s.Table)
		s.Roles.Operators, s.Roles.OperatorThreshold = nil, s.Table.Threshold
		for _, operator := range s.Table.Operators {
			s.Roles.Operators = append(s.Roles.Operators, operator.Member)
		}
	}
	for _, payout := range s.Payouts {
		s.record(payout, int64(block.Time))
	}
	return nil
}

func (s *State) record(p *Payout, now int64) {
	if p.Record > now {
		p.Unpaid = nil
	} else if p.Unpaid == nil {
		p.Unpaid = maps.Clone(s.assets[p.ISIN].Positions)
	}
}

// Asset returns the bond or currency with a name, or nil.
func (s *State) Asset(name string) *Asset { return s.assets[name] }

// Positions counts those of all members.
func (s *State) Positions() (count int) {
	for _, member := range s.Members {
		count += member.positions
	}
	return count
}
