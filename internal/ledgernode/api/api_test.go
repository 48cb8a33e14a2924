package api_test

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A desk talks gRPC to the first node of a chain.
type desk struct {
	*apitest.Chain
	tidewaterv1connect.DeskServiceClient
	t   testing.TB
	ctx context.Context
}

func newDesk(t testing.TB, adjustments ...func(*genesis.File)) *desk {
	return newDeskOn(t, apitest.Start(t, 2, adjustments...))
}

func newDeskOn(t testing.TB, c *apitest.Chain) *desk {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
	return &desk{c, tidewaterv1connect.NewDeskServiceClient(&http.Client{Transport: sentLongAgo{transport}}, "https://"+c.Nodes[0].Address, connect.WithGRPC()), t, ctx}
}

// sentLongAgo dates the calls that give no time of their own, so that they wait for no block. Most tests make one only when they need it.
type sentLongAgo struct{ http.RoundTripper }

func (s sentLongAgo) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, isSet := request.Header[access.SentAtHeader]; !isSet {
		request = request.Clone(request.Context())
		request.Header.Set(access.SentAtHeader, "0") // To a read, any block will do.
		if strings.HasSuffix(request.URL.Path, "/Submit") {
			request.Header.Set(access.SentAtHeader, "1")
		}
	}
	return s.RoundTripper.RoundTrip(request)
}

func (d *desk) token(member, version uint64) string {
	return must.Get(access.NewToken(d.ID, ledgertest.Signer(member, version), 0, time.Now().Add(time.Hour)))
}

