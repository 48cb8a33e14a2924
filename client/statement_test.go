package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func shortCheckpoints(file *genesis.File) { file.Parameters.CheckpointInterval = 4 }

// provenFile returns member 2's statement once member 1 has sent it 5 of the bond.
func provenFile(t testing.TB) (*Client, *receipt.Statement, []byte) {
	chain := startChain(t, 2, shortCheckpoints)
	defer chain.Run(20 * time.Millisecond)()
	c, ctx := startClient(t, Options{Genesis: chain.Genesis, Nodes: nodesOf(chain)}), testContext(t)
	settled := must.Get(c.Transfer(ctx, chain.Transfer("T", 5)))
	statement := must.Get(c.Statement(ctx, ledgertest.Signer(2, 0), 0))
	if statement.Height < settled.Height {
		t.Fatalf("the statement is of height %d, and the receipt of %d", statement.Height, settled.Height)
	}
	return c, statement, must.Get(json.Marshal(statement))
}

func TestAStatementIsProvenTrueAndComplete(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c, statement, file := provenFile(t)
		want := []Position{{Account: "0", Asset: apitest.Bond, Quantity: apitest.Holding}, {Account: "7", Asset: apitest.Bond, Quantity: 5}}
		if read := must.Get(c.receipts.VerifyStatement(file)); !slices.Equal(read.Positions, want) || read.Member != 2 {
			t.Fatalf("member %d has %v", read.Member, read.Positions)
		}
		last := fmt.Sprintf(`,{"account":"7","asset":%q,"quantity":"5"}`, apitest.Bond)
		for name, change := range map[string][2]string{
			"a quantity":           {`"quantity":"5"`, `"quantity":"6"`},
			"an account":           {`"account":"7"`, `"account":"8"`},
			"a position left out":  {last, ""},
			"a position added":     {last, last + last},
			"another member":       {`"member":"2"`, `"member":"1"`},
			"another height":       {fmt.Sprintf(`"height":"%d"`, statement.Height), `"height":"1"`},
			"another time":         {`"block_time":"2`, `"block_time":"3`},
			"a repeated name":      {`"quantity":"5"`, `"quantity":"6","quantity":"5"`},
			"a name in other case": {`"quantity":"5"`, `"Quantity":"5"`},
			"an unproven remark":   {`"member":"2"`, `"member":"2","rating":"AAA"`},
		} {
			forged := bytes.Replace(file, []byte(change[0]), []byte(change[1]), 1)
			if _, err := c.receipts.VerifyStatement(forged); err == nil {
				t.Errorf("%s passed", name)
			}
		}
		// After the finality proof, which has tests of its own.
		const rest = 2 * (32 + 16 + 3*8 + 2 + 2*32)
		for at := len(file) - len(`"}`) - rest; at < len(file)-len(`"}`); at++ {
			forged := bytes.Clone(file)
			forged[at] = "01"[bytes.Count(file[at:at+1], []byte("0"))]
			if _, err := c.receipts.VerifyStatement(forged); err == nil {
				t.Fatalf("byte %d of %d can be changed", at, len(file))
			}
		}
	})
}

func TestALongStatementIsKeptOnlyOnceItHasBeenFoundTrue(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2, shortCheckpoints)
		for range 12 {
			chain.Step()
		}
		c, ctx := warmClient(t, chain, nodesOf(chain)), testContext(t)
		liar := c.Connect(startLiar(t, chain, 1, lie{any: func(response proto.Message) {
			if page, is := response.(*v1.GetStatementResponse); is {
				page.Positions = make([]byte, 1<<20)
			}
		}}))
		query, honest := &statementQuery{signer: payer, atLeast: 1}, c.Connect(nodesOf(chain)[0])
		query.allowance.Store(1)
		for _, n := range []*Connection{liar, liar, honest} {
			if _, err := query.ask(ctx, n); !errors.Is(err, errOverAllowance) {
				t.Fatalf("got %v", err)
			}
		}
		if statement := must.Get(query.ask(ctx, honest)); len(statement.Positions) != 1 {
			t.Errorf("got %v", statement.Positions)
		}
	})
}

// bytewise passes a statement on a byte at a time, and notes each page's deadline.
type bytewise struct {
	tidewaterv1connect.DeskServiceClient
	deadlines []time.Time
}

func (b *bytewise) GetStatement(ctx context.Context, request *v1.GetStatementRequest) (*v1.GetStatementResponse, error) {
	deadline, _ := ctx.Deadline()
	b.deadlines = append(b.deadlines, deadline)
	time.Sleep(time.Millisecond)
	page, err := b.DeskServiceClient.GetStatement(ctx, &v1.GetStatementRequest{Height: request.Height})
	if err != nil {
		return nil, err
	}
	if page.Positions = page.Positions[request.Skip:]; len(page.Positions) > 1 {
		page.Positions, page.NextSkip = page.Positions[:1], request.Skip+1
	}
	return page, nil
}

func TestEachPageOfAStatementHasItsOwnTime(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		chain := startChain(t, 2, shortCheckpoints)
		for range 12 {
			chain.Step()
		}
		n := warmClient(t, chain, nodesOf(chain)).Connect(nodesOf(chain)[0])
		service, query := &bytewise{DeskServiceClient: n.service()}, &statementQuery{signer: payer, atLeast: 1}
		n.service = func() tidewaterv1connect.DeskServiceClient { return service }
		query.allowance.Store(firstAllowance)
		must.Get(query.ask(t.Context(), n))
		if first, last := service.deadlines[0], service.deadlines[len(service.deadlines)-1]; !last.After(first) {
			t.Errorf("the first page must come by %v, and the last by %v", first, last)
		}
	})
}

func FuzzVerifyStatement(f *testing.F) {
	c, genuine, file := provenFile(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := c.receipts.VerifyStatement(data); err == nil && s.Member == genuine.Member && !slices.Equal(s.Positions, genuine.Positions) {
			t.Fatalf("%v passed", s.Positions)
		}
	})
}

func TestAStatementOfARetiredTableIsNotTaken(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		network := startChain(t, 2, shortCheckpoints)
		founders, amendments := nodesOf(network), moveEveryone(network)
		network.Run(testInterval)
		c, ctx := startClient(t, Options{Genesis: network.Genesis, Nodes: founders}), testContext(t)
		must.Get(c.Statement(ctx, payer, 1))
		founder := c.Connect(founders[0])
		old := must.Get(founder.service().GetStatement(must.Get(founder.as(ctx, payer)), &v1.GetStatementRequest{Height: 1}))
		liar := c.Connect(startLiar(t, network, 1, lie{any: func(response proto.Message) {
			if page, is := response.(*v1.GetStatementResponse); is {
				proto.Reset(page)
				proto.Merge(page, old)
			}
		}}))
		query := &statementQuery{signer: payer, atLeast: 1}
		query.allowance.Store(firstAllowance)
		must.Get(query.ask(ctx, liar))
		network.StartChange(amendments...)
		settleUntil(t, c, network, 1)
		if taken, err := query.ask(ctx, liar); err == nil || !strings.Contains(err.Error(), "has reached epoch 1") {
			t.Errorf("got %+v, %v", taken, err)
		}
		if newest := must.Get(c.Statement(ctx, payer, 1)); newest.Epoch != 1 {
			t.Errorf("got one of epoch %d", newest.Epoch)
		}
	})
}
