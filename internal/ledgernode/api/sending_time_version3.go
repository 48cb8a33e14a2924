package api

import (
	"github.com/tidewater-clearing/tidewater/genesis"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// takesUndated reports whether a submission may lack its sending time. The clients of versions up to 3 give none, and
// hold back old signatures for themselves.
func (s *Server) takesUndated() bool {
	return s.backend.Ledger.Succession().Epoch.Version <= genesis.Version3
}

// takesUndatedCall is takesUndated for Submit, whose request may set a limit to that.
func (s *Server) takesUndatedCall(request *v1.SubmitRequest) bool {
	//lint:ignore SA1019 Only these versions heed it.
	until := request.FreshUntilMs
	return s.takesUndated() && (until == 0 || uint64(max(s.backend.Now().UnixMilli(), s.chainTime())) <= until)
}