func (d *desk) bearing(token string) context.Context {
	ctx, call := connect.NewClientContext(d.ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return ctx
}

func (d *desk) as(member uint64) context.Context { return d.bearing(d.token(member, 0)) }

func (d *desk) submit(waitMs uint32, instructions ...*instruction.Instruction) []*v1.InstructionStatus {
	request := &v1.SubmitRequest{WaitMs: waitMs}
	for _, in := range instructions {
		request.Instructions = append(request.Instructions, in.Encode())
	}
	return must.Get(d.Submit(d.ctx, request)).Statuses
}

func (d *desk) status(member uint64, ref string) *v1.InstructionStatus {
	return must.Get(d.GetStatus(d.as(member), &v1.GetStatusRequest{Refs: []string{ref}})).Statuses[0]
}

func (d *desk) verify(data []byte) *receipt.Receipt {
	return must.Get(must.Get(receipt.NewVerifier(d.Genesis)).Verify(data))
}

// curl posts JSON over HTTP/1.1.
func (d *desk) curl(method, body string) (*http.Response, string) {
	web := http.Client{Transport: sentLongAgo{&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}}
	response := must.Get(web.Post("https://"+d.Nodes[0].Address+"/tidewater.v1.DeskService/"+method, "application/json", strings.NewReader(body)))
	defer response.Body.Close()
	return response, string(must.Get(io.ReadAll(response.Body)))
}

func TestStagesAreNeverBlurred(t *testing.T) {
	d := newDesk(t)
	expect := func(status *v1.InstructionStatus, stage v1.Stage) {
		t.Helper()
		if final := stage == v1.Stage_STAGE_FINAL; status.Stage != stage || (status.Outcome != "") != final || (status.Receipt != nil) != final {
			t.Fatalf("want %v, got %v", stage, status)
		}
	}
	expect(d.status(1, "ref"), v1.Stage_STAGE_UNKNOWN)
	expect(d.submit(0, d.Transfer("ref", 5))[0], v1.Stage_STAGE_PENDING)
	expect(d.status(1, "ref"), v1.Stage_STAGE_PENDING)
	d.Step()
	expect(d.status(1, "ref"), v1.Stage_STAGE_ATTESTED)
	if positions := must.Get(d.ListPositions(d.as(2), &v1.ListPositionsRequest{Account: "7"})); len(positions.Positions) != 0 {
		t.Errorf("an attested transfer shows in %v", positions)
	}
	if network := must.Get(d.GetNetwork(d.ctx, &v1.GetNetworkRequest{})); network.Attested.Height != 1 || network.Final.Height != 0 {
		t.Errorf("the network is %v", network)
	}
	d.Step()
	expect(d.status(1, "ref"), v1.Stage_STAGE_FINAL)
	if r := d.verify(d.status(1, "ref").Receipt); r.Outcome != instruction.Settled || r.Height != 1 {
		t.Errorf("the receipt is %+v", r)
	}
	if positions := must.Get(d.ListPositions(d.as(2), &v1.ListPositionsRequest{Account: "7"})); positions.Height != 1 || positions.Positions[0].Quantity != 5 {
		t.Errorf("the final positions are %v", positions)
	}
	expect(d.status(2, "ref"), v1.Stage_STAGE_UNKNOWN) // refs are the sender's own
}

func TestSubmitAnswersEachInstruction(t *testing.T) {
	d := newDesk(t)
	d.Run(20 * time.Millisecond)
	forged, badISIN := d.Transfer("forged", 1), d.Transfer("isin", 1)
	forged.Quantity, badISIN.ISIN = 2, "US0378331006"
	var got []string
	for _, status := range d.submit(60_000, d.Transfer("a", 1), forged, d.Transfer("a", 2), badISIN, d.Transfer("b", apitest.Holding)) {
		got = append(got, status.Outcome+status.Rejection.GetField())
	}
	if want := []string{"settled", "signatures", "ref", "isin", "short of securities"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	before := d.Nodes[0].Submitted.Load()
	retries := d.submit(0, d.Transfer("a", 1), d.Transfer("a", 2))
	if retries[0].Outcome != "settled" || retries[1].GetRejection().GetReason() != v1.Reason_REASON_USED || d.Nodes[0].Submitted.Load() != before {
		t.Errorf("retries got %v", retries)
	}
}

func TestPrivateCallsNeedTheMembersCurrentKey(t *testing.T) {
	d := newDesk(t)
	replace := &instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "new key", Expiry: 1 << 50, By: 3, Key: ledgertest.Key(3, 1)}
	replace.Sign(d.ID, ledgertest.Signer(3, 0))
	d.submit(0, replace)
	d.Step()
	d.Step()
	impostor := ledgertest.Signer(2, 0)
	impostor.Member = 1
	for name, token := range map[string]string{
		"no token":       "",
		"another's key":  must.Get(access.NewToken(d.ID, impostor, 0, time.Now().Add(time.Hour))),
		"another node's": must.Get(access.NewToken(d.ID, ledgertest.Signer(1, 0), 1, time.Now().Add(time.Hour))),
		"a stranger":     d.token(999, 0),
		"a replaced key": d.token(3, 0),
	} {
		_, statusErr := d.GetStatus(d.bearing(token), &v1.GetStatusRequest{Refs: []string{"ref"}})
		_, positionsErr := d.ListPositions(d.bearing(token), &v1.ListPositionsRequest{})
		stream := must.Get(d.WatchOutcomes(d.bearing(token), &v1.WatchOutcomesRequest{FromHeight: 1}))
		stream.Receive()
		for _, err := range []error{statusErr, positionsErr, stream.Err()} {
			if connect.CodeOf(err) != connect.CodeUnauthenticated {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
	must.Get(d.ListPositions(d.bearing(d.token(3, 1)), &v1.ListPositionsRequest{}))
}

func TestANodeThatIsCatchingUpGivesNoStaleAnswer(t *testing.T) {
	expectNoStaleAnswer(t, apitest.CatchingUp)
}

func expectNoStaleAnswer(t *testing.T, fault apitest.Fault) {
	d := newDesk(t)
	d.Step()
	d.Step()
	d.Nodes[0].Fail(fault)
	network := must.Get(d.GetNetwork(d.ctx, &v1.GetNetworkRequest{}))
	if network.Condition != api.CatchingUp || network.Final != nil || network.Attested != nil || network.CatchUp.TargetHeight == 0 {
		t.Fatalf("the network is %v", network)
	}
	_, submitErr := d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{d.Transfer("ref", 1).Encode()}})
	_, statusErr := d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"ref"}})
	_, positionsErr := d.ListPositions(d.as(1), &v1.ListPositionsRequest{})
	_, blocksErr := d.ListBlocks(d.ctx, &v1.ListBlocksRequest{})
	_, settleErr := must.Get(d.Settle(d.ctx)).Receive()
	blocks, outcomes := must.Get(d.WatchBlocks(d.ctx, &v1.WatchBlocksRequest{})), must.Get(d.WatchOutcomes(d.as(1), &v1.WatchOutcomesRequest{FromHeight: 1}))
	blocks.Receive()
	outcomes.Receive()
	for i, err := range []error{submitErr, statusErr, positionsErr, blocksErr, settleErr, blocks.Err(), outcomes.Err()} {
		if failure, ok := errors.AsType[*connect.Error](err); !ok || failure.Code() != connect.CodeUnavailable || len(failure.Details()) != 1 {
			t.Errorf("call %d: got %v", i, err)
		}
	}
}

