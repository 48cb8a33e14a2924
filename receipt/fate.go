package receipt

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// After a restart a proof is kept, given up or unproven. Kept means that it verifies. Given up means that what it says was
// undone. Unproven means that the proof can't tell, and that a party must ask a node again.

// A GivenUpError is an ErrGivenUp that names its restart.
type GivenUpError struct {
	Restart
	// Height is that of the block which the proof is of.
	Height uint64
}

func (e *GivenUpError) Error() string {
	return fmt.Sprintf("its block, of height %d, was given up in the restart %v", e.Height, e.ID)
}

func (e *GivenUpError) Unwrap() error { return ErrGivenUp }

// An UnprovenError means that a restart may have kept what a proof says, or undone it.
type UnprovenError struct {
	Restart
	// Height is that of the block which the proof speaks of.
	Height uint64
	// IsUnlisted is set if the signatures are sound, but the block is below those that the restart lists: see MayGoDeeper.
	// Otherwise the proof rests on later blocks, which are lost, and nothing in it has been checked.
	IsUnlisted bool
	// IsUnconfirmed is set if the restart would give it up, but the owner has not confirmed that one.
	IsUnconfirmed bool
}

func (e *UnprovenError) Error() string {
	if e.IsUnconfirmed {
		return fmt.Sprintf("its proof is of height %d, and may have been undone by the restart %v, which you have not confirmed. "+
			"If the operators have announced this very id, run: tidewater restart confirm %[2]v", e.Height, e.ID)
	}
	why := "only a later block proves it, and that was lost in"
	if e.IsUnlisted {
		why = "it may be of the chain that was lost, since it is older than the blocks that are listed in"
	}
	return fmt.Sprintf("it is of height %d, and %s the restart %v: a party to it finds out whether it stands by asking again, as with `tidewater status REF --receipt FILE`", e.Height, why, e.ID)
}

// judge returns nil if no restart has given up a proof or left it unproven.
func (v *Verifier) judge(proof *chain.Finality) error {
	fate, header := proof.Fate(v.network), proof.Header()
	if fate == chain.Kept {
		return nil
	}
	cuts := v.history.Cuts()
	for i, restart := range v.Restarts()[:len(cuts)] { // It names the first that has given up any header that counts.
		loses := func(of chain.Header) bool {
			return of.Electorate.Epoch() < restart.Epoch && !cuts[i].Keeps(of.Height, of.Hash())
		}
		switch {
		case fate == chain.Unproven && slices.ContainsFunc(proof.Headers, loses):
			return &UnprovenError{Restart: restart, Height: header.Height}
		case fate == chain.GivenUp && (loses(*header) || !chain.IsClosing(header.Height) && loses(proof.Headers[1])):
			if !v.IsConfirmed(restart.ID) { // A key that the ledger has revoked may have signed it.
				return &UnprovenError{Restart: restart, Height: header.Height, IsUnconfirmed: true}
			}
			return &GivenUpError{restart, header.Height}
		}
	}
	return ErrGivenUp
}

// judgeByHistory corrects the verdict on a proof that speaks of an earlier height than its own block's. If only that block is
// known to be given up, the proof is unproven.
func judgeByHistory(verdict error, height uint64) error {
	if lost, isGivenUp := errors.AsType[*GivenUpError](verdict); isGivenUp && height < lost.Height && height <= lost.Base {
		return &UnprovenError{Restart: lost.Restart, Height: height}
	}
	return verdict
}

// unlistedIn returns the first restart that can't tell whether it keeps a proof's block, or nil. A proof that leads on to a
// block which the restart lists, or to the new table, shows that by itself.
func (v *Verifier) unlistedIn(proof *chain.Finality) *Restart {
	for _, restart := range v.Restarts() {
		isLinked := false
		for _, header := range proof.Headers {
			isLinked = isLinked || header.Electorate.Epoch() >= restart.Epoch || header.Height > restart.Common && v.network.Keeps(&header)
		}
		if restart.MayGoDeeper && !isLinked {
			return &restart
		}
	}
	return nil
}

// CheckListed returns an *UnprovenError for a block that is older than a restart can vouch for. VerifyBlock passes it, for
// callers that tie it to a history under a newer block.
func (b *Block) CheckListed() error {
	if b.unlistedIn == nil {
		return nil
	}
	return &UnprovenError{Restart: *b.unlistedIn, Height: b.Height, IsUnlisted: true}
}
