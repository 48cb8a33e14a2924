package statement

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const day = 24 * time.Hour

// A past is a chain that began a month ago, and whose blocks are dated as the test likes.
type past struct {
	*apitest.Chain
	t      testing.TB
	began  time.Time
	client *client.Client
}

func newPast(t testing.TB, adjustments ...func(*genesis.File)) *past {
	began := time.Now().UTC().Truncate(day).Add(-30 * day)
	return &past{t: t, began: began, Chain: apitest.StartWithArchives(t, 1, 1, append(adjustments, func(file *genesis.File) {
		file.Time, file.Parameters.CheckpointInterval = uint64(began.UnixMilli()), 8
	})...)}
}

// stepAt makes so many blocks, dated so long after the chain began.
func (p *past) stepAt(after time.Duration, blocks int) {
	p.StoppedAt = p.began.Add(after)
	for range blocks {
		p.Step()
	}
}

func (p *past) connect() {
	p.client = must.Get(client.New(client.Options{Genesis: p.Genesis, Nodes: []client.Node{{Address: p.Nodes[0].Address}}}))
	p.t.Cleanup(func() { p.client.Close() })
}

// past is the context for a read that goes up to the newest block, which is old. A closed period needs none.
func (p *past) past() context.Context { return client.AllowStale(p.t.Context()) }

func (p *past) drawDay(member uint64, number int) *AccountStatement {
	start := p.began.Add(time.Duration(number) * day)
	s, err := DrawBetween(p.t.Context(), p.client, p.signer(member), start, start.Add(day))
	must.Succeed(p.t, err)
	return s
}

func (p *past) signer(member uint64) instruction.Signer {
	now, _ := p.Nodes[0].Ledger().Member(member)
	return ledgertest.Signer(member, now.KeyVersion)
}

// booksOf returns what the final ledger has for a member, as gistOf has it from a statement.
func (p *past) booksOf(member uint64) map[string]string {
	books := map[string]string{}
	_, holdings := p.Nodes[0].Ledger().Positions(member)
	for _, held := range holdings {
		books[held.Account.ID+" "+held.Asset] = fmt.Sprint(held.Quantity)
	}
	for _, open := range must.Get(p.Nodes[0].Ledger().ListOpenTrades(ledger.Listing{Member: member, Limit: 1 << 30})).Items {
		books[fmt.Sprint(instruction.NameOf(open.Body))] = fmt.Sprint(open.Step, open.Progress.Total, open.Progress.Held, open.Progress.Cancelling)
	}
	return books
}

func gistOf(s *AccountStatement) map[string]string {
	books := map[string]string{}
	for _, held := range s.Closing {
		books[held.Account+" "+held.Asset] = fmt.Sprint(held.Quantity)
	}
	for _, packed := range s.open {
		open := packed.unpack()
		books[fmt.Sprint(open.Instruction.Sender(), open.Instruction.Ref)] = fmt.Sprint(open.Step, open.Progress.Total, open.Progress.Held, open.Progress.Cancelling)
	}
	return books
}

func differences(got, want map[string]string) (found []string) {
	all := maps.Clone(got)
	maps.Copy(all, want)
	for name := range all {
		if got[name] != want[name] {
			found = append(found, fmt.Sprintf("%s is %q, not %q", name, got[name], want[name]))
		}
	}
	return found
}

// offerTrades offers random instructions, but none that would take a member's key or standing.
func (p *past) offerTrades(source *ledgertest.Source, after time.Duration) {
	p.Offer(slices.DeleteFunc(source.Block(150, p.began.Add(after).UnixMilli(), nil), func(body []byte) bool {
		in, err := instruction.DecodeBody(body)
		return err != nil || in.Key != instruction.Key{} || in.Kind == instruction.Suspend
	})...)
}

