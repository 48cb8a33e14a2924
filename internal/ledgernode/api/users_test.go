package api_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// addUser gives member 1 a user, or gives that user other rights.
func (d *desk) addUser(ref string, rights instruction.Rights) instruction.Signer {
	user := ledgertest.Signer(1, uint64(rights.Name[0]))
	user.KeyVersion = user.Public().UserNumber()
	d.finalize(d.signedWith(0, &instruction.Instruction{Kind: instruction.AddUser, Ref: ref, Expiry: 1 << 50, By: 1, Key: user.Public(), Rights: &rights}))
	return user
}

func (d *desk) signedBy(user instruction.Signer, in *instruction.Instruction) *instruction.Instruction {
	must.Do(in.Sign(d.ID, user))
	return in
}

func (d *desk) asUser(user instruction.Signer) context.Context {
	return d.bearing(must.Get(access.NewToken(d.ID, user, 0, time.Now().Add(time.Hour))))
}

func firstOf[Message any](stream *connect.ServerStreamForClient[Message], err error) (*Message, error) {
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	stream.Receive()
	return stream.Msg(), stream.Err()
}

func TestEveryCallShowsAUserOnlyItsAccountsAndOnlyWhileItCounts(t *testing.T) {
	d := newDesk(t)
	all := d.addUser("1", instruction.Rights{Name: "all", Role: instruction.Instructor})
	some := d.addUser("2", instruction.Rights{Name: "some", Role: instruction.Instructor, Accounts: []string{"OURS"}, Prefix: "t"})
	expired := d.addUser("3", instruction.Rights{Name: "expired", Role: instruction.Instructor, Until: 1})
	revoked := d.addUser("4", instruction.Rights{Name: "revoked", Role: instruction.Instructor})
	moves := []*instruction.Instruction{{Kind: instruction.RevokeUser, Ref: "5", Expiry: 1 << 50, By: 1, Governance: instruction.Governance{Version: revoked.KeyVersion}}}
	into := func(account string) *instruction.Instruction {
		in := d.Transfer("t"+account[:1], 1)
		in.To = instruction.Account{Member: 1, ID: account}
		return in
	}
	for _, account := range []string{"OURS", "THEIRS"} {
		held := into(account)
		held.Ref, held.Schedule.Hold = "h"+account[:1], true
		moves = append(moves, &instruction.Instruction{Kind: instruction.Open, Ref: account[:1], Expiry: 1 << 50, To: held.To}, into(account), held)
	}
	for _, in := range moves {
		d.signedBy(ledgertest.Signer(1, 0), in)
	}
	d.finalize(moves...)
	height := d.status(1, "tO").Height

	type question struct {
		ctx     context.Context
		user    instruction.Signer
		account string
	}
	submit := func(q question, more uint64) (proto.Message, error) {
		in := into(q.account)
		in.Quantity += more
		return d.Submit(q.ctx, &v1.SubmitRequest{Instructions: [][]byte{d.signedBy(q.user, in).Encode()}})
	}
	for name, call := range map[string]func(question) (proto.Message, error){
		"a retry":     func(q question) (proto.Message, error) { return submit(q, 0) },
		"other terms": func(q question) (proto.Message, error) { return submit(q, 1) },
		"GetStatus": func(q question) (proto.Message, error) {
			return d.GetStatus(q.ctx, &v1.GetStatusRequest{Refs: []string{into(q.account).Ref}})
		},
		"GetAuthorisation": func(q question) (proto.Message, error) {
			return d.GetAuthorisation(q.ctx, &v1.GetAuthorisationRequest{Sender: 1, Ref: into(q.account).Ref})
		},
		"ListPositions":  func(q question) (proto.Message, error) { return d.ListPositions(q.ctx, new(v1.ListPositionsRequest)) },
		"ListOpenTrades": func(q question) (proto.Message, error) { return d.ListOpenTrades(q.ctx, new(v1.ListOpenTradesRequest)) },
		"Feed":           func(q question) (proto.Message, error) { return firstOf(d.Feed(q.ctx, new(v1.FeedRequest))) },
		"Feed of receipts": func(q question) (proto.Message, error) {
			return firstOf(d.Feed(q.ctx, &v1.FeedRequest{Detail: v1.Detail_DETAIL_RECEIPTS}))
		},
		"WatchOutcomes": func(q question) (proto.Message, error) {
			return firstOf(d.WatchOutcomes(q.ctx, &v1.WatchOutcomesRequest{FromHeight: height}))
		},
	} {
		for i, user := range []instruction.Signer{all, some, expired, revoked} {
			for _, account := range []string{"OURS", "THEIRS"} {
				answer, err := call(question{d.asUser(user), user, account})
				if shown := bytes.Contains(must.Get(proto.Marshal(answer)), []byte(account)); shown != (i == 0 || i == 1 && account == "OURS") {
					t.Errorf("%s shows %s to user %d: %t (%v)", name, account, i+1, shown, err)
				}
			}
		}
	}
	_, statement := d.GetStatement(d.asUser(some), new(v1.GetStatementRequest))
	if _, books := d.GetBooks(d.asUser(some), new(v1.GetBooksRequest)); connect.CodeOf(statement) != connect.CodePermissionDenied || connect.CodeOf(books) != connect.CodePermissionDenied {
		t.Errorf("a statement gives %v, and the books %v", statement, books)
	}
}

