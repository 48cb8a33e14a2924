package api

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func invalid(field, format string, arguments ...any) error {
	problem := fmt.Sprintf(format, arguments...)
	return detailed(connect.CodeInvalidArgument, field+": "+problem, &v1.FieldError{Field: field, Problem: problem, Reason: v1.Reason_REASON_MALFORMED})
}

func overloaded(reason string) error {
	return retryError(connect.CodeResourceExhausted, "overloaded: "+reason, overloadPause)
}

func retryError(code connect.Code, reason string, after time.Duration) error {
	err := detailed(code, fmt.Sprintf("%s; retry in %v, or at another node", reason, after), retryLater(reason, after))
	err.Meta().Set("Retry-After", strconv.Itoa(int((after+time.Second-1)/time.Second)))
	return err
}

func retryLater(reason string, after time.Duration) *v1.RetryLater {
	return &v1.RetryLater{Reason: reason, AfterMs: uint32(after.Milliseconds())}
}

func detailed(code connect.Code, message string, detail proto.Message) *connect.Error {
	err := connect.NewError(code, errors.New(message))
	if packed, failure := connect.NewErrorDetail(detail); failure == nil {
		err.AddDetail(packed)
	}
	return err
}

// rejection names the field of an instruction that the admission check found fault with.
func rejection(fault error) *v1.FieldError {
	if named, ok := errors.AsType[*instruction.FieldError](fault); ok {
		return &v1.FieldError{Field: named.Field, Problem: strings.ToValidUTF8(named.Problem, "?"), Reason: v1.Reason(named.Reason)}
	}
	return &v1.FieldError{Field: "instruction", Problem: fault.Error(), Reason: v1.Reason_REASON_MALFORMED}
}

func (s *Server) status() Status { return s.Qualify(s.backend.Status()) }

// A node must never answer from a stale ledger, but answers differ in how much harm that could do. So each call makes
// one of four checks, from the strictest down. A position, a rejection or "this ref is unknown" is believed on the
// node's word, and needs awaitCurrent or checkCurrent. A report of the newest block needs checkSure. Taking an
// instruction needs only checkServing or checkSettling. A final block or a receipt is true however old the node's ledger
// is, and a node gives any that it holds. These checks go by what the node knows. What it can't know, such as that it is
// cut off, is caught by the blocks' times: see freshness.go.

// holds reports whether the ledger has reached a height above 0, and the node has not halted.
func (s *Server) holds(height uint64) bool {
	return height > 0 && height <= s.backend.Ledger.Final().Height && !s.status().Halted
}

// awaitCurrent is like checkCurrent, but gives the ledger lagTime to reach the height that is known to be final now.
func (s *Server) awaitCurrent() error {
	known := s.status().KnownFinal
	if s.checkSure() == nil && s.backend.Ledger.Final().Height < known {
		ctx, cancel := context.WithTimeout(context.Background(), lagTime)
		defer cancel()
		_ = s.awaitHeight(ctx, known) // checkReached gives the better error.
	}
	return s.checkReached(known)
}

// checkCurrent fails unless the ledger has every block that the node knows to be final. Call it before reading the ledger.
func (s *Server) checkCurrent() error {
	return s.checkReached(s.status().KnownFinal)
}

func (s *Server) checkReached(known uint64) error {
	if err := s.checkSure(); err != nil {
		return err
	}
	if height := s.backend.Ledger.Final().Height; height < known {
		return retryError(connect.CodeUnavailable, fmt.Sprintf("this node's ledger is at height %d, and %d is final", height, known), catchUpPause)
	}
	return nil
}

// checkSure fails unless the node is sure that it knows all that it has ever reported.
func (s *Server) checkSure() error {
	if status := s.status(); status.Unsure && !status.Halted && status.Condition != CatchingUp {
		return retryError(connect.CodeUnavailable, "this node has not seen the chain move since it started", catchUpPause)
	}
	return s.checkServing()
}

// checkServing fails while the node is catching up, has halted, or may be an old backup. It is enough for taking instructions.
func (s *Server) checkServing() error {
	switch status := s.status(); {
	case status.Halted:
		return retryError(connect.CodeUnavailable, status.Reason, catchUpPause)
	case status.Condition == CatchingUp:
		return retryError(connect.CodeUnavailable, "this node is catching up", catchUpPause)
	case status.MayBeRestored:
		return retryError(connect.CodeUnavailable, "this node has lost its signing record, and has not seen the chain move since", catchUpPause)
	}
	return nil
}

// checkSettling is like checkServing, but also passes a node that has fetched every final block it knows of, and is
// only making sure that there are no more. It is for Settle alone. After a stall the desks' backlog takes seconds to
// check, and this lets such a relay start on the backlog while it would otherwise be idle.
func (s *Server) checkSettling() error {
	if status := s.status(); status.Fetched && !status.Halted {
		return nil
	}
	return s.checkServing()
}

func checkCount(field string, count int) error {
	if count == 0 || count > maxRequestItems {
		return invalid(field, "there must be 1 to %d, not %d", maxRequestItems, count)
	}
	return nil
}