func TestEveryStatementClosesAsTheLedgerStood(t *testing.T) {
	const days, blocksPerDay = 3, 20
	p, source := newPast(t), ledgertest.NewSource(1)
	members, stood := ledgertest.Members[:ledgertest.Founders], map[[2]uint64]map[string]string{}
	for block := range days*blocksPerDay + 3 {
		after := time.Duration(block/blocksPerDay)*day + time.Duration(1+block%blocksPerDay)*time.Second
		p.offerTrades(source, after)
		p.stepAt(after, 1)
		for _, member := range members {
			stood[[2]uint64{member, uint64(block)}] = p.booksOf(member)
		}
	}
	p.connect()
	waiting := 0
	for last := uint64(1); last <= days*blocksPerDay; last++ {
		member, first := members[source.IntN(len(members))], 1+source.Uint64N(last)
		s := must.Get(Draw(t.Context(), p.client, p.signer(member), first, last))
		if wrong := differences(gistOf(s), stood[[2]uint64{member, last}]); wrong != nil {
			t.Fatalf("member %d, heights %d to %d: %v", member, first, last, wrong)
		}
		waiting += len(s.Waiting)
	}
	for _, member := range members {
		for number := range days {
			s := p.drawDay(member, number)
			if wrong := differences(gistOf(s), stood[[2]uint64{member, uint64(number+1) * blocksPerDay}]); wrong != nil || s.Provisional || len(s.Movements) == 0 {
				t.Fatalf("member %d, day %d, with %d movements: %v", member, number, len(s.Movements), wrong)
			}
		}
	}
	if waiting == 0 {
		t.Error("no trade was ever open")
	}
}

func (p *past) offerDue(ref string, quantity uint64, due time.Duration) {
	in := p.Transfer(ref, quantity)
	in.Schedule.Due = p.began.Add(due).UnixMilli()
	in.Sign(p.ID, p.signer(1))
	p.Offer(in.Encode())
}

// lateClose has 40 trades fall due in day 0's last second, which take the clock far into day 1.
func lateClose(t testing.TB) *past {
	p := newPast(t)
	p.ClockBudget = 100
	for i := range 40 {
		p.offerDue(fmt.Sprint("due ", i), 1, day-time.Second)
	}
	p.offerDue("next week", 5, 7*day)
	p.stepAt(time.Hour, 2)
	p.stepAt(day-time.Second+100*time.Millisecond, 2)
	for i := range 30 {
		p.Offer(p.Transfer(fmt.Sprint("next day ", i), 1000).Encode())
		p.stepAt(day+time.Duration(1+i)*time.Minute, 2)
	}
	p.ClockBudget = 0
	p.stepAt(2*day+time.Hour, 8)
	p.connect()
	return p
}

func TestADayHasWhatTheLaggingClockSettlesInLaterBlocks(t *testing.T) {
	p := lateClose(t)
	first, second := p.drawDay(1, 0), p.drawDay(1, 1)
	if len(first.Movements) != 40 || first.Closing[0].Quantity != apitest.Holding-40 || len(first.Waiting) != 1 {
		t.Fatalf("day 0 has %d movements and %d open trades, and closes with %v", len(first.Movements), len(first.Waiting), first.Closing)
	}
	if len(second.Movements) != 30 || !slices.Equal(second.Opening, first.Closing) {
		t.Errorf("day 1 has %d movements, and opens with %v", len(second.Movements), second.Opening)
	}
	if last := first.Movements[39].Height; last <= 8 {
		t.Errorf("the clock caught up at height %d, before day 1's books were taken", last)
	}
}

func TestAStatementsFileVerifiesOnlyAsItWasDrawn(t *testing.T) {
	p := lateClose(t)
	drawn, other := p.drawDay(1, 0), p.drawDay(2, 0)
	file, verifier := must.Get(drawn.MarshalProven()), must.Get(receipt.NewVerifier(p.Genesis))
	var compact bytes.Buffer
	must.Succeed(t, json.Compact(&compact, file))
	for _, genuine := range [][]byte{file, compact.Bytes()} {
		if s, err := Verify(verifier, genuine); err != nil || len(s.Movements) != 40 {
			t.Fatal(err)
		}
	}
	edited := func(old, new string) []byte { return bytes.Replace(compact.Bytes(), []byte(old), []byte(new), 1) }
	changed := func(change func(*AccountStatement)) []byte {
		s := *drawn
		change(&s)
		return must.Get(s.MarshalProven())
	}
	for name, forged := range map[string][]byte{
		"another quantity":       edited(`"quantity":"-1"`, `"quantity":"-2"`),
		"a name twice":           edited(`"quantity"`, `"quantity":"9","quantity"`),
		"a note":                 edited(`"member"`, `"note":"audited","member"`),
		"a movement missing":     changed(func(s *AccountStatement) { s.Movements = s.Movements[1:] }),
		"an open trade missing":  changed(func(s *AccountStatement) { s.Waiting = s.Waiting[:0] }),
		"a longer period":        changed(func(s *AccountStatement) { s.Period.Until = s.Period.Until.Add(day) }),
		"no pages":               changed(func(s *AccountStatement) { s.proof.Pages = nil }),
		"another member's pages": changed(func(s *AccountStatement) { s.proof.Pages = other.proof.Pages }),
		"another member's books": changed(func(s *AccountStatement) { s.proof.Books = other.proof.Books }),
	} {
		if _, err := Verify(verifier, forged); err == nil {
			t.Errorf("a file with %s verifies", name)
		}
	}
}

