package adversary

import (
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
)

// WrapPool comes between a relay's API and its mempool.
func (a *Agent) WrapPool(honest api.Pool) api.Pool { return censoringPool{honest, a} }

// censoringPool may drop submissions, and tell the desk that they are on their way.
type censoringPool struct {
	api.Pool
	agent *Agent
}

func (p censoringPool) Submit(envelopes []*instruction.Envelope, replicated func()) error {
	if !p.agent.DropsSubmissions() {
		return p.Pool.Submit(envelopes, replicated)
	}
	if replicated != nil {
		replicated()
	}
	return nil
}
