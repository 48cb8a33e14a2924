package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
)

// caller returns the token that the call carries, if it is good.
func (s *Server) caller(ctx context.Context) (access.Token, error) {
	var scheme, text string
	if call, overHTTP := connect.CallInfoForHandlerContext(ctx); overHTTP {
		scheme, text, _ = strings.Cut(call.RequestHeader().Get("Authorization"), " ")
	}
	if !strings.EqualFold(scheme, "Bearer") {
		return access.Token{}, unauthenticated(errors.New("give `Bearer TOKEN`, with a token from `tidewater token`"))
	}
	token, err := access.ParseToken(strings.TrimLeft(text, " "))
	if err != nil {
		return token, unauthenticated(err)
	}
	if err = s.authorise(token); err == nil {
		connectionOf(ctx).prove(token.Member)
	}
	return token, err
}

// authorise checks a token. It accepts only a member's current key, so replacing a stolen key also ends the thief's
// right to read.
func (s *Server) authorise(token access.Token) error {
	if err := s.awaitCurrent(); err != nil {
		return err
	}
	member, known := s.backend.Ledger.Member(token.Member)
	if !known || member.KeyVersion != token.KeyVersion {
		return unauthenticated(fmt.Errorf("member %d is unknown, or version %d is not its current key, perhaps because it has been replaced", token.Member, token.KeyVersion))
	}
	if err := token.Check(s.backend.Network.ID, member.Key, s.backend.Self, s.backend.Now()); err != nil {
		return unauthenticated(err)
	}
	return nil
}

func unauthenticated(err error) error {
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("authorization: %w", err))
}
