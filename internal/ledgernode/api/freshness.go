package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// A read is a request whose answer may have no proof. It is answered as of a block that covers the moment at which it
// was asked, or not at all: see access.Moment.
type read interface{ GetAllowStale() bool }

// keepFresh is an interceptor that holds a read back until the ledger is fresh for it. Feed does that for itself.
func (s *Server) keepFresh(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		question, isRead := request.Any().(read)
		if !isRead {
			return next(ctx, request)
		}
		if err := s.checkRestartOfReader(ctx); err != nil {
			return nil, err
		}
		asked, err := s.askedAt(ctx, question)
		if err != nil {
			return nil, err
		}
		if !s.covers(asked) && mayHaveProof(question) {
			if response, err := next(ctx, request); err == nil && hasProof(response.Any()) {
				return s.dated(ctx, response), nil
			}
			if status, waits := question.(*v1.GetStatusRequest); waits {
				status.WaitMs = 0 // It has had its wait.
			}
		}
		if err := s.awaitFresh(ctx, asked); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		return s.dated(ctx, response), nil
	}
}

// askedAt returns the moment that a read's answer must cover.
func (s *Server) askedAt(ctx context.Context, question read) (access.Moment, error) {
	paged, isPaged := question.(interface{ GetPageToken() []byte })
	blocks, _ := question.(*v1.ListBlocksRequest)
	switch said := callOf(ctx).sentAt; {
	case question.GetAllowStale() || blocks.GetMayBeBehind():
		return access.Whenever, nil
	case isPaged && len(paged.GetPageToken()) > 0: // All the pages are as of the first one's block.
		return access.Whenever, nil
	case said == "":
		return s.present(), nil
	default:
		asked, err := s.parseMoment(said)
		if err != nil || asked == access.Whenever {
			return asked, err
		}
		return max(asked, s.present()), nil // The caller's clock may be slow.
	}
}

// present returns the time by which this node judges freshness.
func (s *Server) present() access.Moment {
	return access.MomentOf(s.chainClock.latest())
}

func (s *Server) parseMoment(header string) (access.Moment, error) {
	moment, err := access.ParseMoment(header, s.backend.Now())
	if err != nil {
		return 0, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return moment, nil
}

func mayHaveProof(question read) bool {
	switch question := question.(type) {
	case *v1.GetStatusRequest, *v1.GetAdmissionRequest, *v1.GetAuthorisationRequest:
		return true
	case *v1.ListBlocksRequest:
		return question.FromHeight > 0
	}
	return false
}

// hasProof reports whether no later block can change an answer to a read that mayHaveProof.
func hasProof(answer any) bool {
	switch answer := answer.(type) {
	case *v1.GetStatusResponse:
		return !slices.ContainsFunc(answer.Statuses, func(status *v1.InstructionStatus) bool { return status.Stage != v1.Stage_STAGE_FINAL })
	case *v1.GetAdmissionResponse:
		return len(answer.Receipt) > 0
	case *v1.ListBlocksResponse:
		return len(answer.Blocks) > 0
	}
	return true
}

// covers reports whether the ledger is fresh for a moment.
func (s *Server) covers(asked access.Moment) bool {
	final := s.backend.Ledger.Final()
	return asked.IsCoveredBy(final.Height, final.Time, final.Electorate, s.backend.Network)
}

// awaitFresh fails unless the ledger covers a moment within access.Patience. A node that knows that it is behind fails at once.
func (s *Server) awaitFresh(ctx context.Context, asked access.Moment) error {
	if s.covers(asked) {
		return nil
	}
	if err := s.checkSure(); err != nil {
		return err
	}
	if s.awaitChain(ctx, access.Patience, func() bool { return s.covers(asked) }) {
		return nil
	}
	final := s.backend.Ledger.Final()
	age := time.UnixMilli(int64(asked)).Sub(time.UnixMilli(int64(final.Time))).Round(100 * time.Millisecond)
	return retryError(connect.CodeUnavailable, fmt.Sprintf("stale: this node's newest final block, %d, is dated %v before the call, so the chain has stalled, "+
		"the node is cut off, or a clock is wrong; allow_stale gives the answer as of that block", final.Height, age), catchUpPause)
}

// awaitChain reports whether something that a final block brings has come in time. If there is no room for another
// call to wait, it looks only once.
func (s *Server) awaitChain(ctx context.Context, wait time.Duration, hasCome func() bool) bool {
	leave := s.awaited.enter(connectionOf(ctx).address, 1)
	if leave == nil {
		return hasCome()
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for {
		advanced := s.backend.Ledger.Advanced()
		if hasCome() {
			return true
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return false
		}
	}
}

// dated fills in an answer's final_time_ms. A caller that wants only bytes goes by the blocks that it has verified.
func (s *Server) dated(ctx context.Context, response connect.AnyResponse) connect.AnyResponse {
	var height uint64
	switch answer := response.Any().(type) {
	case interface{ GetFinalHeight() uint64 }:
		height = answer.GetFinalHeight()
	case interface{ GetHeight() uint64 }:
		height = answer.GetHeight()
	}
	answer := response.Any().(proto.Message).ProtoReflect()
	if field := answer.Descriptor().Fields().ByName("final_time_ms"); field != nil && !callOf(ctx).bytesOnly {
		if block, err := s.backend.Ledger.Block(height); err == nil {
			answer.Set(field, protoreflect.ValueOfInt64(int64(block.Time)))
		}
	}
	return response
}

// hasStopped reports whether the node has had no block for so long that its reads fail.
func (s *Server) hasStopped() bool {
	return !s.covers(access.MomentOf(s.backend.Now().Add(-access.Patience)))
}
