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
	books, err := emptyBooks(holdings, accounts)
	if err != nil {
		return [32]byte{}, err
	}
	if err := credit(books, holdings, known); err != nil {
		return [32]byte{}, err
	}
	sum := sha256.New()
	e := encoder{bufio.NewWriterSize(io.MultiWriter(w, sum), bufferSize)}
	e.assets(known)
	e.number(len(books))
	for _, member := range slices.Sorted(maps.Keys(books)) {
		if err := e.book(member, books[member]); err != nil {
			return [32]byte{}, err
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

// emptyBooks opens each member's accounts, in the order of their identifiers.
func emptyBooks(holdings []Holding, accounts []Account) (map[uint64]*book, error) {
	named := map[uint64][]Account{}
	for _, account := range accounts {
		named[account.Member] = append(named[account.Member], account)
	}
	for i, holding := range holdings {
		if member := holding.Account.Member; i == 0 || holding.Account != holdings[i-1].Account {
			named[member] = append(named[member], Account{Account: holding.Account})
		}
	}
	books := map[uint64]*book{}
	for member, own := range named {
		slices.SortFunc(own, func(a, b Account) int { return instruction.CompareAccountIDs(a.ID, b.ID) })
		b := newBook()
		for _, account := range own {
			if err := instruction.CheckAccountID(account.ID); err != nil {
				return nil, fmt.Errorf("member %d: %w", member, err)
			}
			number, _ := b.accounts.add(account.ID)
			b.accounts.unsolicited[number] = b.accounts.unsolicited[number] || account.Unsolicited
			if b.accounts.size() > standardLimits.Accounts {
				return nil, fmt.Errorf("member %d has more than %d accounts", member, standardLimits.Accounts)
			}
		}
		books[member] = b
	}
	return books, nil
}

func credit(books map[uint64]*book, holdings []Holding, known *assets) error {
	for i, holding := range holdings {
		b := books[holding.Account.Member]
		account, _ := b.accounts.find(holding.Account.ID)
		at := position{account, known.index(assetCode(holding.Asset))}
		var near hint
		held := b.get(at, &near)
		if holding.Quantity > MaxPosition-held {
			return fmt.Errorf("holding %d: quantity: the position is over %d", i, uint64(MaxPosition))
		}
		b.set(at, near, held+holding.Quantity)
		if b.size > standardLimits.Positions {
			return fmt.Errorf("holding %d: member %d has more than %d positions", i, holding.Account.Member, standardLimits.Positions)
		}
	}
	return nil
}
