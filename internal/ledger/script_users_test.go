package ledger

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

type sent struct {
	instruction.Instruction
	height uint64
}

// findTarget fills in what an instruction must know of its target, and notes the instruction for later ones.
func (s *script) findTarget(in *instruction.Instruction, keyVersion uint64) {
	if trade, coupon, isClaim := strings.Cut(in.Target, "+"); isClaim {
		claim, _ := new(s.sent[coupon]).ClaimOn(&new(s.sent[trade]).Instruction, 1, s.sent[trade].Schedule.Repo.Due != 0)
		if in.Target = claim.Ref; claim.Sender() != in.By {
			in.TargetSender = new(claim.Sender())
		}
	} else if target, found := s.sent[in.Target]; found && in.Kind == instruction.Approve {
		target.Amount += uint64(in.TermsHash[0])
		target.Expiry = in.Expiry
		*in = target.Approval(target.height, instruction.Signer{Member: in.By, KeyVersion: cmp.Or(in.Version, keyVersion)})
		in.Checked = 0
	} else if found && target.Sender() != in.By && (target.Kind == instruction.DVP || in.Kind == instruction.Release || target.Lock != nil) {
		in.TargetSender = new(target.Sender())
	}
	if in.Ref == "~own" {
		in.Ref = instruction.Signer{KeyVersion: keyVersion}.OwnRef("~own-123456")
	}
	if _, found := s.sent[in.Ref]; !found {
		s.sent[in.Ref] = sent{*in, s.play.tip().Height + 1}
	}
}

func keyOfUser(name string) instruction.Key {
	return instruction.Signer{Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", name))}.Public()
}

func parseKeyVersion(text string) uint64 {
	if version, err := strconv.ParseUint(text, 10, 64); err == nil {
		return version
	}
	return keyOfUser(text).UserNumber()
}

func setUsers(in *instruction.Instruction, keys *[2]uint64, name, value string) (known bool) {
	switch name {
	case "as":
		keys[0] = parseKeyVersion(value)
	case "and":
		keys[1] = parseKeyVersion(value)
	case "key":
		in.Key = keyOfUser(value)
	case "user":
		if in.Version = parseKeyVersion(value); in.Kind == instruction.AddUser {
			in.Key, in.Rights = keyOfUser(value), &instruction.Rights{Name: value}
		}
	case "roots":
		in.Policy.Roots = uint8(parseNumber(value))
	case "approve-free":
		in.Policy.ApproveFreeDeliveries = true
	case "forged":
		in.TermsHash[0] = 1
	default:
		return setRights(in.Rights, name, value)
	}
	return true
}

func setRights(r *instruction.Rights, name, value string) (known bool) {
	switch name {
	case "role":
		r.Role = must.Get(instruction.ParseUserRole(value))
	case "accounts":
		r.Accounts = strings.Split(value, ",")
	case "prefix":
		r.Prefix = value
	case "until":
		r.Until = parseTime(value)
	case "unlimited":
		r.Unlimited = true
	case "limit":
		parts := strings.Split(value, ":")
		if parts[0] != instruction.OtherBonds {
			parts[0], _ = parseAsset(parts[0])
		}
		r.Limits = append(r.Limits, instruction.Limit{Asset: parts[0], Each: parseNumber(parts[1]), Daily: parseNumber(parts[2])})
	default:
		return false
	}
	return true
}

// checkPages lists a member's open instructions a few at a time, across trades, payouts and what awaits approval.
func (p *play) checkPages() {
	_, want := p.OpenTrades(1)
	var got []OpenTrade
	for listing, more := (Listing{Member: 1, Limit: 2}), true; more; {
		page := must.Get(p.ListOpenTrades(listing))
		got, listing.Token, more = append(got, page.Items...), page.Next, page.Next != nil
	}
	if !reflect.DeepEqual(got, want) {
		p.Fatalf("the pages have %d open instructions, of %d", len(got), len(want))
	}
}
