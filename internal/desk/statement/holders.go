package statement

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const (
	holdersFormat = "tidewater holders 1"
	// membersAtOnce is how many members' books are read side by side.
	membersAtOnce = 4
)

// Holders are all the accounts that held an asset at the moment when a TOTAL of it was executed. Each is proven by its
// member's statement and history. No position is negative, so that they add up to the total proves that none is missing.
type Holders struct {
	Asset   string    `json:"asset"`
	Height  uint64    `json:"height"`
	Time    time.Time `json:"block_time"`
	Total   uint64    `json:"total,string"`
	Holders []Holder  `json:"holders"`
	// Epoch is that of the oldest stake table which vouches for a part of it.
	Epoch uint32 `json:"-"`

	total *receipt.Receipt
	parts []*holdings
}

// A Holder is an account, and how much it holds in minor units.
type Holder struct {
	Member   uint64 `json:"member,string"`
	Account  string `json:"account"`
	Quantity uint64 `json:"quantity,string"`
}

// holdings carry one member's positions from the block of its statement to a TOTAL, which may be earlier or later.
type holdings struct {
	Statement json.RawMessage `json:"statement"`
	// Between has the history from the earlier of the two blocks to the later. Within has the TOTAL's block again, with
	// the receipts that give each outcome's place in it.
	Between []savedPage `json:"between"`
	Within  []savedPage `json:"within"`

	total          *receipt.Receipt
	member, height uint64
	epoch          uint32
	held           map[string]int64
}

// A stretch is the part of a member's history that one of the lists of pages covers.
type stretch struct {
	pages       *[]savedPage
	detail      receipt.Detail
	first, last uint64
}

func (h *holdings) start(total *receipt.Receipt, s *receipt.Statement) []stretch {
	h.total, h.member, h.height, h.epoch, h.held = total, s.Member, s.Height, s.Epoch, map[string]int64{}
	for _, p := range s.Positions {
		if p.Asset == total.Instruction.Asset {
			h.held[p.Account] = int64(p.Quantity)
		}
	}
	return []stretch{
		{&h.Between, receipt.Outcomes, min(s.Height, total.Height) + 1, max(s.Height, total.Height)},
		{&h.Within, receipt.Receipts, total.Height, total.Height},
	}
}

// add counts a page's movements, and reports whether the page ends its stretch.
func (h *holdings) add(page *receipt.FeedPage, of stretch) (isLast bool, _ error) {
	if err := page.CheckWhole(h.member); err != nil {
		return false, err
	}
	h.epoch = min(h.epoch, page.Head.Electorate.Epoch())
	for _, o := range page.Outcomes {
		isWithin := o.Height == h.total.Height
		if o.Height > of.last || isWithin != (of.detail == receipt.Receipts) {
			continue
		} else if isWithin && o.IsByHistory() {
			return false, errors.New("page: an outcome lacks its place in the block")
		}
		isCounted, counts := o.Height <= h.height, o.Height < h.total.Height || isWithin && o.Order < h.total.Order
		for _, m := range MovementsOf(o.Receipt, h.member) {
			switch {
			case m.Asset != h.total.Instruction.Asset || counts == isCounted:
			case counts:
				h.held[m.Account] += m.Quantity
			default:
				h.held[m.Account] -= m.Quantity
			}
		}
	}
	return page.Complete.Height >= of.last, nil
}

