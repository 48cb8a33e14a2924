package entitlement

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func keys(name byte) (ed25519.PrivateKey, genesis.Key) {
	seed := sha256.Sum256([]byte{name})
	private := ed25519.NewKeyFromSeed(seed[:])
	return private, genesis.Key(private[ed25519.SeedSize:])
}

func TestTwoKeysShareADrawThatIsTheirsAlone(t *testing.T) {
	leaf, leafPublic := keys(1)
	relay, relayPublic := keys(2)
	other, otherPublic := keys(3)
	var draws Draws
	shared := draws.Between(leaf, relayPublic)
	if theirs := new(Draws).Between(relay, leafPublic); theirs != shared {
		t.Errorf("the leaf has %x, and the relay %x", shared, theirs)
	}
	if draws.Between(leaf, otherPublic) == shared || draws.Between(other, relayPublic) == shared {
		t.Error("a third key has the same")
	}
}

func TestAKeyOfSmallOrderIsEntitledToNothing(t *testing.T) {
	relay, _ := keys(2)
	for _, key := range []genesis.Key{{}, {1}, {2}} { // Two points of small order, and what is no point.
		if draw := new(Draws).Between(relay, key); draw != math.MaxUint64 {
			t.Errorf("%x draws %x", key, draw)
		}
	}
}

func termsOf(duties ...uint64) (terms Terms, relays []stake.Index) {
	for relay := range duties {
		relays = append(relays, stake.Index(relay))
	}
	return Terms{Duties: must.Get(stake.NewTable(duties)), Relays: len(duties), Each: 16}, relays
}

func TestAmongFewRelaysALeafIsEntitledToAll(t *testing.T) {
	terms, _ := termsOf(append(slices.Repeat([]uint64{1000}, 15), 1)...)
	if !terms.Entitle(15, nil) {
		t.Error("not to the smallest")
	}
}

// The bound on a round relies on attackers' getting no more of the leaves than their share of the duties.
func TestLeavesChooseRelaysByTheirDutiesAmongAboutSixteen(t *testing.T) {
	const leaves, large = 4000, 20
	terms, relays := termsOf(slices.Concat(slices.Repeat([]uint64{900}, large), slices.Repeat([]uint64{100}, 180))...)
	random := rand.NewChaCha8([32]byte{})
	var entitlements, choseLarge float64
	for range leaves {
		own := slices.DeleteFunc(slices.Clone(relays), func(relay stake.Index) bool {
			return !terms.Entitle(relay, func() Draw { return Draw(random.Uint64()) })
		})
		var seed stake.Seed
		must.Get(random.Read(seed[:]))
		chosen, _ := terms.Choose(seed, relays, stake.SetOf(own...).Has)
		if !slices.Contains(own, chosen) {
			t.Fatalf("a leaf that is entitled to %v chose %d", own, chosen)
		}
		if entitlements += float64(len(own)); chosen < large {
			choseLarge++
		}
	}
	if math.Abs(entitlements/leaves-16) > 0.3 || math.Abs(choseLarge/leaves-0.5) > 0.03 {
		t.Errorf("a leaf has %.1f relays, and those with half of the duties got %.2f of the leaves", entitlements/leaves, choseLarge/leaves)
	}
}
