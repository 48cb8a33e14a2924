// Package statement draws up a member's movements between two final heights, with
// the positions before and after, what failed meanwhile, and what still waits.
//
// Nodes serve only the newest positions. Earlier ones are worked back from
// those by taking away the movements since, each of which has a verified receipt.
package statement

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// An AccountStatement covers the blocks from FromHeight to ToHeight, both included.
// Opening plus Movements is Closing.
type AccountStatement struct {
	Member     uint64 `json:"member,string"`
	FromHeight uint64 `json:"from_height"`
	ToHeight   uint64 `json:"to_height"`
	// Validator is the node on whose word the positions rest.
	Validator string            `json:"validator"`
	Opening   []client.Position `json:"opening"`
	Movements []Movement        `json:"movements"`
	Closing   []client.Position `json:"closing"`
	// Failed are the instructions that ended in those blocks without settling in full.
	Failed []Unsettled `json:"failed"`
	// Waiting are the trades that were open when the statement was drawn, at WaitingHeight.
	Waiting       []Unsettled `json:"waiting"`
	WaitingHeight uint64      `json:"waiting_height"`

	// fates has the instructions of the period so far, by the hash of their terms without the signing time.
	fates map[[sha256.Size]byte]fate
}

// A fate says whether any copy of an instruction has used its ref.
type fate uint8

const (
	wasKeptOut fate = iota + 1
	gotIn
)

// A Movement is one change to one position.
type Movement struct {
	Account string `json:"account"`
	Asset   string `json:"asset"`
	// Quantity is negative for what left the account.
	Quantity     int64     `json:"quantity,string"`
	Height       uint64    `json:"height"`
	Time         time.Time `json:"time"`
	Kind         string    `json:"kind"`
	Ref          string    `json:"ref"`
	Counterparty uint64    `json:"counterparty,string"`
}

// Draw makes the signer's statement. If to is 0, it runs to the newest final height.
func Draw(ctx context.Context, c *client.Client, signer instruction.Signer, from, to uint64) (*AccountStatement, error) {
	newest, err := c.Positions(ctx, signer)
	if err != nil {
		return nil, err
	}
	s := &AccountStatement{Member: signer.Member, FromHeight: max(from, 1), ToHeight: cmp.Or(to, newest.Height), Validator: newest.Validator}
	if s.ToHeight > newest.Height {
		return nil, fmt.Errorf("height %d is not final yet: the newest is %d", s.ToHeight, newest.Height)
	}
	if s.FromHeight > s.ToHeight+1 {
		return nil, fmt.Errorf("it would start at height %d and end at %d", s.FromHeight, s.ToHeight)
	}
	s.Movements, s.Failed, s.fates = []Movement{}, []Unsettled{}, map[[sha256.Size]byte]fate{}
	var later []Movement
	err = c.History(ctx, signer, client.Cursor{Height: s.FromHeight}, newest.Height, func(r *receipt.Receipt, _ client.Cursor) error {
		if r.Height <= s.ToHeight {
			s.note(r)
		} else {
			later = append(later, MovementsOf(r, signer.Member)...)
		}
		return nil
	})
	if err == nil {
		s.Closing, err = before(newest.Positions, later)
	}
	if err == nil {
		s.Opening, err = before(s.Closing, s.Movements)
	}
	if err == nil {
		err = s.listWaiting(ctx, c, signer)
	}
	return s, err
}

// DrawBetween is Draw for the blocks whose times are from one moment up to, and not including, another.
// If that is still to come, it runs to the newest final height. The chain must have passed each of the two moments
// that has passed, since the opening is the closing of the period before.
func DrawBetween(ctx context.Context, c *client.Client, signer instruction.Signer, from, until time.Time) (*AccountStatement, error) {
	for _, moment := range []time.Time{until, from} {
		if moment.After(time.Now()) {
			continue
		}
		if err := awaitBlockFrom(ctx, c, moment); err != nil {
			return nil, err
		}
	}
	last, err := c.LastHeightBefore(ctx, until)
	if err != nil {
		return nil, err
	}
	if last == 0 {
		return nil, fmt.Errorf("the chain has no block before %s", until.UTC().Format(time.RFC3339))
	}
	// This comes second, since a block that is dated before the period may have become final meanwhile.
	before, err := c.LastHeightBefore(ctx, from)
	if err != nil {
		return nil, err
	}
	if from.Before(until) {
		before = min(before, last)
	}
	return Draw(ctx, c, signer, before+1, last)
}

