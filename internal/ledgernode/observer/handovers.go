package observer

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/frugal"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/proto/tidewater/v1/tidewaterv1connect"
)

// fetchHandovers fetches the handovers that the observer lacks, from whoever answers at an address. It doesn't check
// the answerer's key. Handovers carry their own proof, and the validator there may have a new key that only those
// handovers would show to be its own.
func (o *Observer) fetchHandovers(ctx context.Context, address string) error {
	asking, cancel := context.WithTimeout(ctx, handoverTime)
	defer cancel()
	return listHandovers(asking, address, o.history.Latest().Number, func(handover *epoch.Handover) error {
		if err := o.surveyIfBehind(ctx, address); err != nil {
			return err
		}
		return o.history.Extend(handover)
	})
}

// listHandovers passes take each handover that an address lists after an epoch, until either fails.
func listHandovers(ctx context.Context, address string, after uint32, take func(*epoch.Handover) error) error {
	desk := newDesk(address, maxHandoversBytes)
	for more := true; more; {
		page, err := desk.ListHandovers(ctx, &v1.ListHandoversRequest{AfterEpoch: after})
		if err != nil {
			return err
		}
		for _, listed := range page.Handovers {
			handover, err := epoch.DecodeHandover(listed.GetProof())
			if err != nil || handover.Change.Number <= after {
				return errLie
			}
			if err := take(handover); err != nil {
				return err
			}
			after = handover.Change.Number
		}
		more = page.More && len(page.Handovers) > 0
	}
	return nil
}

// newDesk returns a client for answers that prove themselves, so it takes any key.
func newDesk(address string, maxBytes int) tidewaterv1connect.DeskServiceClient {
	return tidewaterv1connect.NewDeskServiceClient(newCaller(func(genesis.Key) error { return nil }), address, frugal.Options(maxBytes, maxMessageFields))
}

func newCaller(accept func(genesis.Key) error) *http.Client {
	return access.NewCaller(&http.Transport{
		TLSClientConfig: access.KeyTLS(accept), TLSHandshakeTimeout: handoverTime, DisableKeepAlives: true, DisableCompression: true,
		MaxResponseHeaderBytes: frugal.MaxHeaderBytes,
	})
}

// lookForRelays fetches handovers when a relay keeps failing, or shows an unknown key, in case the table has changed.
// The relay may have become a leaf or replaced its key, and then its own handovers say so. If it is gone for good, any
// other validator's handovers say who has taken its place.
func (o *Observer) lookForRelays(ctx context.Context, failed *relay) error {
	known := o.relays.roster()
	if o.fetchHandovers(ctx, failed.api) != nil {
		if other := known.Addresses(stake.Index(rand.IntN(known.Len())))[0].API; other != "" {
			_ = o.fetchHandovers(ctx, other) // Another validator is tried next time.
		}
	}
	o.applying.Lock()
	defer o.applying.Unlock()
	return o.followRoster()
}

// keepHandover saves the handovers that a block's receipts need. The first seal that the old and the new table make
// jointly completes a handover, so keepHandover builds the handover from that seal. Nothing else would fetch it yet,
// since the observer can check a joint seal from its own ledger. But its desks need the handover to verify receipts.
func (o *Observer) keepHandover(proof *chain.Finality) error {
	if history, sealed := o.history, proof.Sealed(); sealed.Electorate.IsJoint() && sealed.Electorate.Epoch() > history.Latest().Number {
		_, _ = history.Complete(*sealed, proof.Seal) // If it fails, the handover is fetched once the new table votes alone.
	}
	return o.handovers.Save()
}

// followRoster saves any new handovers, and follows the relays that they name. The caller holds applying.
func (o *Observer) followRoster() error {
	if change := o.replica.Succession().Change; change != nil {
		_ = o.history.Propose(change) // It fails if the change is done already.
	}
	o.relays.follow(o.replica.Final().Electorate)
	return errors.Join(o.handovers.Resume(), o.handovers.Save())
}
