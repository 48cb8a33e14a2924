package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// madeUpTokens returns a token for every place in the first members' books, at a height that a listing has kept.
func madeUpTokens(l *Ledger) (tokens [][]byte) {
	height := must.Get(l.ListPositions(Listing{Member: 1, Limit: 1})).Height
	for member := range uint64(ledgertest.Founders) {
		for account := range uint64(len(ledgertest.Accounts) + 1) {
			for asset := range uint32(4) {
				tokens = append(tokens, (&bookmark{state.Position{Account: account, Asset: asset}, member}).token(height))
			}
		}
	}
	return tokens
}

func TestNoTokenOrPageTellsAnIssuerOfOneAccount(t *testing.T) {
	l, bond := opened(), ledgertest.Bonds[0]
	whole := must.Get(l.ListHolders(Listing{Limit: 100}, bond)).Items
	if len(whole) <= ledgertest.Founders || whole[3].Quantity != state.MaxPosition {
		t.Fatalf("member 3's sum should fill a row, and need another: %v", whole)
	}
	for _, token := range madeUpTokens(l) {
		for _, row := range must.Get(l.ListHolders(Listing{Token: token, Limit: 1}, bond)).Items {
			if !slices.Contains(whole, row) {
				t.Fatalf("the token %x gives %v, where the first page has %v", token, row, whole)
			}
		}
	}
}

func TestNoTokenTellsAUserOfAnotherAccountsPositions(t *testing.T) {
	l, own := opened(), ledgertest.Accounts[1]
	shows := func(account instruction.Account) bool { return account.ID == own }
	var ofOwn [][]byte
	for listing := (Listing{Member: 1, Account: own, Limit: 1}); len(ofOwn) == 0 || listing.Token != nil; {
		listing.Token = must.Get(l.ListPositions(listing)).Next
		ofOwn = append(ofOwn, listing.Token)
	}
	for _, token := range madeUpTokens(l) {
		page := must.Get(l.ListPositions(Listing{Member: 1, Shows: shows, Token: token, Limit: 1}))
		isOwn := slices.ContainsFunc(ofOwn, func(next []byte) bool { return bytes.Equal(next, page.Next) })
		if !isOwn || len(page.Items) > 0 && !shows(page.Items[0].Account) {
			t.Fatalf("the token %x gives %v, and then %x", token, page.Items, page.Next)
		}
	}
}