// In a stall for want of a lost block, every node stays behind.
func TestANodeThatIsBehindGivesTheBlocksAndReceiptsThatItHolds(t *testing.T) {
	for _, fault := range []apitest.Fault{apitest.CatchingUp, apitest.MakingSure} {
		d := newDesk(t)
		settled, forged := d.Transfer("ref", 1), d.Transfer("ref", 1)
		forged.Signatures[0].Bytes[0] ^= 1
		d.submit(0, settled)
		late := d.Transfer("late", 1)
		late.Expiry = 1
		late = d.signedWith(0, late)
		d.finalize(late)
		final := must.Get(d.GetNetwork(d.ctx, &v1.GetNetworkRequest{})).Final.Height
		d.Nodes[0].Fail(fault)

		if page, err := d.ListBlocks(d.ctx, &v1.ListBlocksRequest{FromHeight: 1, Limit: 256}); err != nil || uint64(len(page.Blocks)) != final {
			t.Errorf("%s: of %d blocks it lists %v, %v", fault, final, page, err)
		}
		if page, err := d.ListBlocks(d.ctx, &v1.ListBlocksRequest{MayBeBehind: true}); err != nil || page.Blocks[0].Block.Height != final {
			t.Errorf("%s: as the newest that it has, of %d, it lists %v, %v", fault, final, page, err)
		}
		submit := func(encoded ...[]byte) (*v1.SubmitResponse, error) {
			return d.Submit(d.ctx, &v1.SubmitRequest{Instructions: encoded})
		}
		answer, err := submit(settled.Encode(), late.Encode())
		if err != nil || answer.FinalHeight != 0 {
			t.Fatalf("%s: a retry gets %v, %v", fault, answer, err)
		}
		d.verify(answer.Statuses[0].Receipt)
		d.verify(answer.Statuses[1].Receipt)
		for name, err := range map[string]error{
			"the next block":           failureOf(d.ListBlocks(d.ctx, &v1.ListBlocksRequest{FromHeight: final + 1})),
			"a forged retry":           failureOf(submit(forged.Encode())),
			"a retry and another":      failureOf(submit(settled.Encode(), d.Transfer("new", 1).Encode())),
			"a key that may be stolen": failureOf(d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"ref"}})),
		} {
			if connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("%s: %s gets %v", fault, name, err)
			}
		}
	}
}

// Its notices of new keys, and its final height, might be those of an old disk.
func TestANodeThatHasNotSeenTheChainMoveDoesNotSayWhoGoverns(t *testing.T) {
	d := newDesk(t)
	d.Nodes[0].Fail(apitest.Unsure)
	if answer, err := d.GetGovernance(d.ctx, &v1.GetGovernanceRequest{}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("got %v, %v", answer, err)
	}
}

func TestANodeWithNothingLeftToFetchSettlesButSaysNothingUnproved(t *testing.T) {
	d := newDesk(t)
	d.Nodes[0].Fail(apitest.MakingSure)
	sound, forged := d.Transfer("ref", 1), d.Transfer("forged", 1)
	forged.Signatures[0].Bytes[0] ^= 1
	stream := must.Get(d.Settle(d.ctx))
	must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 1, Instructions: [][]byte{sound.Encode()}}))
	for must.Get(stream.Receive()).GetAcknowledgement() == nil {
	}
	d.finalize()
	for len(must.Get(stream.Receive()).GetFinal().GetReceipts()) == 0 {
	}

	must.Do(stream.Send(&v1.SettleRequest{SentAtMs: 1, Submission: 2, Instructions: [][]byte{forged.Encode()}}))
	response, rejectionErr := stream.Receive()
	for rejectionErr == nil && response.GetAcknowledgement() == nil {
		response, rejectionErr = stream.Receive()
	}
	_, submitErr := d.Submit(d.ctx, &v1.SubmitRequest{Instructions: [][]byte{d.Transfer("new", 1).Encode()}})
	_, statusErr := d.GetStatus(d.as(1), &v1.GetStatusRequest{Refs: []string{"ref"}})
	_, positionsErr := d.ListPositions(d.as(1), &v1.ListPositionsRequest{})
	_, blocksErr := d.ListBlocks(d.ctx, &v1.ListBlocksRequest{})
	for i, err := range []error{rejectionErr, submitErr, statusErr, positionsErr, blocksErr} {
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("call %d: got %v", i, err)
		}
	}
}

