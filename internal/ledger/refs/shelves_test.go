package refs

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// Bug 1866.
func TestARepeatedVoidTakesNoRoomAndChangesNoEarlierBlock(t *testing.T) {
	name, first := NameOf(1, "T-1"), new(Memory).Next(Block{Height: 1, Time: 1000, Kept: 64, Members: 1})
	first.NoteVoid(name)
	second := first.Next(Block{Height: 2, Time: 2000, Kept: 64, Members: 1})
	second.NoteVoid(name)
	if before, after := first.shelves[voidedRefs].find(1), second.shelves[voidedRefs].find(1); after.keys.len() != 1 || before.full[0].height != 1000 || after.full[0].height != 2000 {
		t.Errorf("the pages were %v, and are %v", before.full, after.full)
	}
}

// However much is forgotten, no joint ref passes for new and no void for undone, and neither bars a member's own refs.
func TestNoJointRefOrVoidIsEverDenied(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1460, 0)), new(Memory)
	var joint []Name
	voidedAt := map[Name]int64{}
	for height := uint64(1); height <= 400; height++ {
		now := int64(height) * 1000
		m = m.Next(Block{Height: height, Time: now, Kept: 128, Members: 4})
		for name, at := range voidedAt {
			if !m.IsVoided(name, at) {
				t.Fatalf("the void of %v is denied at height %d", name, height)
			}
		}
		for i := range 4 {
			m.Use(NameOf(9, fmt.Sprint("own-", height, "-", i)))
			name := NameOf(random.Uint64N(2), fmt.Sprintf([]string{"T-%04d", "~%d", "%dx"}[random.IntN(3)], random.IntN([]int{5000, 30}[i%2])))
			if random.IntN(2) == 0 {
				joint = append(joint, name)
				m.NoteJoint(name)
			} else { // Some are voided again, which must count for its own time.
				voidedAt[name] = now
				m.NoteVoid(name)
			}
		}
	}
	for _, name := range joint {
		if !m.MayBeJoint(name) || m.Has(name) || m.Bar(name) != 0 {
			t.Fatalf("%v is denied, or counts as its member's own", name)
		}
	}
	forgotten := 0
	for name, at := range voidedAt {
		if !m.IsVoided(name, at) {
			t.Fatalf("the void of %v is denied", name)
		}
		if !m.IsVoided(name, 400_000) {
			forgotten++
		}
	}
	if forgotten == 0 || m.MayBeJoint(NameOf(0, "T-5000")) {
		t.Errorf("%d voids are forgotten, or a ref above all others is in doubt", forgotten)
	}
}
