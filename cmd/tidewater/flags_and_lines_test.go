package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A wording says one thing as flags, and as a line's fields.
type wording struct{ flags, fields string }

func (w wording) and(others ...wording) wording {
	for _, other := range others {
		w = wording{w.flags + " " + other.flags, w.fields + " " + other.fields}
	}
	return w
}

func (w wording) file() string {
	var columns, values []string
	for field := range strings.FieldsSeq(w.fields) {
		column, value, _ := strings.Cut(field, "=")
		columns, values = append(columns, column), append(values, value)
	}
	return strings.Join(columns, ",") + ",ref\n" + strings.Join(values, ",") + ",R\n"
}

func wordingsOfKinds() []wording {
	from, to := wording{"--from 1/a", "from_member=1 from_account=a"}, wording{"--to 2/b", "to_member=2 to_account=b"}
	bond, cash := wording{bonds + "5", "quantity=5 isin=" + apitest.Bond}, wording{"--currency USD --amount 0.70", "amount=0.70 currency=USD"}
	rate := from.and(cash, wording{"--per 5 --isin " + apitest.Bond, bond.fields})
	target, agent := wording{"--target T", "target=T"}, wording{"--agent 2", "to_member=2 to_account=" + instruction.Withdrawals}
	pledged := wording{"--from 1/a", "from_member=1 from_account=a~pledge~2"}
	kind := func(command, name string, rest ...wording) wording {
		if !strings.Contains(command, "--key") {
			command += " --key 1.key"
		}
		return wording{command, "kind=" + name}.and(rest...)
	}
	first, second := strings.Repeat("1", 64), strings.Repeat("2", 64)
	lock := wording{cash.flags + " --agent 3 --deliver-hash " + first + " --return-hash " + second, "agent=3 outside_currency=USD outside_amount=0.70 deliver_hash=" + first + " return_hash=" + second}
	const both = " --key 2.key --key 1.key"
	return []wording{
		kind("transfer", "FOP", from, to, bond), kind("transfer --key 1.key --key 2.key", "DVP", from, to, bond, cash), kind("pay", "PAY", from, to, cash),
		kind("deliver", "DELIVER", from, to, bond, cash), kind("deliver --free", "DELIVER_FREE", from, to, bond),
		kind("receive --key 2.key", "RECEIVE", from, to, bond, cash), kind("receive --free --key 2.key", "RECEIVE_FREE", from, to, bond),
		kind("hold", "HOLD", target), kind("release", "RELEASE", target), kind("cancel", "CANCEL", target), kind("modify", "MODIFY", target),
		kind("receive --key 2.key", "RECEIVE_FREE", from, to, bond, lock), kind("start-payment", "START_PAYMENT", target),
		kind("unlock --unpaid", "UNLOCK unpaid=true", target), kind("unlock --secret "+first, "UNLOCK secret="+first, target),
		kind("issue", "ISSUE", to, bond), kind("redeem"+both, "REDEEM", from, bond), kind("fund", "FUND", to, cash), kind("withdraw"+both, "WITHDRAW", from, cash),
		kind("open --account 1/a", "OPEN to_member=1 to_account=a"),
		kind("pledge --taker 2", "PLEDGE subject=2 to_member=1 to_account=a~pledge~2", from, bond),
		kind("take --key 2.key", "END_PLEDGE", pledged, to, bond), kind("unpledge --key 2.key", "END_PLEDGE to_member=1 to_account=a", pledged, cash),
		kind("take-over --key 2.key", "TAKE_OVER", from, to, bond), kind("take-over --key 2.key", "TAKE_OVER", from, to, cash),
		kind("coupon", "COUPON", rate), kind("repay --key 1.key --key 0.key --key 3.key --operator 0 --operator 3", "REPAY", rate, wording{"", "subject=0 other_operators=3"}),
		kind("share-cash --account 1/a --cash-account 1/b", "SHARE_CASH to_member=1 to_account=b "+from.fields),
		kind("ask-withdrawal", "ASK_WITHDRAWAL", from, agent, cash), kind("sweep --currency USD --keep 0.70", "SWEEP "+cash.fields, from, agent),
	}
}

