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
	ctx, cancel := context.WithTimeout(ctx, handoverTime)
	defer cancel()
	history := o.history
	desk := tidewaterv1connect.NewDeskServiceClient(newCaller(func(genesis.Key) error { return nil }), address, frugal.Options(maxHandoversBytes, maxMessageFields))
	for {
		had := history.Latest()
		page, err := desk.ListHandovers(ctx, &v1.ListHandoversRequest{AfterEpoch: had.Number})
		if err != nil {
			return err
		}
		for _, listed := range page.Handovers {
			handover, err := epoch.DecodeHandover(listed.GetProof())
			if err == nil {
				err = history.Extend(handover)
			}
			if err != nil {
				return err
			}
		}
		if !page.More || history.Latest() == had {
			return nil
		}
	}
}

func newCaller(accept func(genesis.Key) error) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: access.KeyTLS(accept), TLSHandshakeTimeout: greetingTime, DisableKeepAlives: true, DisableCompression: true,
		MaxResponseHeaderBytes: frugal.MaxHeaderBytes,
	}}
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
