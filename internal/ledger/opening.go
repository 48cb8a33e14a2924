package ledger

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// WriteOpening encodes the accounts and positions that a chain starts from, and returns the
// hash by which its genesis file names them. An account that only the holdings name is opened
// too, and accepts nothing unsolicited. Holdings of one asset in one account add up. The order
// of neither list matters.
func WriteOpening(w io.Writer, holdings []Holding, accounts ...Account) ([32]byte, error) {
	known, err := assetsOf(holdings)
	if err != nil {
		return [32]byte{}, err
	}
	founders := map[uint64]*founder{}
	of := func(member uint64) *founder {
		if founders[member] == nil {
			founders[member] = new(founder)
		}
		return founders[member]
	}
	for i := range accounts {
		f := of(accounts[i].Member)
		f.accounts = append(f.accounts, &accounts[i])
	}
	for i := range holdings {
		f := of(holdings[i].Account.Member)
		f.holdings = append(f.holdings, &holdings[i])
	}
	sum := sha256.New()
	e := encoder{bufio.NewWriterSize(io.MultiWriter(w, sum), bufferSize)}
	e.assets(known)
	e.number(len(founders))
	for _, member := range slices.Sorted(maps.Keys(founders)) {
		b, err := founders[member].book(known)
		if err == nil {
			_, err = e.book(member, b)
		}
		if err != nil {
			return [32]byte{}, fmt.Errorf("member %d: %w", member, err)
		}
	}
	err = e.Flush()
	return [32]byte(sum.Sum(nil)), err
}

func assetsOf(holdings []Holding) (*assets, error) {
	codes := map[uint64]bool{}
	for i, holding := range holdings {
		if err := instruction.CheckAsset(holding.Asset); err != nil {
			return nil, fmt.Errorf("holding %d: %w", i, err)
		}
		codes[assetCode(holding.Asset)] = true
	}
	if len(codes) > standardLimits.Assets {
		return nil, fmt.Errorf("holdings: more than %d assets", standardLimits.Assets)
	}
	known := new(assets)
	for _, code := range slices.Sorted(maps.Keys(codes)) {
		known.add(code)
	}
	return known, nil
}

// A founder is one member's part of the opening positions. Taking one member at a time keeps the work in the
// processor's cache.
type founder struct {
	accounts []*Account
	holdings []*Holding
}

func (f *founder) book(known *assets) (*book, error) {
	b := newBook()
	if err := f.openAccounts(&b.accounts); err != nil {
		return nil, err
	}
	entries := make([]entry, len(f.holdings))
	for i, holding := range f.holdings {
		account, _ := b.accounts.find(holding.Account.ID)
		entries[i] = entry{position{account, known.index(assetCode(holding.Asset))}, holding.Quantity}
	}
	slices.SortFunc(entries, func(a, b entry) int { return a.precedes(b.position) - b.precedes(a.position) })
	summed := entries[:0]
	for _, e := range slices.DeleteFunc(entries, func(e entry) bool { return e.quantity == 0 }) {
		if last := len(summed) - 1; last >= 0 && summed[last].position == e.position && e.quantity <= MaxPosition {
			e.quantity, summed = e.quantity+summed[last].quantity, summed[:last]
		}
		if e.quantity > MaxPosition {
			return nil, fmt.Errorf("account %s: quantity: the position is over %d", b.accounts.id(e.account), uint64(MaxPosition))
		}
		summed = append(summed, e)
	}
	if len(summed) > standardLimits.Positions {
		return nil, fmt.Errorf("has more than %d positions", standardLimits.Positions)
	}
	for some := range slices.Chunk(summed, entriesAtOnce) {
		b.extend(some)
	}
	return b, nil
}

// openAccounts opens a founder's accounts, and numbers them in the order of their identifiers.
func (f *founder) openAccounts(into *directory) error {
	ids := make([]string, 0, len(f.accounts)+len(f.holdings))
	for _, account := range f.accounts {
		ids = append(ids, account.ID)
	}
	for _, holding := range f.holdings {
		if len(ids) == 0 || ids[len(ids)-1] != holding.Account.ID {
			ids = append(ids, holding.Account.ID)
		}
	}
	slices.SortFunc(ids, instruction.CompareAccountIDs)
	ids = slices.Compact(ids)
	if len(ids) > standardLimits.Accounts {
		return fmt.Errorf("has more than %d accounts", standardLimits.Accounts)
	}
	into.reserve(len(ids))
	for _, id := range ids {
		if err := instruction.CheckAccountID(id); err != nil {
			return err
		}
		into.add(id)
	}
	for _, account := range f.accounts {
		number, _ := into.find(account.ID)
		into.setUnsolicited(number, into.takesUnsolicited(number) || account.Unsolicited)
	}
	return nil
}