func wordingsOfOptions() []wording {
	options := []wording{
		{"--settlement-date=2099-01-05", "settlement_date=2099-01-05"}, {"--payment-date=2099-01-05", "settlement_date=2099-01-05"},
		{"--closing-date=2099-01-08 --closing-amount=0.80", "closing_date=2099-01-08 closing_amount=0.80"},
	}
	for option := range strings.FieldsSeq(`trade-date=2099-01-02 due=2099-01-05T10:00:00Z give-up=2099-01-06 record-date=2099-01-02 priority=top priority=normal
		with=W after=A common-ref=C from-client=F to-client=G target-sender=2`) {
		flag, value, _ := strings.Cut(option, "=")
		options = append(options, wording{"--" + option, strings.ReplaceAll(flag, "-", "_") + "=" + value})
	}
	for flag := range strings.FieldsSeq("wait-if-short hold partial no-claims link-colleague unsolicited closing-leg") {
		column := strings.ReplaceAll(strings.TrimSuffix(flag, "-if-short"), "-", "_")
		options = append(options, wording{"--" + flag + "=true", column + "=true"}, wording{"--" + flag + "=false", column + "=false"}, wording{"", column + "="})
	}
	return options
}

func TestEveryKindWithEveryPairOfOptionsIsTheSameAsFlagsAndAsALine(t *testing.T) {
	chain, _ := openDesk(t)
	calendars, agreed, root := drafts.Calendars{Calendar: chain.Genesis.Calendar()}, map[instruction.Kind]bool{}, newRootCommand()
	compare := func(w wording) {
		var signers []instruction.Signer
		for _, key := range strings.Split(w.flags, "--key ")[1:] {
			signers = append(signers, instruction.Signer{Member: uint64(key[0] - '0')})
		}
		lines, ofLine := bulk.Read(strings.NewReader(w.file()), signers, calendars)
		if len(signers) > 1 {
			w.flags += " --cosigner-ref C"
		}
		printed, ofFlags := runLine(t.Context(), w.flags+" --ref R --sign-only")
		if (ofLine == nil) != (ofFlags == nil) {
			t.Errorf("%s gives %v, and its line %v", w.flags, ofFlags, ofLine)
		} else if ofLine == nil {
			var request struct{ Instructions [][]byte }
			must.Succeed(t, json.Unmarshal([]byte(printed), &request))
			signed := must.Get(instruction.Decode(request.Instructions[0]))
			if agreed[signed.Kind] = true; !signed.SameTerms(&lines[0].Instruction) {
				t.Errorf("%s signs other terms than its line's: %v", w.flags, receipt.Describe(&lines[0].Instruction))
			}
		}
	}
	nameIn := func(option string) string {
		name, _, _ := strings.Cut(strings.TrimPrefix(option, "--"), "=")
		return name
	}
	for _, kind := range wordingsOfKinds() {
		command, _, _ := root.Find(strings.Fields(kind.flags)[:1])
		compare(kind)
		earlier := []wording{{}}
		for _, option := range wordingsOfOptions() {
			if option.flags == "" {
				compare(kind.and(option))
			} else if command.Flag(nameIn(option.flags)) != nil {
				for _, other := range earlier {
					if nameIn(other.fields) != nameIn(option.fields) {
						compare(kind.and(option, other))
					}
				}
				earlier = append(earlier, option)
			}
		}
	}
	agreed[instruction.Void], agreed[instruction.Reserve], agreed[instruction.Approve] = true, true, true // No flags give their terms.
	for number := range 256 {
		kind, err := instruction.ParseKind(instruction.Kind(number).String())
		if err == nil && bulk.Takes(kind) && !kind.IsUnsigned() && !agreed[kind] {
			t.Errorf("no %v was compared", kind)
		}
	}
}
