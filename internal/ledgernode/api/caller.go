package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// caller returns the token that the call carries, if it is good.
func (s *Server) caller(ctx context.Context) (access.Token, error) {
	token, err := s.reader(ctx)
	if err == nil && token.Subject != nil {
		return token, invalid(access.SubjectHeader, "has no place in this call")
	}
	return token, err
}

// reader is caller for a call by which a supervisor may read another member: see Token.Whose.
func (s *Server) reader(ctx context.Context) (access.Token, error) {
	var scheme, text string
	call, overHTTP := connect.CallInfoForHandlerContext(ctx)
	if overHTTP {
		scheme, text, _ = strings.Cut(call.RequestHeader().Get("Authorization"), " ")
	}
	if !strings.EqualFold(scheme, "Bearer") {
		return access.Token{}, unauthenticated(errors.New("give `Bearer TOKEN`, with a token from `tidewater token`"))
	}
	token, err := access.ParseToken(strings.TrimLeft(text, " "))
	if err != nil {
		return token, unauthenticated(err)
	}
	if token.Subject, err = subjectOf(call); err != nil {
		return token, err
	}
	if err = s.authorise(token); err == nil {
		connectionOf(ctx).prove(token.Member)
	}
	return token, err
}

// authorise checks a token. It accepts only a key that counts now, so replacing or revoking a stolen key also ends the
// thief's right to read.
func (s *Server) authorise(token access.Token) error {
	if err := s.awaitCurrent(); err != nil {
		return err
	}
	return s.checkToken(token)
}

// checkToken is authorise by the ledger as it is, which may be behind.
func (s *Server) checkToken(token access.Token) error {
	key, known := s.backend.Ledger.Key(token.Member, token.KeyVersion)
	if !known {
		return unauthenticated(fmt.Errorf("%s is unknown", instruction.DescribeKey(token.Member, token.KeyVersion)))
	}
	if err := token.Check(s.backend.Network.ID, key, s.backend.Self, s.backend.Now()); err != nil {
		return unauthenticated(err)
	}
	if _, err := s.viewOf(token); err != nil {
		ended, _ := errors.AsType[*instruction.FieldError](err)
		return unauthenticated(fmt.Errorf("this was member %d's, but is not its current key: %s", token.Member, ended.Problem))
	}
	if token.Subject != nil {
		return s.checkSupervisor(token)
	}
	return nil
}

// viewOf returns what the key of a token that has been checked may read at this moment. With an error, that is nothing.
func (s *Server) viewOf(token access.Token) (ledger.View, error) {
	members, now := s.backend.Ledger.Membership(), s.backend.Now().UnixMilli()
	view, err := members.View(token.Member, token.KeyVersion, now)
	switch {
	case token.Subject == nil || err != nil:
		return view, err
	case view.ShowsAll() && members.Supervises(token.Member, now):
		return view.Of(*token.Subject), nil
	}
	return ledger.View{}, nil
}

// authoriseForAll is authorise for an answer whose proof covers all of a member's accounts, and so can't leave any out.
func (s *Server) authoriseForAll(token access.Token) error {
	err := s.authorise(token)
	if view, _ := s.viewOf(token); err == nil && !view.ShowsAll() {
		return connect.NewError(connect.CodePermissionDenied, errors.New("this key may read only some accounts, and the proof covers them all: it can list positions and trades, and export movements"))
	}
	return err
}

func unauthenticated(err error) error {
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("authorization: %w", err))
}

// callerInTurn is caller for a call that is dear to answer. It waits in the queue of listings, and the call must release
// its place.
func (s *Server) callerInTurn(ctx context.Context) (_ access.Token, release func(), _ error) {
	token, err := s.caller(ctx)
	if err != nil {
		return token, nil, err
	}
	release, err = s.listing.take(ctx, token.Member)
	return token, release, err
}
