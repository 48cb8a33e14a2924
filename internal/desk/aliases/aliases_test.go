package aliases

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Members 1 and 2 have each other's keys. Member 1 names clients openly with 3, and has not heard of 4.
var (
	alder = must.Get(New(1, [32]byte{1}, Settings{Plain: []string{"HOUSE", "OWN-*"}, Counterparties: map[string]string{"2": PublicKey([32]byte{2}), "3": "plain"}}))
	birch = must.Get(New(2, [32]byte{2}, Settings{Counterparties: map[string]string{"1": PublicKey([32]byte{1})}}))
)

func own(id string) instruction.Account { return instruction.Account{Member: 1, ID: id} }

// Accounts and open trades outlive any release, so these bytes must never change.
func TestTheBytesOfAnAliasAndAClient(t *testing.T) {
	if alias := must.Get(alder.ConcealAccount(own("PENSION-7"))); alias != "A.0TZwch1z2I5Tf7fGjAA9DJPksPgHgerTP" {
		t.Error(alias)
	}
	for _, token := range []string{must.Get(alder.concealClient(2, "FUNDZZ22XXX")), must.Get(birch.concealClient(1, "FUNDZZ22XXX"))} {
		if token != "C.gBVEPHK8BEclIWjHOZsClknBpAEjeVMJHq0DHw-sKrTFrcCdy53KcO1Yxu_6vXJSZ74v" {
			t.Error(token)
		}
	}
}

func TestNamesAndTheLedgersTextsCorrespondOneToOne(t *testing.T) {
	names := rapid.OneOf(rapid.StringMatching(`(plain:){0,2}(HOUSE|OWN-|WITHDRAWALS|[ -}]{1,27})`), rapid.StringMatching(`A\.[0-9A-Za-z]{33}`), rapid.StringMatching(`C\.[\w-]{68}`), rapid.String())
	rapid.Check(t, func(t *rapid.T) {
		text, other := names.Draw(t, "text"), rapid.Uint64Range(1, 4).Draw(t, "counterparty")
		if strings.HasPrefix(text, plainSign) && len(text) > MaxAccount { // See plainSign.
			text = text[:MaxAccount]
		}
		if instruction.CheckAccountID(text) == nil && !instruction.IsKeptForPledges(text) {
			for _, account := range []instruction.Account{own(text), own(text).PledgedTo(9), own(text).Locked()} {
				if id, err := alder.ConcealAccount(account); err == nil && (alder.ShowAccount(own(id)) != account.ID || instruction.CheckAnyAccountID(id) != nil) {
					t.Fatalf("%v becomes %q, and then %q", account, id, alder.ShowAccount(own(id)))
				}
				shown := alder.ShowAccount(account)
				if id, err := alder.ConcealAccount(own(shown)); err == nil && id != account.ID || instruction.CheckAnyAccountID(shown) != nil {
					t.Fatalf("%v is shown as %q, which means %q", account, shown, id)
				}
			}
		}
		if token, err := alder.concealClient(other, text); err == nil && (alder.ShowClient(other, token) != text || len(token) > max(len(text), instruction.MaxClientSize)) {
			t.Fatalf("%q becomes %q, and then %q", text, token, alder.ShowClient(other, token))
		}
		if again, err := alder.concealClient(other, alder.ShowClient(other, text)); err == nil && again != text {
			t.Fatalf("%q is shown as %q, which means %q", text, alder.ShowClient(other, text), again)
		}
	})
}

func TestOnlyTheKeysThatConcealedANameShowIt(t *testing.T) {
	stranger := must.Get(New(1, [32]byte{9}, Settings{Counterparties: map[string]string{"2": PublicKey([32]byte{2})}}))
	alias, token := must.Get(alder.ConcealAccount(own("PENSION-7"))), must.Get(alder.concealClient(2, "FUND"))
	if stranger.ShowAccount(own(alias)) != alias || birch.ShowAccount(own(alias)) != alias || stranger.ShowClient(2, token) != token || alder.ShowClient(1, token) != token {
		t.Error("another key shows a name")
	}
	if must.Get(stranger.ConcealAccount(own(alias))) != alias {
		t.Error("a desk that has lost its key can't reach its account")
	}
	if forged := birch.pairs[1].sealClient("\xff"); alder.ShowClient(2, forged) != forged {
		t.Error("a counterparty's bytes are shown as a name")
	}
}

func TestWhatCannotBeConcealedIsRefused(t *testing.T) {
	side := func(to uint64, client string) instruction.Instruction {
		return instruction.Instruction{From: own("F"), To: instruction.Account{Member: to, ID: "x"}, Schedule: instruction.Schedule{Matching: instruction.Matching{ToClient: client}}}
	}
	for complaint, in := range map[string]instruction.Instruction{
		"from_account: \"XXXX":         {From: own(strings.Repeat("X", MaxAccount+1))},
		`as "F"`:                       {To: own(must.Get(alder.ConcealAccount(own("F"))))},
		`as "HOUSE"`:                   {To: own("plain:HOUSE")},
		"to_client: member 4 is not":   side(4, "FUND"),
		"at most 39":                   side(2, strings.Repeat("x", MaxClient+1)),
		`accounts: "CLIENT-*" fits no`: {By: 1, Rights: &instruction.Rights{Accounts: []string{"OWN-A*", "A.*", "CLIENT-*"}}},
	} {
		if err := alder.Conceal(&in); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %s", err, complaint)
		}
	}
	for _, settings := range []Settings{{Plain: []string{"*"}}, {Counterparties: map[string]string{"2": "ab"}}, {Counterparties: map[string]string{"2": strings.Repeat("0", 64)}},
		{Counterparties: map[string]string{"x": "plain"}}, {Counterparties: map[string]string{"1": "plain"}}} {
		if _, err := New(1, [32]byte{1}, settings); err == nil {
			t.Errorf("%v is taken", settings)
		}
	}
}

func BenchmarkShowingASide(b *testing.B) {
	in := instruction.Instruction{From: own("PENSION-7"), To: instruction.Account{Member: 2, ID: "x"}, Schedule: instruction.Schedule{Matching: instruction.Matching{FromClient: "A", ToClient: "B"}}}
	must.Do(alder.Conceal(&in))
	for b.Loop() {
		alder.Instruction(in)
	}
}
