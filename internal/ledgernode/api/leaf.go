package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// namedRelays is how many relays a leaf suggests when it refuses a call that needs a ledger.
const namedRelays = 4

// forLeaves are the calls that need no ledger.
var forLeaves = []string{
	tidewaterv1connect.DeskServiceGetNetworkProcedure,
	tidewaterv1connect.DeskServiceWatchBlocksProcedure,
	tidewaterv1connect.DeskServiceListEvidenceProcedure,
	tidewaterv1connect.DeskServiceListHandoversProcedure,
}

// referToRelays wraps a leaf's service so that it refuses every call that is not in forLeaves, and names some relays to
// ask instead.
func (s *Server) referToRelays(service http.Handler) http.Handler {
	if s.backend.Ledger != nil {
		return service
	}
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(forLeaves, r.URL.Path) {
			service.ServeHTTP(w, r)
		} else {
			errorWriter.Write(w, r, connect.NewError(connect.CodeFailedPrecondition, s.referral()))
		}
	})
}

func (s *Server) referral() error {
	relays := cmp.Or(s.backend.Status().Electorate, s.backend.Network).Relays()
	var names []string
	for _, relay := range relays[:min(namedRelays, len(relays))] {
		names = append(names, fmt.Sprint(relay))
	}
	return fmt.Errorf("validator %d has no ledger node at this address; ask a relay, such as validator %s", s.backend.Self, strings.Join(names, " or "))
}

// final returns the newest final block, which a leaf has too.
func (s *Server) final() chain.FinalBlock {
	if s.backend.Ledger == nil {
		return s.backend.Status().Final
	}
	return s.backend.Ledger.Final()
}
