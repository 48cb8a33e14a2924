package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A Session is a Settle stream without a socket or goroutines, for the simulator. It has the same admission check,
// waiting list and receipts as a real stream, and none of the limits on connections and memory. An error from any
// method ends it.
type Session struct {
	server *Server
	desk   *session
}

// OpenSession starts a session, which passes each response to send, and calls wake when there is news to Flush. The server must have a ledger.
func (s *Server) OpenSession(send func(*v1.SettleResponse), wake func()) (*Session, error) {
	if err := s.checkSettling(); err != nil {
		return nil, err
	}
	desk := s.join(context.WithValue(context.Background(), connectionKey{}, new(connection)), wake, func(response *v1.SettleResponse) error {
		send(response)
		return nil
	})
	return &Session{s, desk}, desk.greet(s.backend.Ledger.Final())
}

// Receive takes a request, and acknowledges it.
func (s *Session) Receive(request *v1.SettleRequest) error {
	if err := cmp.Or(context.Cause(s.desk.ctx), s.server.checkSettling()); err != nil {
		return err
	}
	return s.server.answer(s.desk, request, func(int) error { return nil })
}

// Flush sends the news that has gathered: the submissions that have been replicated, and what Server.Resolve has found final.
func (s *Session) Flush() error { return cmp.Or(s.desk.sendNotices(), context.Cause(s.desk.ctx)) }

// Close ends the session. Its instructions stay pending.
func (s *Session) Close() {
	s.desk.end(nil)
	s.server.waiting.leave(s.desk)
	s.desk.takeNotices()
}

// FirstUse returns the newest receipt of whatever has used an instruction's ref, or nil. It is how the simulator's desks
// read their histories, and asks for no token.
func (s *Server) FirstUse(in *instruction.Instruction) []byte {
	if len(in.Signatures) == 0 { // It is about to be signed. The ledger is asked only about valid ones, which name their sender.
		in = new(*in)
		in.Signatures = []instruction.Signature{{Member: in.Sender()}}
	}
	place := s.backend.Ledger.CheckRef(in).Place
	if place.Height == 0 {
		return nil
	}
	first := s.finalStatus(nameOf(in), place, nil)
	return slices.Concat(first.Receipt, first.StepReceipt)
}
