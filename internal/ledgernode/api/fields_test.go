package api_test

import (
	"crypto/tls"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

func TestAnswersHaveTheFieldsBesideTheBytes(t *testing.T) {
	d := newDesk(t)
	waits := d.Transfer("waits", 9)
	waits.Schedule.Hold = true
	waits.Sign(d.ID, ledgertest.Signer(1, 0))
	d.submit(0, d.Transfer("ends", 5), waits)
	d.Step()
	d.Step()
	ended := d.status(1, "ends")
	proven := map[string]string{}
	for _, field := range d.verify(ended.Receipt).Fields() {
		if !slices.Contains([]string{"height", "iteration", "block_hash", "block_time", "business_date", "chain_id"}, field.Name) {
			proven[field.Name] = field.Value
		}
	}
	watch := must.Get(d.WatchOutcomes(d.as(2), &v1.WatchOutcomesRequest{FromHeight: 1}))
	watch.Receive()
	for call, fields := range map[string]map[string]string{
		"GetStatus": ended.Fields, "Submit": d.submit(0, d.Transfer("ends", 5))[0].Fields, "Settle": d.settleAgain(d.Transfer("ends", 5)).Fields,
		"WatchOutcomes":    watch.Msg().Outcomes[0].Fields,
		"GetAuthorisation": must.Get(d.GetAuthorisation(d.as(2), &v1.GetAuthorisationRequest{Sender: 1, Ref: "ends"})).Fields,
	} {
		if fields["quantity"] != "5" || !maps.Equal(fields, proven) {
			t.Errorf("%s gives %v, and the receipt proves %v", call, fields, proven)
		}
	}
	open := must.Get(d.ListOpenTrades(d.as(1), &v1.ListOpenTradesRequest{})).Trades[0].Fields
	if step := d.status(1, "waits").Fields; open["quantity"] != "9" || open["hold"] != "true" || step["step"] != "on hold" {
		t.Errorf("the open trade is %v, and its step %v", open, step)
	}

	ctx, call := connect.NewClientContext(d.ctx)
	call.RequestHeader().Set(access.BytesOnlyHeader, "1")
	if bare := must.Get(d.Submit(ctx, &v1.SubmitRequest{Instructions: [][]byte{d.Transfer("ends", 5).Encode()}})).Statuses[0]; bare.Receipt == nil || bare.Fields != nil {
		t.Errorf("asked for bytes only, and got %v", bare)
	}
}

// settleAgain returns the receipt that a stream brings for an instruction that is final already.
func (d *desk) settleAgain(in *instruction.Instruction) *v1.SubmissionReceipt {
	stream := must.Get(d.Settle(d.ctx))
	defer stream.CloseRequest()
	must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: [][]byte{in.Encode()}}))
	for {
		if receipts := must.Get(stream.Receive()).GetFinal().GetReceipts(); len(receipts) > 0 {
			return receipts[0]
		}
	}
}

func TestAToolCanLearnTheSchemaFromTheNode(t *testing.T) {
	d := newDesk(t)
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
	stream := grpcreflect.NewClient(&http.Client{Transport: transport}, "https://"+d.Nodes[0].Address, connect.WithGRPC()).NewStream(d.ctx)
	defer stream.Close()
	if services := must.Get(stream.ListServices()); !slices.Contains(services, tidewaterv1connect.DeskServiceName) {
		t.Errorf("it lists %v", services)
	}
	if files := must.Get(stream.FileContainingSymbol(tidewaterv1connect.DeskServiceName)); !strings.Contains(files[0].String(), "WatchOutcomes") {
		t.Errorf("it describes %v", files)
	}
}
