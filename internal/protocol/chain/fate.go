package chain

import "slices"

// A Fate is what the known restarts have made of a proof of finality that was once true.
type Fate int

const (
	// Kept means that the proof still verifies.
	Kept Fate = iota
	// GivenUp means that its block is not of the kept chain, or the closing block that has its results is not.
	GivenUp
	// Unproven means that its block is not given up, but that the proof rests on a table which only a lost chain had.
	Unproven
)

// Fate judges a proof. It checks signatures only if a restart has given up one of the later headers, which bear witness.
func (f *Finality) Fate(network *Network) Fate {
	switch {
	case f.isGivenUp(network):
		return GivenUp
	case network.Keeps(&f.Headers[len(f.Headers)-1]) || network.VerifyTogether(f.Verify) == nil:
		return Kept
	}
	return Unproven
}

// IsKept reports whether the proof's Fate is Kept.
func (f *Finality) IsKept(network *Network) bool { return f.Fate(network) == Kept }

func (f *Finality) isGivenUp(network *Network) bool {
	return !network.Keeps(f.Header()) || !IsClosing(f.Header().Height) && !network.Keeps(&f.Headers[1])
}

// asRestarted returns the part of a proof that counts. One that leads through a restart's base, and on to a table which the
// restart has dropped, has a seal that nobody can check. It ends at the base instead, which the restart seals. So a ledger
// loses no kept block for the way in which that became final.
func (f *Finality) asRestarted(network *Network) *Finality {
	last := &f.Headers[len(f.Headers)-1]
	for _, cut := range network.Cuts() {
		if last.Electorate >= Alone(cut.Epoch) || last.Height <= cut.Base.Height {
			continue
		}
		if _, dropped := network.For(last.Electorate); dropped != nil {
			if base := slices.Index(f.Headers, cut.Base); base > 0 {
				return &Finality{Headers: f.Headers[:base+1], Validation: f.Validation, Seal: cut.Seal()}
			}
		}
	}
	return f
}
