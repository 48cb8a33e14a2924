package api_test

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A role is a key that asks about member 3, whose account SECRET only those may see who can read that member.
type role struct {
	name string
	instruction.Signer
	hasSomeAccounts, supervises, isSuspended, hasEnded bool
}

// ask makes a call of the desks' service, and returns its first message.
func (d *desk) ask(ctx context.Context, call string, request proto.Message) (proto.Message, error) {
	method := reflect.ValueOf(d.DeskServiceClient).MethodByName(call)
	argument := reflect.New(method.Type().In(1).Elem())
	if request != nil {
		argument = reflect.ValueOf(request)
	}
	results := method.Call([]reflect.Value{reflect.ValueOf(ctx), argument})
	err, _ := results[1].Interface().(error)
	stream, isStream := results[0].Interface().(interface {
		Receive() bool
		Err() error
		Close() error
	})
	if err != nil {
		return nil, err
	} else if !isStream {
		return results[0].Interface().(proto.Message), nil
	}
	defer stream.Close()
	stream.Receive()
	return results[0].MethodByName("Msg").Call(nil)[0].Interface().(proto.Message), stream.Err()
}

func TestEveryCallNeedsTheRightsOfItsRow(t *testing.T) {
	testkit.Slow(t)
	rows := map[string][]string{}
	for _, cells := range testkit.Table(t, "../../../docs/specification/rights.md", "Calls") {
		for call := range strings.SplitSeq(cells[0], ", ") {
			rows[call] = cells[1:]
		}
	}
	for _, file := range []protoreflect.FileDescriptor{v1.File_tidewater_v1_desk_proto, v1.File_tidewater_v1_feed_proto} {
		for calls, i := file.Services().Get(0).Methods(), 0; i < calls.Len(); i++ {
			if call := string(calls.Get(i).Name()); rows[call] == nil {
				t.Errorf("%s has no row", call)
			}
		}
	}

	d := newDesk(t, func(file *genesis.File) {
		for _, id := range []uint64{7, 8, 9} {
			file.Members = append(file.Members, genesis.Member{ID: id, Name: fmt.Sprint(id), Key: genesis.Key(ledgertest.Key(id, 0))})
		}
		file.Roles.Supervisors, file.Parameters.CheckpointInterval = []uint64{8, 9}, 4
	})
	var sent int
	settle := func(in instruction.Instruction, others ...instruction.Signer) *instruction.Instruction {
		sent++
		in.Ref, in.Expiry, in.Signatures = fmt.Sprintf("R%03d", sent), 1<<50, nil
		for _, signer := range append([]instruction.Signer{ledgertest.Signer(in.Sender(), 0)}, others...) {
			must.Do(in.Sign(d.ID, signer))
		}
		d.finalize(&in)
		return &in
	}
	user := func(rights instruction.Rights) instruction.Signer {
		key := ledgertest.Signer(3, uint64(rights.Name[0]))
		key.KeyVersion = key.Public().UserNumber()
		settle(instruction.Instruction{Kind: instruction.AddUser, By: 3, Key: key.Public(), Rights: &rights})
		return key
	}
	roles := []*role{
		{name: "the member", Signer: ledgertest.Signer(3, 0)},
		{name: "its reader", Signer: user(instruction.Rights{Name: "reader", Role: instruction.Reader})},
		{name: "its limited user", Signer: user(instruction.Rights{Name: "limited", Role: instruction.Reader, Accounts: []string{"1"}}), hasSomeAccounts: true},
		{name: "the issuer", Signer: ledgertest.Signer(1, 0)},
		{name: "a counterparty and cash agent", Signer: ledgertest.Signer(2, 0)},
		{name: "a stranger", Signer: ledgertest.Signer(7, 0)},
		{name: "a supervisor", Signer: ledgertest.Signer(8, 0), supervises: true},
		{name: "another supervisor", Signer: ledgertest.Signer(9, 0), supervises: true},
	}
	move := *d.Transfer("", 1)
	move.From, move.To = instruction.Account{Member: 3, ID: "0"}, instruction.Account{Member: 2, ID: "0"}
	settle(move)
	move.To = instruction.Account{Member: 3, ID: "SECRET"}
	settle(instruction.Instruction{Kind: instruction.Open, To: move.To})
	secret := settle(move)
	height := d.status(3, secret.Ref).Height
	if height == 0 {
		t.Fatal("the transfer has no outcome")
	}
	move.Schedule.Hold = true
	settle(move)
	for range 8 {
		d.Step()
	}
	forged := *secret
	forged.Signatures = []instruction.Signature{{Member: 3}}
	requests := map[string]proto.Message{
		"GetStatus": &v1.GetStatusRequest{Refs: []string{secret.Ref}}, "GetAuthorisation": &v1.GetAuthorisationRequest{Sender: 3, Ref: secret.Ref},
		"WatchOutcomes": &v1.WatchOutcomesRequest{FromHeight: height}, "GetStatement": &v1.GetStatementRequest{Height: 1},
		"Submit": &v1.SubmitRequest{Instructions: [][]byte{forged.Encode()}},
	}
	requests["Settle"] = requests["Submit"]
	playAll := func(when string) {
		for call, row := range rows {
			for _, r := range append(roles, &role{name: "nobody", hasEnded: true}) {
				for _, namesMember := range []bool{false, true} {
					if fault := d.play(call, row[0], row[1] == "yes", requests[call], r, namesMember); fault != nil {
						t.Errorf("%s, %s by %s (naming the member: %t): %v", when, call, r.name, namesMember, fault)
					}
				}
			}
		}
	}
	playAll("at first")

	byOperators := func(kind instruction.Kind, r *role, office instruction.Role) {
		in := instruction.Instruction{Kind: kind, By: 0, Subject: r.Member}
		in.Role = office
		settle(in, ledgertest.Signer(map[bool]uint64{true: 1, false: 3}[r.Member == 3], 0))
	}
	byOperators(instruction.Dismiss, roles[3], instruction.Issuer)
	byOperators(instruction.Dismiss, roles[4], instruction.CashAgent)
	byOperators(instruction.Dismiss, roles[7], instruction.Supervisor)
	roles[7].supervises = false
	playAll("after dismissals")
	for _, r := range []*role{roles[4], roles[5], roles[6], roles[0]} {
		byOperators(instruction.Suspend, r, 0)
		r.isSuspended, r.supervises = true, false
	}
	roles[1].isSuspended, roles[2].isSuspended = true, true
	playAll("after suspensions")
	for _, r := range append(roles[1:len(roles):len(roles)], roles[0]) {
		if r.hasEnded = true; r.KeyVersion == 0 {
			settle(instruction.Instruction{Kind: instruction.RevokeKey, By: r.Member, Key: ledgertest.Key(r.Member, 1)})
		} else {
			settle(instruction.Instruction{Kind: instruction.RevokeUser, By: 3, Governance: instruction.Governance{Version: r.KeyVersion}})
		}
	}
	playAll("after revocations")
}

