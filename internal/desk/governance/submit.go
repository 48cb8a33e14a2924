package governance

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// New returns an unsigned amendment that follows the last of its authority's. Its serial is the present time in Unix
// milliseconds, unless it must be higher because an earlier one was made by a fast clock.
func (s *State) New(terms epoch.Terms) *epoch.Amendment {
	amendment := &epoch.Amendment{Terms: terms, After: s.Last.Before(terms)}
	passed := amendment.After
	if keys, rotates := terms.(*epoch.RotateKeys); rotates { // The one before may be a thief's, a week ahead, that was retracted.
		passed = s.Base().Validators[keys.Validator].Serial
	}
	amendment.Serial = max(uint64(time.Now().UnixMilli()), passed+1)
	return amendment
}

// IsOperators reports whether an amendment needs a threshold of operators.
func IsOperators(amendment *epoch.Amendment) bool {
	switch amendment.Terms.(type) {
	case *epoch.SetStakes, *epoch.SetOperators, *epoch.SetBuilds, *epoch.SetRelays, *epoch.Upgrade:
		return true
	case *epoch.Convict, *epoch.ReplaceOperatorKey, *epoch.RotateKeys:
	}
	return false
}

// Anyone returns a sender for evidence that is neither a member nor a validator.
func Anyone() instruction.Signer {
	return instruction.Signer{Member: instruction.Anyone, Secret: config.NewSeed().Ed25519()}
}

// Carry returns the instruction by which a sender hands in an amendment, without a ref or a signature.
func Carry(amendment *epoch.Amendment, sender instruction.Signer, expiry time.Time) instruction.Instruction {
	in := instruction.Instruction{Kind: instruction.Amend, By: sender.Member, Expiry: expiry.UnixMilli()}
	in.Amendment = string(amendment.Append(nil))
	if instruction.IsPetitioner(sender.Member) {
		in.Kind, in.Key = instruction.Petition, instruction.Key(sender.Secret.Public().(ed25519.PublicKey))
	}
	return in
}

// tryLife is how long one try may take to reach a block. After a longer stall the try expires, and Submit makes
// another.
const tryLife = 10 * time.Minute

// Submit hands in an amendment, as often as it takes to find room. Its receipt says whether it was accepted, not that it is in force.
func Submit(ctx context.Context, c *client.Client, amendment *epoch.Amendment, sender instruction.Signer) (*receipt.Ending, error) {
	for interval := pollInterval; ; interval = min(2*interval, longestRetry) {
		ref, err := c.NewRef(ctx) // Another petitioner could use up a ref that can be guessed.
		if err != nil {
			return nil, err
		}
		in := Carry(amendment, sender, time.Now().Add(tryLife))
		in.Ref = ref
		r, err := c.Transfer(ctx, &in, sender)
		if err != nil || r.Outcome != instruction.TooManyChanges && r.Outcome != instruction.Expired {
			return r, err
		}
		// Wait for a random time. All the senders who found no room learnt that from the same block, and must not all
		// come back in the same block again.
		if err := pause(ctx, interval/2+rand.N(interval)); err != nil {
			return r, nil
		}
	}
}