// DrawHolders has a supervisor send a TOTAL of an asset, and finds the accounts that make it up.
func DrawHolders(ctx context.Context, c *client.Client, supervisor instruction.Signer, asset string) (*Holders, error) {
	total, err := askTotal(ctx, c, supervisor, asset)
	if err != nil {
		return nil, err
	}
	members, err := c.Members(ctx)
	if err != nil {
		return nil, err
	}
	parts := make([]*holdings, len(members))
	group, ctx := errgroup.WithContext(client.AsSupervisor(ctx, supervisor))
	group.SetLimit(membersAtOnce)
	for i, member := range members {
		group.Go(func() (err error) {
			if parts[i], err = readHoldings(ctx, c, instruction.Signer{Member: member.ID}, total); err != nil {
				return fmt.Errorf("member %d: %w", member.ID, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return addUp(total, slices.DeleteFunc(parts, func(h *holdings) bool { return h == nil }))
}

func askTotal(ctx context.Context, c *client.Client, supervisor instruction.Signer, asset string) (*receipt.Receipt, error) {
	ref, err := c.NewRef(ctx)
	if err != nil {
		return nil, err
	}
	in := &instruction.Instruction{Kind: instruction.Total, By: supervisor.Member, Ref: supervisor.OwnRef(ref), Expiry: time.Now().Add(client.DefaultLife).UnixMilli()}
	in.Asset, in.Checked = asset, client.MadeUpAt(in.Ref)
	ending, err := c.Transfer(ctx, in, supervisor)
	if err != nil {
		return nil, err
	} else if ending.Outcome != instruction.Settled {
		return nil, fmt.Errorf("the total of %s was refused: %v", asset, ending.Outcome)
	}
	return ending.Receipt, nil
}

// readHoldings returns nil if the member holds none of the asset.
func readHoldings(ctx context.Context, c *client.Client, member instruction.Signer, total *receipt.Receipt) (*holdings, error) {
	s, err := c.Statement(ctx, member, 1)
	if err != nil {
		return nil, err
	}
	h, errDone := new(holdings), errors.New("done")
	for _, of := range h.start(total, s) {
		request := client.FeedRequest{From: receipt.Cursor{Height: of.first}, Detail: of.detail, OfThisChain: true, Follow: true}
		err := c.Feed(ctx, member, request, func(page *receipt.FeedPage) error {
			finality, encoded := page.Parts()
			*of.pages = append(*of.pages, savedPage{finality, encoded})
			isLast, err := h.add(page, of)
			if isLast {
				return errDone
			}
			return err
		})
		if !errors.Is(err, errDone) {
			return nil, err
		}
	}
	for _, quantity := range h.held {
		if quantity != 0 {
			h.Statement, err = s.MarshalJSON()
			return h, err
		}
	}
	return nil, nil
}

func (h *holdings) verify(verifier *receipt.Verifier, total *receipt.Receipt) error {
	s, err := verifier.VerifyStatement(h.Statement)
	if err != nil {
		return err
	}
	for _, of := range h.start(total, s) {
		next, isLast := receipt.Cursor{Height: of.first, Restarts: len(verifier.Restarts())}, false
		for _, saved := range *of.pages {
			page, err := verifier.OpenFeed(saved.Finality, saved.Page, next, of.detail)
			if err != nil {
				return err
			}
			if isLast, err = h.add(page, of); err != nil {
				return err
			}
			next = page.Next
		}
		if !isLast {
			return fmt.Errorf("member %d's pages end before height %d", h.member, of.last)
		}
	}
	return nil
}

func addUp(total *receipt.Receipt, parts []*holdings) (*Holders, error) {
	all := &Holders{Asset: total.Instruction.Asset, Height: total.Height, Time: timeAt(total.Time), Holders: []Holder{},
		Total: total.Progress.Total.Quantity + total.Progress.Total.Amount, Epoch: total.Electorate.Epoch(), total: total, parts: parts}
	slices.SortFunc(parts, func(a, b *holdings) int { return cmp.Compare(a.member, b.member) })
	missing := all.Total
	for i, h := range parts {
		if i > 0 && h.member == parts[i-1].member {
			return nil, fmt.Errorf("member %d is counted twice", h.member)
		}
		first := len(all.Holders)
		for account, quantity := range h.held {
			if uint64(quantity) > missing {
				return nil, fmt.Errorf("the holdings are more than the total, or member %d's account %s is below zero", h.member, account)
			} else if quantity > 0 {
				all.Holders, missing = append(all.Holders, Holder{h.member, account, uint64(quantity)}), missing-uint64(quantity)
			}
		}
		slices.SortFunc(all.Holders[first:], func(a, b Holder) int { return instruction.CompareAccountIDs(a.Account, b.Account) })
		all.Epoch = min(all.Epoch, h.epoch)
	}
	if missing > 0 && instruction.IsCurrency(all.Asset) {
		return nil, fmt.Errorf("%s %s of the total is in no account, as happens while a coupon or a repayment is being paid: ask again", instruction.FormatAmount(all.Asset, missing), all.Asset)
	} else if missing > 0 {
		return nil, fmt.Errorf("the holdings are %d short of the total", missing)
	}
	return all, nil
}

type holdersProof struct {
	Total   genesis.Bytes `json:"total"`
	Members []*holdings   `json:"members"`
}

// MarshalProven returns the holders' file, with their proof. VerifyHolders reads it back.
func (h *Holders) MarshalProven() ([]byte, error) {
	return json.Marshal(struct {
		Format  string       `json:"format"`
		ChainID genesis.Hash `json:"chain_id"`
		*Holders
		Proof holdersProof `json:"proof"`
	}{holdersFormat, h.total.ChainID, h, holdersProof{h.total.Compact(), h.parts}})
}

// IsHolders tells a file of holders from other proofs. It verifies nothing.
func IsHolders(data []byte) bool {
	var file struct{ Format string }
	return json.Unmarshal(data, &file) == nil && file.Format == holdersFormat
}

// VerifyHolders finds the holders again from the proof in their file, and checks that the file says exactly the same.
func VerifyHolders(verifier *receipt.Verifier, data []byte) (*Holders, error) {
	var file struct{ Proof holdersProof }
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("not a file of holders: %w", err)
	}
	total, err := verifier.Verify(file.Proof.Total)
	if err != nil {
		return nil, fmt.Errorf("total: %w", err)
	} else if total.Instruction.Kind != instruction.Total || total.Outcome != instruction.Settled || total.IsByHistory() {
		return nil, errors.New("total: is not the receipt of a settled TOTAL in its own block")
	}
	for _, h := range file.Proof.Members {
		if h == nil {
			return nil, errors.New("members: one is null")
		} else if err := h.verify(verifier, total); err != nil {
			return nil, err
		}
	}
	all, err := addUp(total, file.Proof.Members)
	if err != nil {
		return nil, err
	}
	if proven, err := all.MarshalProven(); err != nil || !strictjson.Same(data, proven) {
		return nil, fmt.Errorf("the file says other things than its proof, which is of %s at height %d", all.Asset, all.Height)
	}
	return all, nil
}
