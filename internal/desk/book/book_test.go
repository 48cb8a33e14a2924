package book

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func trade(number int) client.OpenTrade {
	in := instruction.Instruction{Kind: instruction.Receive, Ref: fmt.Sprint(number), Expiry: 9, From: instruction.Account{Member: 1, ID: "1"},
		To: instruction.Account{Member: 2, ID: "1"}, ISIN: "US0378331005", Quantity: 5, Currency: "USD", Amount: 7, Signatures: []instruction.Signature{{Member: 2}}}
	return client.OpenTrade{Instruction: in, Step: instruction.OnHold, Lapse: 8, SellersAmount: 6, Progress: instruction.Progress{Held: instruction.Sides(number % 4)}}
}

// A flakySource gives 100 pages of 1,000 trades, a second apart. Its first readings break off half way.
type flakySource struct{ breaks int }

func (s *flakySource) ReadOpenTrades(ctx context.Context, _ instruction.Signer, _ client.TradeFilter, each func(client.OpenTrades) error) error {
	for number := range 100 {
		if time.Sleep(time.Second); ctx.Err() != nil {
			return ctx.Err()
		} else if number == 5 && s.breaks > 0 {
			s.breaks--
			return client.ErrListingLost
		}
		page := client.OpenTrades{Height: 7}
		for i := range 1000 {
			page.Trades = append(page.Trades, trade(1000*number+i))
		}
		if err := each(page); err != nil {
			return err
		}
	}
	return nil
}

func TestABookHasOneWholeListingAndLeavesNoFile(t *testing.T) {
	temporary := t.TempDir()
	t.Setenv("TMPDIR", temporary)
	synctest.Test(t, func(t *testing.T) {
		b, read := must.Get(Read(t.Context(), &flakySource{breaks: 1}, instruction.Signer{}, client.TradeFilter{}, 10*time.Second)), 0
		must.Succeed(t, b.Each(func(got *client.OpenTrade) error {
			if read++; read%99 == 0 && !reflect.DeepEqual(*got, trade(read-1)) {
				return fmt.Errorf("trade %d is %+v", read-1, got)
			}
			return nil
		}))
		if b.Close(); read != 100_000 || len(b.tail) >= inMemory || b.file == nil || len(must.Get(os.ReadDir(temporary))) > 0 {
			t.Errorf("read %d trades, with %d bytes in memory", read, len(b.tail))
		}
	})
}

func TestAListingThatAlwaysBreaksOffRunsOutOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := Read(t.Context(), &flakySource{breaks: 1000}, instruction.Signer{}, client.TradeFilter{}, 10*time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}