func TestJSON(t *testing.T) {
	d := newDesk(t)
	item := fmt.Sprintf("%q", base64.StdEncoding.EncodeToString(d.Transfer("ref", 1).Encode()))
	one := `{"instructions": [` + item + `]}`
	for _, test := range []struct {
		method, body string
		code         int
		says         string
	}{
		{"GetNetwork", `{}`, 200, `"CONDITION_HEALTHY"`},
		{"Submit", one, 200, `"STAGE_PENDING"`},
		{"Submit", `{"instructions": [""]}`, 200, `"STAGE_REJECTED"`},
		{"Submit", `{}`, 400, "instructions: there must be 1 to"},
		{"Submit", `{"instructions": [` + strings.Repeat(item+",", 1024) + item + `]}`, 400, "instructions: there must be 1 to"},
		{"Submit", `{"instructions": ["` + strings.Repeat("A", 1<<20) + `"]}`, 429, "larger than"},
		{"Submit", `{"instructions": [` + item + `], "waitMs": 60001}`, 400, "wait_ms:"},
		{"Submit", `{"instructions": [` + item + `], "wait": 1}`, 400, `unknown field \"wait\"`},
		{"ListBlocks", `{"limit": 257}`, 400, "limit:"},
		{"ListPositions", `{}`, 401, "tidewater token"},
	} {
		if response, body := d.curl(test.method, test.body); response.StatusCode != test.code || !strings.Contains(body, test.says) {
			t.Errorf("%s %.60s: got %d %s", test.method, test.body, response.StatusCode, body)
		}
	}
	d.Nodes[0].Fail(apitest.Overloaded)
	if response, body := d.curl("Submit", strings.Replace(one, item, fmt.Sprintf("%q", base64.StdEncoding.EncodeToString(d.Transfer("more", 1).Encode())), 1)); response.StatusCode != 429 || response.Header.Get("Retry-After") != "1" {
		t.Errorf("overloaded: got %d %v %s", response.StatusCode, response.Header, body)
	}
	if status := d.status(1, "more"); status.Stage != v1.Stage_STAGE_UNKNOWN {
		t.Errorf("what was turned away is %v", status)
	}
}

func TestAFullRelayStillGivesReceipts(t *testing.T) {
	d := newDesk(t)
	in := d.Transfer("settled", 1)
	d.submit(0, in)
	for range 4 {
		d.Step()
	}
	d.Nodes[0].Fail(apitest.Overloaded)
	if status := d.submit(0, in)[0]; status.Stage != v1.Stage_STAGE_FINAL {
		t.Errorf("got %v", status)
	}
}

func TestWaitersAreBoundedAndShareThePlacesByAddress(t *testing.T) {
	const calls, placesOfOne = 20, 8
	d := newDesk(t)
	answered := make(chan error, calls)
	for range calls {
		go func() {
			answered <- failureOf(d.GetStatus(d.as(3), &v1.GetStatusRequest{Refs: slices.Repeat([]string{"ref"}, 1024), WaitMs: 60_000}))
		}()
	}
	for range calls - placesOfOne {
		if err := <-answered; err != nil {
			t.Fatalf("a call that has no place is not answered at once: %v", err)
		}
	}
	if status := d.submit(60_000, d.Transfer("beside it", 1))[0]; status.Stage != v1.Stage_STAGE_PENDING {
		t.Errorf("at the same address: %v", status)
	}
	d.Run(50 * time.Millisecond)
	response, err := d.fromElsewhere().Submit(d.ctx, &v1.SubmitRequest{WaitMs: 60_000, Instructions: [][]byte{d.Transfer("elsewhere", 1).Encode()}})
	if err != nil || response.Statuses[0].Outcome != "settled" || len(answered) > 0 {
		t.Errorf("a call from another address got %v, %v, and %d more calls have stopped waiting", response, err, len(answered))
	}
}

