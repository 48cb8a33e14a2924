package aliases

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/statement"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// counterparty returns the other member of a trade, or the member itself in one of its own.
func (n *Names) counterparty(in *instruction.Instruction) (_ uint64, isParty bool) {
	return in.From.Member ^ in.To.Member ^ n.member, in.From.Member == n.member || in.To.Member == n.member
}

// Conceal replaces the names in an instruction that has yet to be signed. It fails with an *instruction.FieldError.
func (n *Names) Conceal(in *instruction.Instruction) (fault error) {
	if n == nil {
		return nil
	}
	isSenders := func(account instruction.Account) bool { return account.ID != "" && account.Member == in.Sender() }
	if in.Sender() != n.member && (isSenders(in.From) || isSenders(in.To) || in.Rights != nil && !in.Rights.HasAllAccounts()) {
		return &instruction.FieldError{Field: "sender", Problem: fmt.Sprintf("the aliases are member %d's, so member %d's names would be sent openly", n.member, in.Sender())}
	}
	keep := func(field string) func(string, error) string {
		return func(text string, err error) string {
			if err != nil && fault == nil {
				fault = &instruction.FieldError{Field: field, Problem: err.Error()}
			}
			return text
		}
	}
	if in.Kind == instruction.MoveAccounts && in.From.Member == n.member {
		in.From.ID = keep("accounts")(n.concealPattern(in.From.ID))
		return fault
	}
	in.From.ID, in.To.ID = keep("from_account")(n.ConcealAccount(in.From)), keep("to_account")(n.ConcealAccount(in.To))
	if other, isParty := n.counterparty(in); isParty {
		m := &in.Schedule.Matching
		m.FromClient, m.ToClient = keep("from_client")(n.concealClient(other, m.FromClient)), keep("to_client")(n.concealClient(other, m.ToClient))
	}
	if in.Rights != nil && in.By == n.member {
		in.Rights = withAccounts(in.Rights, func(pattern string) string { return keep("accounts")(n.concealPattern(pattern)) })
	}
	return fault
}

func withAccounts(rights *instruction.Rights, change func(string) string) *instruction.Rights {
	changed := *rights
	changed.Accounts = slices.Clone(rights.Accounts)
	for i, pattern := range changed.Accounts {
		changed.Accounts[i] = change(pattern)
	}
	return &changed
}

// Rights returns one of the member's users' with the desk's names.
func (n *Names) Rights(member uint64, rights *instruction.Rights) *instruction.Rights {
	return withAccounts(rights, func(pattern string) string {
		if strings.HasSuffix(pattern, "*") {
			return pattern
		}
		return n.ShowAccount(instruction.Account{Member: member, ID: pattern})
	})
}

// Instruction returns a copy with the desk's names. Its signatures are not of those.
func (n *Names) Instruction(in instruction.Instruction) instruction.Instruction {
	if n == nil || in.Kind == instruction.MoveAccounts && strings.HasSuffix(in.From.ID, "*") {
		return in
	}
	in.From.ID, in.To.ID = n.ShowAccount(in.From), n.ShowAccount(in.To)
	if other, isParty := n.counterparty(&in); isParty {
		m := &in.Schedule.Matching
		m.FromClient, m.ToClient = n.ShowClient(other, m.FromClient), n.ShowClient(other, m.ToClient)
	}
	if in.Rights != nil {
		in.Rights = n.Rights(in.By, in.Rights)
	}
	return in
}

func (n *Names) progress(in *instruction.Instruction, p instruction.Progress) instruction.Progress {
	p.FromCash, p.ToCash = n.ShowAccount(instruction.Account{Member: in.From.Member, ID: p.FromCash}), n.ShowAccount(instruction.Account{Member: in.To.Member, ID: p.ToCash})
	return p
}

// Receipt returns one that reads with the desk's names, and whose file is still the proof. It may be nil.
func (n *Names) Receipt(r *receipt.Receipt) *receipt.Receipt {
	if n == nil || r == nil {
		return r
	}
	return r.Showing(n.Instruction(r.Instruction), n.progress(&r.Instruction, r.Progress))
}

// Trade returns an open trade with the desk's names.
func (n *Names) Trade(t client.OpenTrade) client.OpenTrade {
	t.Instruction, t.Progress = n.Instruction(t.Instruction), n.progress(&t.Instruction, t.Progress)
	return t
}

// Positions returns a member's with the desk's names, and by those.
func (n *Names) Positions(member uint64, positions []receipt.Position) []receipt.Position {
	if n == nil {
		return positions
	}
	shown := slices.Clone(positions)
	for i := range shown {
		shown[i].Account = n.ShowAccount(instruction.Account{Member: member, ID: shown[i].Account})
	}
	slices.SortFunc(shown, func(a, b receipt.Position) int {
		return cmp.Or(instruction.CompareAccountIDs(a.Account, b.Account), cmp.Compare(a.Asset, b.Asset))
	})
	return shown
}

// Statement puts the desk's names in a statement's rows. Save its proof first.
func (n *Names) Statement(s *statement.AccountStatement) {
	if n == nil || s.Member != n.member {
		return
	}
	show := func(kind string, account *string, counterparty uint64, t *statement.Terms) {
		for _, own := range []*string{account, &t.SecuritiesAccount} {
			*own = n.ShowAccount(instruction.Account{Member: s.Member, ID: *own})
		}
		other := instruction.Account{Member: counterparty, ID: t.CounterpartyAccount}
		if source, _ := other.Source(); strings.HasSuffix(kind, instruction.Pledge.String()) && instruction.IsAlias(source.ID) { // Both accounts may be the owner's.
			other.Member = s.Member
		}
		t.CounterpartyAccount = n.ShowAccount(other)
		t.Client, t.CounterpartyClient = n.ShowClient(counterparty, t.Client), n.ShowClient(counterparty, t.CounterpartyClient)
	}
	s.Opening, s.Closing = n.Positions(s.Member, s.Opening), n.Positions(s.Member, s.Closing)
	for i := range s.Movements {
		show(s.Movements[i].Kind, &s.Movements[i].Account, s.Movements[i].Counterparty, &s.Movements[i].Terms)
	}
	showUnsettled := func(row *statement.Unsettled) { show(row.Kind, &row.Account, row.Counterparty, &row.Terms) }
	for i := range s.Failed {
		showUnsettled(&s.Failed[i])
	}
	s.ShowWaiting(showUnsettled)
}