// play fails unless a call is refused as its row says, and shows the secret only to those who may read it.
func (d *desk) play(call, needs string, mayName bool, request proto.Message, r *role, namesMember bool) error {
	ctx, info := connect.NewClientContext(d.ctx)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if r.Secret != nil {
		info.RequestHeader().Set("Authorization", "Bearer "+must.Get(access.NewToken(d.ID, r.Signer, 0, time.Now().Add(time.Hour))))
	}
	if namesMember {
		info.RequestHeader().Set(access.SubjectHeader, "3")
	}
	var answer proto.Message
	var err error
	isAllowed, mayRead := !r.hasEnded && (!namesMember || mayName && r.supervises), !r.hasEnded && !r.hasSomeAccounts && (r.Member == 3 || r.supervises && namesMember)
	switch {
	case call == "Follow":
		var credential []byte
		if r.Secret != nil {
			credential = must.Get(access.NewPermit(d.ID, r.Signer, genesis.Key(observerKey[32:]), time.Now().Add(time.Hour))).Credential(observerKey, 0)
		}
		_, err = callFeed(ctx, d.Chain, &v1.FollowRequest{Credential: credential, FromHeight: 1 << 40})
		isAllowed = !r.hasEnded && !r.hasSomeAccounts && !r.isSuspended
	case call == "Settle":
		stream := must.Get(d.Settle(ctx))
		must.Do(stream.Send(&v1.SettleRequest{Instructions: request.(*v1.SubmitRequest).Instructions}))
		answer, err = stream.Receive()
		isAllowed = true
	default:
		answer, err = d.ask(ctx, call, request)
		isAllowed = needs == "nothing" || needs == "a signed instruction" || isAllowed && (needs == "a token" || !r.hasSomeAccounts)
	}
	code := connect.CodeOf(err)
	isRefused := code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || code == connect.CodeInvalidArgument && strings.Contains(err.Error(), access.SubjectHeader)
	isShown := answer != nil && bytes.Contains(must.Get(proto.Marshal(answer)), []byte("SECRET"))
	mustShow := strings.Contains("Feed ListPositions ListOpenTrades GetStatement GetStatus GetAuthorisation WatchOutcomes", call)
	if isRefused == isAllowed || isShown && !(mayRead && isAllowed) || !isShown && mayRead && isAllowed && mustShow {
		return fmt.Errorf("it is refused: %t, and shows the secret: %t (%v)", isRefused, isShown, err)
	}
	return nil
}
