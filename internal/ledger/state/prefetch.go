package state

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/prefetch"
)

// Finding a position takes three misses of the cache, each of which gives the address of the next: the account's slot,
// its extent and its table. So an instruction takes three steps before its turn, while earlier ones are executed. Each
// step reads what the one before has asked for. None changes a result.

// A guess is the account that Resolve has found for one side of an instruction. It is sure if the identifier fits in a
// slot. One that was not found may yet be opened by an earlier instruction.
type guess struct {
	Party
	found bool
	// book is nil if the member is unknown, or has no account.
	book *Book
	name name
}

// Aim is the first step.
func (u *Update) Aim(p *Prepared) {
	prefetch.Beyond(u.Leaves)
	prefetch.Beyond(u.Places)
	prefetch.Beyond(u.undo.changes)
	u.Assets.indexes.Prefetch(p.Bond)
	u.aim(&p.From, &p.FromGuess)
	u.aim(&p.To, &p.ToGuess)
}

func (u *Update) aim(account *instruction.Account, g *guess) {
	member, known := u.Members.Index(account.Member)
	if g.Party, g.found, g.book = (Party{Member: member}), false, nil; known && u.Books[member].Accounts.Size() > 0 {
		g.book, g.name = u.Books[member], nameOf(account.ID)
		prefetch.Start(&g.book.Accounts.slots[g.book.Accounts.home(g.name.hash)])
	}
}

// Resolve is the second step, which makes the guesses.
func (u *Update) Resolve(p *Prepared) {
	p.FromGuess.resolve()
	p.ToGuess.resolve()
	if p.ToGuess.found && p.Kind == instruction.FOP {
		prefetch.Start(&p.ToGuess.book.Accounts.unsolicited[p.ToGuess.Account/GroupSize])
	}
}

func (g *guess) resolve() {
	if g.book == nil {
		return
	}
	accounts := &g.book.Accounts
	slot := accounts.slots[accounts.candidate(accounts.home(g.name.hash), &g.name)]
	if slot.isEmpty() {
		return
	}
	g.Account, g.found = slot.account(), true
	if g.book.prefetchExtent(g.Account); !g.name.isWhole() {
		prefetch.Start(&accounts.starts[g.Account/GroupSize])
	}
}

// Reach is the last step. Unless the instruction may settle, it leaves the positions alone.
func (u *Update) Reach(p *Prepared, maySettle bool) {
	bond, cash := u.indexesOf(p.Bond, p.Cash)
	if maySettle && p.ToGuess.found {
		prefetch.Beyond(p.ToGuess.book.cells)
	}
	for _, g := range [...]*guess{&p.FromGuess, &p.ToGuess} {
		if g.found && maySettle {
			g.book.table(g.Account).prefetch(bond, cash)
		}
		if g.found && !g.name.isWhole() {
			g.book.Accounts.prefetchText(g.Account)
		}
	}
}

// indexesOf returns the indexes of a trade's two assets, or that of its only one twice.
func (u *Update) indexesOf(bond, cash uint64) (uint32, uint32) {
	if bond == 0 || cash == 0 {
		only := u.Assets.Index(bond | cash)
		return only, only
	}
	return u.Assets.Index(bond), u.Assets.Index(cash)
}

// ReachSupply asks for an asset's supply, once Aim has asked for its index.
func (u *Update) ReachSupply(asset uint64) {
	if index := u.Assets.Index(asset); int(index) < len(u.Supplies) {
		prefetch.Start(&u.Supplies[index])
	}
}

// ResolveExchange and ReachExchange are the last two steps for an exchange whose accounts are known.
func (u *Update) ResolveExchange(seller, buyer Party, bond uint64) {
	u.Assets.indexes.Prefetch(bond)
	u.Books[seller.Member].prefetchExtent(seller.Account)
	u.Books[buyer.Member].prefetchExtent(buyer.Account)
}

func (u *Update) ReachExchange(seller, buyer Party, bond, cash uint64) {
	bondIndex, cashIndex := u.indexesOf(bond, cash)
	u.Books[seller.Member].table(seller.Account).prefetch(bondIndex, cashIndex)
	u.Books[buyer.Member].table(buyer.Account).prefetch(bondIndex, cashIndex)
	if u.reachLead(seller, bondIndex, 0); bondIndex != cashIndex {
		u.reachLead(buyer, cashIndex, 0)
	}
}

// ResolvePosition and ReachPosition are the same for one position.
func (u *Update) ResolvePosition(key PositionKey) { u.Books[key.Member].prefetchExtent(key.Account) }

func (u *Update) ReachPosition(key PositionKey) {
	asset := u.Assets.Index(key.Asset)
	u.Books[key.Member].table(key.Account).prefetch(asset, asset)
	u.reachLead(key.Party, asset, 0)
	u.reachLead(key.Party, asset, OwedFigure)
}

func (b *Book) prefetchExtent(account uint64) {
	if account < uint64(len(b.extents)) {
		prefetch.Start(&b.extents[account])
	}
}

// prefetch asks for the start of the searches for two assets.
func (t table) prefetch(bond, cash uint32) {
	const usualSearch = 4
	if len(t) <= listSize {
		prefetch.Slice(t)
		return
	}
	at := t.home(bond)
	if prefetch.Slice(t[at:min(at+usualSearch, len(t))]); cash != bond {
		prefetch.Start(&t[t.home(cash)])
	}
}

// prefetchText asks for the identifiers of an account's group.
func (d *Directory) prefetchText(account uint64) {
	group, end := account/GroupSize, len(d.text)
	if group+1 < uint64(len(d.starts)) {
		end = int(d.starts[group+1])
	}
	prefetch.Slice(d.text[d.starts[group]:end])
}