func TestAPeriodThatHasNotEndedCannotPassForClosed(t *testing.T) {
	p := lateClose(t)
	s := must.Get(DrawBetween(p.past(), p.client, p.signer(1), p.began, time.Now().Add(day)))
	if verified, err := Verify(p.client.Verifier(), must.Get(s.MarshalProven())); err != nil || !verified.Provisional {
		t.Fatalf("it is not provisional: %v", err)
	}
	s.Period.LastHeight = 0
	if _, err := s.proof.draw(p.client.Verifier(), s.Member, s.Period, false); err == nil {
		t.Error("its pages prove the whole period")
	}
}

func TestAnExportGoesOnAfterAnyMovement(t *testing.T) {
	p := newPast(t)
	for i := range 3 {
		in := p.Transfer(i, 1)
		in.To.Member = 1 // So that it has two legs.
		in.Sign(p.ID, p.signer(1))
		p.Offer(in.Encode())
		p.stepAt(time.Duration(i)*day+time.Hour, 2)
	}
	p.connect()
	export := func(e Export) ([]string, error) {
		var out strings.Builder
		err := e.Run(p.past(), p.client, p.signer(1), NewExportTable(&out))
		return slices.Collect(strings.Lines(out.String())), err
	}
	all := must.Get(export(Export{}))[1:]
	for i, row := range all {
		id := must.Get(ParseCursor(strings.Split(strings.TrimSpace(row), ",")[len(columns)]))
		if rest := must.Get(export(Export{After: &id}))[1:]; !slices.Equal(rest, all[i+1:]) {
			t.Errorf("after %v come %q", id, rest)
		}
	}
	if rest := must.Get(export(Export{Since: milliseconds(p.began.Add(day))}))[1:]; len(all) != 6 || !slices.Equal(rest, all[2:]) {
		t.Errorf("of %q, these are since day 1: %q", all, rest)
	}
	for _, wrong := range []ID{{Member: 2, Leg: 1}, {Member: 1, Outcome: 3, Leg: 1}} {
		if _, err := export(Export{After: &wrong}); err == nil {
			t.Errorf("it goes on after %v", wrong)
		}
	}
}

func FuzzVerify(f *testing.F) {
	p := lateClose(f)
	genuine := p.drawDay(1, 0)
	f.Add(must.Get(genuine.MarshalProven()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Verify(p.client.Verifier(), data); err == nil && s.Period == genuine.Period && !slices.Equal(s.Movements, genuine.Movements) {
			t.Fatal("a forgery verifies")
		}
	})
}

func TestTrueProofsProveNoPeriodThatMixesDatesAndHeights(t *testing.T) {
	p := lateClose(t)
	whole := must.Get(Draw(p.past(), p.client, p.signer(1), 1, 0))
	for name, period := range map[string]Period{
		"a day from a later height":     {From: p.began, Until: p.began.Add(day), FirstHeight: whole.ToHeight + 1},
		"a day up to a height to come":  {From: p.began, Until: p.began.Add(day), LastHeight: 999_999_999},
		"a day up to a later height":    {From: p.began, Until: p.began.Add(day), LastHeight: whole.ToHeight},
		"a day up to an earlier height": {From: p.began.Add(2 * day), LastHeight: 1},
		"a part of a millisecond":       {From: p.began.Add(time.Microsecond), Until: p.began.Add(day)},
	} {
		if _, err := whole.proof.draw(p.client.Verifier(), 1, period, false); err == nil {
			t.Errorf("%s is proven", name)
		}
	}
}