func TestBlocksAreReportedInOrder(t *testing.T) {
	d := newDesk(t)
	d.Step()
	d.Step()
	stream := must.Get(d.WatchBlocks(d.ctx, &v1.WatchBlocksRequest{}))
	var got []string
	var hashes []string
	for len(got) < 6 && stream.Receive() {
		if got == nil {
			d.Step()
			d.Nodes[0].Fail(apitest.Lagging)
			d.Step()
		}
		for _, block := range stream.Msg().Blocks {
			got = append(got, fmt.Sprint(block.Stage, block.Height))
			if block.Stage == v1.Stage_STAGE_FINAL {
				hashes = append(hashes, block.Hash)
			}
		}
	}
	if want := []string{"STAGE_ATTESTED 2", "STAGE_FINAL 1", "STAGE_ATTESTED 3", "STAGE_FINAL 2", "STAGE_ATTESTED 4", "STAGE_FINAL 3"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
	for request, want := range map[*v1.ListBlocksRequest][]string{
		{}: hashes[2:], {Limit: 9}: hashes, {FromHeight: 1, Limit: 2}: hashes[:2], {FromHeight: 4}: nil,
	} {
		var listed []string
		for _, block := range must.Get(d.ListBlocks(d.ctx, request)).Blocks {
			listed = append(listed, must.Get(must.Get(receipt.NewVerifier(d.Genesis)).VerifyBlock(block.Finality)).BlockHash.String())
		}
		if !slices.Equal(listed, want) {
			t.Errorf("%v lists %q, want %q", request, listed, want)
		}
	}
}

func TestOutcomesGoToPartiesOnly(t *testing.T) {
	d := newDesk(t)
	d.submit(0, d.Transfer("ref", 1))
	d.Step()
	d.Step()
	for member, want := range map[uint64]int{1: 1, 2: 1, 3: 0} {
		stream := must.Get(d.WatchOutcomes(d.as(member), &v1.WatchOutcomesRequest{FromHeight: 1}))
		if !stream.Receive() || len(stream.Msg().Inclusions) != want || stream.Msg().NextHeight != 2 {
			t.Errorf("member %d got %v, %v", member, stream.Msg(), stream.Err())
		}
	}
}

func TestEvidenceCanBeChecked(t *testing.T) {
	d := newDesk(t)
	ratify := func(block byte) chain.Vote {
		return d.Vote(chain.Statement{Kind: chain.Ratify, Height: 4, Block: chain.Hash{block}}, 1)
	}
	d.Nodes[0].Evidence = []chain.Evidence{{First: ratify(1), Second: ratify(2)}}
	listed := must.Get(d.ListEvidence(d.ctx, &v1.ListEvidenceRequest{})).Evidence[0]
	if rule, err := chain.ReadEvidence(wire.NewReader(listed.Votes)).Verify(d.Network.Network); err != nil || string(rule) != listed.Rule || listed.Validator != 1 {
		t.Errorf("%v proves %q, %v", listed, rule, err)
	}
}

func FuzzSubmit(f *testing.F) {
	d := newDesk(f)
	f.Add(d.Transfer("ref", 1).Encode())
	f.Add([]byte("\x01\x02\xff\xfe"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		response, err := d.Submit(t.Context(), &v1.SubmitRequest{Instructions: [][]byte{encoded}})
		if err != nil {
			t.Fatal(err)
		}
		if status := response.Statuses[0]; status.Rejection.GetField() == "" && status.Ref != "ref" {
			t.Fatalf("got %v", status)
		}
	})
}

// Copies of a pending instruction cost their sender nothing, and each is watched.
func TestOneMemberCannotTakeEveryWatch(t *testing.T) {
	d := newDesk(t)
	copies := &v1.SubmitRequest{Instructions: slices.Repeat([][]byte{d.Transfer("again", 1).Encode()}, 1024)}
	for range 33 { // That is more than an eighth of the watches.
		must.Get(d.Submit(d.ctx, copies))
	}
	again := d.Transfer("again", 1)
	if got := d.acknowledgementOf(again); len(got.AskAgain) == 0 {
		t.Fatalf("there is room for yet another copy: %v", got)
	}
	other := d.Transfer("other", 1)
	other.From.Member, other.Signatures = 3, nil
	other.Sign(d.ID, ledgertest.Signer(3, 0))
	if got := d.acknowledgementOf(other, d.Transfer("new", 1)); got.Retry != nil || len(got.AskAgain)+len(got.Rejections) > 0 {
		t.Errorf("another member's, and a new one of the same member's, get %v", got)
	}
	d.Step()
	d.Step()
	for later := d.Transfer("later", 1); len(d.acknowledgementOf(later, later).AskAgain) > 0; {
		must.Succeed(t, d.ctx.Err()) // There must be room for copies again, once their instruction is final.
	}
}