func TestAUsersPermitLastsWhileThatUserMayReadEverything(t *testing.T) {
	d := newDesk(t)
	observe := func(user instruction.Signer) (*connect.ServerStreamForClient[v1.FollowResponse], error) {
		permit := must.Get(access.NewPermit(d.ID, user, genesis.Key(observerKey[32:]), time.Now().Add(time.Hour)))
		return callFeed(d.ctx, d.Chain, &v1.FollowRequest{Credential: permit.Credential(observerKey, 0)})
	}
	narrowed, revoked := d.addUser("1", instruction.Rights{Name: "n", Role: instruction.Reader}), d.addUser("2", instruction.Rights{Name: "r", Role: instruction.Reader})
	streams := []*connect.ServerStreamForClient[v1.FollowResponse]{must.Get(observe(narrowed)), must.Get(observe(revoked))}
	d.finalize(d.signedWith(0, &instruction.Instruction{Kind: instruction.RevokeUser, Ref: "3", Expiry: 1 << 50, By: 1, Governance: instruction.Governance{Version: revoked.KeyVersion}}))
	must.Get(observe(narrowed))
	d.addUser("4", instruction.Rights{Name: "n", Role: instruction.Reader, Accounts: []string{"0"}})
	d.finalize()
	for i, stream := range streams {
		for stream.Receive() {
		}
		if connect.CodeOf(stream.Err()) != connect.CodeUnauthenticated {
			t.Errorf("stream %d ended with %v", i, stream.Err())
		}
	}
	if _, err := observe(narrowed); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("a user with one account gets %v", err)
	}
}

func TestAnAuthorisationHasTheApprovalsThatWereGiven(t *testing.T) {
	d := newDesk(t)
	anna, ben := d.addUser("1", instruction.Rights{Name: "anna", Role: instruction.Approver}), d.addUser("2", instruction.Rights{Name: "ben", Role: instruction.Approver})
	approved := d.signedBy(anna, d.Transfer("approved", 1))
	d.finalize(approved)
	height := d.status(1, "approved").Height
	own, good := d.signedBy(anna, new(approved.Approval(height, anna))), d.signedBy(ben, new(approved.Approval(height, ben)))
	d.finalize(own, good)
	if a := must.Get(d.verifier().VerifyAuthorisation(must.Get(d.authorisation(1, 1, "approved")))); a.Names[0] != "anna" || len(a.Approvals) != 1 || a.Approvals[0].Names[0] != "ben" {
		t.Errorf("got %v", a.Fields())
	}
}