// awaitBlockFrom waits until a block is final that is dated at a moment or later, so that no more can be dated before it.
func awaitBlockFrom(ctx context.Context, c *client.Client, moment time.Time) error {
	const patience, askAgain = time.Minute, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		newest, err := c.Final(ctx)
		if err != nil && ctx.Err() == nil || err == nil && int64(newest.Time) >= moment.UnixMilli() {
			return err
		}
		select {
		case <-time.After(askAgain):
		case <-ctx.Done():
			return fmt.Errorf("more movements may yet be dated before %s, since no later block is known to be final: %w", moment.UTC().Format(time.RFC3339), ctx.Err())
		}
	}
}

// note adds a receipt of the period. A copy that has expired, or has found its ref taken, is no failure if the same
// instruction got in otherwise, with whatever signing time.
func (s *AccountStatement) note(r *receipt.Receipt) {
	s.Movements = append(s.Movements, MovementsOf(r, s.Member)...)
	terms, keptOut := r.Instruction.TermsButStamp(), r.Outcome == instruction.Expired || r.Outcome == instruction.RefUsed
	hash := sha256.Sum256([]byte(terms))
	switch fate := s.fates[hash]; {
	case fate == gotIn && keptOut:
		return
	case fate == wasKeptOut: // This receipt is of a later copy, so the earlier failure no longer counts.
		s.Failed = slices.DeleteFunc(s.Failed, func(u Unsettled) bool { return u.terms == terms })
	}
	if s.fates[hash] = gotIn; !r.Outcome.Refused() {
		return
	}
	failed := unsettled(&r.Instruction, s.Member, r.Outcome, r.Progress)
	failed.Height, failed.Time = r.Height, time.UnixMilli(int64(r.Time)).UTC()
	if keptOut {
		failed.terms, s.fates[hash] = terms, wasKeptOut
	}
	s.Failed = append(s.Failed, failed)
}

// MovementsOf returns what a receipt did to the member's accounts. A matched
// trade has two receipts, and each stands for its sender's side.
func MovementsOf(r *receipt.Receipt, member uint64) (moved []Movement) {
	in := &r.Instruction
	add := func(account instruction.Account, counterparty uint64, securities, cash int64) {
		m := Movement{Account: account.ID, Height: r.Height, Time: time.UnixMilli(int64(r.Time)).UTC(),
			Kind: in.Kind.String(), Ref: in.Ref, Counterparty: counterparty}
		if securities != 0 && account.Member == member {
			m.Asset, m.Quantity = in.ISIN, securities
			moved = append(moved, m)
		}
		if cash != 0 && account.Member == member {
			m.Asset, m.Quantity = in.Currency, cash
			moved = append(moved, m)
		}
	}
	quantity, amount := int64(r.Moved().Quantity), int64(r.Moved().Amount)
	switch in.Kind {
	case instruction.FOP, instruction.DVP:
		add(in.From, in.To.Member, -quantity, amount)
		add(in.To, in.From.Member, quantity, -amount)
	case instruction.Deliver, instruction.DeliverFree:
		add(in.From, in.To.Member, -quantity, amount)
	case instruction.Receive, instruction.ReceiveFree:
		add(in.To, in.From.Member, quantity, -amount)
	case instruction.Pay:
		add(in.From, in.To.Member, 0, -amount)
		add(in.To, in.From.Member, 0, amount)
	case instruction.Coupon, instruction.Repay:
		if r.Outcome == instruction.Paying { // Otherwise it is the ending, which gives back what rounding left.
			amount = -amount
		}
		add(in.From, in.From.Member, 0, amount)
	case instruction.Interest:
		add(in.To, in.By, 0, amount)
	case instruction.Principal:
		add(in.To, in.By, -quantity, amount)
	case instruction.Issue, instruction.Fund:
		add(in.To, in.By, quantity, amount)
	case instruction.Redeem, instruction.Withdraw:
		add(in.From, in.By, -quantity, -amount)
	}
	return moved
}

// before returns the positions that the movements started from. No position can have been negative: if one comes out
// so, a node has lied or left something out.
func before(after []client.Position, moved []Movement) ([]client.Position, error) {
	held := map[client.Position]int64{} // by account and asset
	for _, p := range after {
		held[client.Position{Account: p.Account, Asset: p.Asset}] = int64(p.Quantity)
	}
	for _, m := range moved {
		held[client.Position{Account: m.Account, Asset: m.Asset}] -= m.Quantity
	}
	positions := []client.Position{}
	for _, p := range slices.SortedFunc(maps.Keys(held), func(a, b client.Position) int {
		return cmp.Or(instruction.CompareAccountIDs(a.Account, b.Account), cmp.Compare(a.Asset, b.Asset))
	}) {
		if held[p] < 0 {
			return nil, fmt.Errorf("the nodes' positions and movements of %s in account %s don't add up: ask another node", p.Asset, p.Account)
		}
		p.Quantity = uint64(held[p])
		if p.Quantity > 0 {
			positions = append(positions, p)
		}
	}
	return positions, nil
}
