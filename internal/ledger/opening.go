package ledger

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/hashtable"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
)

// Account is an open account.
type Account struct {
	instruction.Account
	// Unsolicited says that other members may deliver it bonds that its own member has not signed for.
	Unsolicited bool
}

// WriteOpening encodes the accounts and positions that a chain starts from, and returns the
// hash by which its genesis file names them. An account that only the holdings name is opened
// too, and accepts nothing unsolicited. Holdings of one asset in one account add up. The order
// of neither list matters.
func WriteOpening(w io.Writer, holdings []Holding, accounts ...Account) ([32]byte, error) {
	return WriteOpeningWithUnits(w, nil, holdings, accounts...)
}

// WriteOpeningWithUnits also enters the units of some of the holdings' bonds in the register. Without any, the bytes are
// those that every release reads.
func WriteOpeningWithUnits(w io.Writer, units []Unit, holdings []Holding, accounts ...Account) ([32]byte, error) {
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
	e, out := codec.NewEncoder(), io.MultiWriter(w, sum)
	state.EncodeAssets(e, known)
	e.Number(len(founders))
	for _, member := range slices.Sorted(maps.Keys(founders)) {
		b, err := founders[member].book(known)
		if err == nil {
			state.EncodeBook(e, member, b)
			_, err = e.WriteTo(out)
		}
		if err != nil {
			return [32]byte{}, fmt.Errorf("member %d: %w", member, err)
		}
	}
	if err := encodeUnits(e, units, known); err != nil {
		return [32]byte{}, err
	}
	_, err = e.WriteTo(out)
	return [32]byte(sum.Sum(nil)), err
}

func assetsOf(holdings []Holding) (*state.Assets, error) {
	const ahead = 16
	var met hashtable.Table
	var codes []uint64
	for i := range holdings {
		if i+ahead < len(holdings) {
			met.Prefetch(state.AssetCode(holdings[i+ahead].Asset))
		}
		if err := instruction.CheckAsset(holdings[i].Asset); err != nil {
			return nil, fmt.Errorf("holding %d: %w", i, err)
		}
		if code := state.AssetCode(holdings[i].Asset); met.Get(code) == 0 {
			met.Set(code, 1)
			codes = append(codes, code)
		}
	}
	if len(codes) > state.StandardLimits.Assets {
		return nil, fmt.Errorf("holdings: more than %d assets", state.StandardLimits.Assets)
	}
	known := new(state.Assets)
	for _, code := range slices.Sorted(slices.Values(codes)) {
		known.Add(code)
	}
	return known, nil
}

// A founder is one member's part of the opening positions. Taking one member at a time keeps the work in the
// processor's cache.
type founder struct {
	accounts []*Account
	holdings []*Holding
}

func (f *founder) book(known *state.Assets) (*state.Book, error) {
	b := state.NewBook()
	if err := f.openAccounts(&b.Accounts); err != nil {
		return nil, err
	}
	entries := make([]state.Entry, len(f.holdings))
	for i, holding := range f.holdings {
		account, _ := b.Accounts.Find(holding.Account.ID)
		entries[i] = state.Entry{Position: state.Position{Account: account, Asset: known.Index(state.AssetCode(holding.Asset))}, Quantity: holding.Quantity}
	}
	slices.SortFunc(entries, func(a, b state.Entry) int { return a.Compare(b.Position) })
	summed := entries[:0]
	for _, e := range slices.DeleteFunc(entries, func(e state.Entry) bool { return e.Quantity == 0 }) {
		if last := len(summed) - 1; last >= 0 && summed[last].Position == e.Position && e.Quantity <= MaxPosition {
			e.Quantity, summed = e.Quantity+summed[last].Quantity, summed[:last]
		}
		if e.Quantity > MaxPosition {
			return nil, fmt.Errorf("account %s: quantity: the position is over %d", b.Accounts.ID(e.Account), uint64(MaxPosition))
		}
		summed = append(summed, e)
	}
	if len(summed) > state.StandardLimits.Positions {
		return nil, fmt.Errorf("has more than %d positions", state.StandardLimits.Positions)
	}
	for some := range slices.Chunk(summed, state.EntriesAtOnce) {
		b.Extend(some)
	}
	return b, nil
}

// openAccounts opens a founder's accounts, and numbers them in the order of their identifiers.
func (f *founder) openAccounts(into *state.Directory) error {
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
	if len(ids) > state.StandardLimits.Accounts {
		return fmt.Errorf("has more than %d accounts", state.StandardLimits.Accounts)
	}
	into.Reserve(len(ids))
	for _, id := range ids {
		if err := instruction.CheckAccountID(id); err != nil {
			return err
		}
		if instruction.IsKeptForPledges(id) {
			return fmt.Errorf("account %q: only a pledge opens one of that name", id)
		}
		into.Add(id)
	}
	for _, account := range f.accounts {
		number, _ := into.Find(account.ID)
		into.SetUnsolicited(number, into.TakesUnsolicited(number) || account.Unsolicited)
	}
	return nil
}
