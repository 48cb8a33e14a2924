package bucket

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func (w *world) rotate(in objects.Store, recovery *age.HybridIdentity) error {
	return w.rotateIn("first", &w.key, in, recovery)
}

func (w *world) rotateIn(home string, key *vault.Key, in objects.Store, recovery *age.HybridIdentity) error {
	save := func(next vault.Key) error { *key = next; return nil }
	return Rotation{home, *key, save, []age.Recipient{recovery.Recipient()}}.Do(w.Context(), in, w.Network.Network)
}

func (w *world) reencrypt() (written int) {
	must.Do(Open(w.Context(), w.bucket, w.Network.Network, w.key).Reencrypt(func(name string, damage error) {
		if written++; damage != nil {
			w.Error(damage)
		}
	}))
	return written
}

// opened counts the objects that a key opens.
func (w *world) opened(key vault.Key) (count int) {
	v := Open(w.Context(), w.bucket, w.Network.Network, key).vault
	for name := range v.All() {
		if _, err := v.Fetch(name); err == nil {
			count++
		}
	}
	return count
}

func TestAnOldKeyOpensNothingNewAfterARotationAndNothingAtAllAfterReencrypting(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 72)
	old := a.key
	must.Do(a.rotate(a.bucket, must.Get(age.GenerateHybridIdentity())))
	before, height := a.opened(old), a.keeper.Status().Height
	a.world.grow(24, a)
	if err := a.keeper.Settle(); err == nil || !strings.Contains(err.Error(), "rotated") {
		t.Errorf("an archive with the old key says %v", err)
	}
	a.losePower()
	a.settle()
	if a.expectAllAnswers(); a.keeper.Status().Height <= height || a.opened(old) > before {
		t.Errorf("the old key opened %d objects, and now opens %d of %+v", before, a.opened(old), a.keeper.Status())
	}
	if left := a.opened(old); left == 0 || a.reencrypt() != left || a.opened(old) > 0 || a.reencrypt() > 0 {
		t.Errorf("the old key still opens %d of %d objects", a.opened(old), left)
	}
	a.expectAllAnswers()
	a.expectSoundBucket()
}

func TestAnArchiveThatGetsTheNewKeyLateHarmsNothing(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 72)
	old := a.key
	must.Do(a.rotate(a.bucket, must.Get(age.GenerateHybridIdentity())))
	a.reencrypt()
	a.keeper.forget()
	if lacking, _ := a.expectAnswers(); lacking == 0 || a.keeper.Settle() == nil {
		t.Errorf("with the old key it lacks %d answers, and has %+v", lacking, a.keeper.Status())
	}
	if (Rotation{Old: old}).Do(t.Context(), a.bucket, a.Network.Network) == nil {
		t.Error("the old key is rotated again")
	}
	a.losePower()
	a.settle()
	a.expectAllAnswers()
	if a.expectSoundBucket(); a.opened(old) > 0 || a.keeper.Status().Reason() != "" {
		t.Errorf("the old key opens %d objects of %+v", a.opened(old), a.keeper.Status())
	}
}

func TestAllThatIsWrittenAfterARotationWasCutShortCanBeRecovered(t *testing.T) {
	t.Parallel()
	a, recovery := filled(t, new(objects.Memory), 8), must.Get(age.GenerateHybridIdentity())
	must.Do(a.rotate(a.bucket, recovery))
	for allowed, err := 0, errDown; err != nil; allowed++ {
		failing, requests := &link{Store: a.bucket}, 0
		failing.intercept(func(context.Context, string, string) error {
			if requests++; requests > allowed {
				return errDown
			}
			return nil
		})
		err = a.rotate(failing, recovery)
		a.losePower()
		a.world.grow(4, a)
		if failure := a.keeper.Settle(); failure != nil && (err == nil || !strings.Contains(failure.Error(), "cut short")) {
			t.Fatal(failure)
		}
		if recovered := must.Get(Recover(t.Context(), a.bucket, a.Network.Network, recovery)); !recovered.Follows(a.key) {
			t.Fatalf("after %d requests the archive has a secret that can't be recovered", allowed)
		}
	}
	a.expectSoundBucket()
}

// contents returns every object's bytes.
func (w *world) contents() map[string]string {
	all := map[string]string{}
	for name := range Open(w.Context(), w.bucket, w.Network.Network, w.key).vault.All() {
		all[name] = string(w.get(name))
	}
	return all
}

// An archive reads the settings once a minute. Until then, all that is under the new key looks damaged to it.
func TestAnArchiveThatHasYetToNoticeARotationRemovesAndReplacesNothing(t *testing.T) {
	t.Parallel()
	late := filled(t, new(objects.Memory), 24)
	late.settle()
	must.Do(late.rotate(late.bucket, must.Get(age.GenerateHybridIdentity())))
	prompt := late.newArchive(late.bucket)
	late.world.grow(24, prompt)
	prompt.settle()
	late.reencrypt()
	before := late.contents()
	for range 3 {
		late.world.grow(4, late)
		for _, d := range late.keeper.duties[1:] {
			for late.keeper.do(d) {
			}
		}
	}
	after := late.contents()
	for name, was := range before {
		if is, found := after[name]; !found {
			t.Errorf("%s has been removed", name)
		} else if is != was {
			t.Errorf("%s has been replaced", name)
		}
	}
	if status := late.keeper.Status(); len(after) > len(before) || !strings.Contains(status.Failure, "rotated") {
		t.Errorf("%d objects have become %d, and the archive has %+v", len(before), len(after), status)
	}
}

func TestAnObserverWhoseKeyIsRotatedWhileItFetchesACheckpointRemovesNoPiece(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 24)
	observer := a.newArchive(a.bucket)
	rotate := sync.OnceFunc(func() {
		must.Do(a.rotate(a.bucket, must.Get(age.GenerateHybridIdentity())))
		a.reencrypt()
	})
	observer.link.intercept(func(_ context.Context, _, name string) error {
		if strings.Contains(name, pieceFolder) {
			rotate()
		}
		return nil
	})
	before := len(a.contents())
	if _, err := observer.keeper.FetchCheckpoint(observer.store); err == nil || !strings.Contains(err.Error(), "rotated") || len(a.contents()) != before {
		t.Errorf("%d objects have become %d, and the observer says %v", before, len(a.contents()), err)
	}
}

func TestEveryRequestOfTheCommandsHasADeadline(t *testing.T) {
	t.Parallel()
	in, recovery := &link{Store: new(objects.Memory)}, must.Get(age.GenerateHybridIdentity())
	in.intercept(func(ctx context.Context, method, name string) error {
		if _, limited := ctx.Deadline(); !limited {
			t.Errorf("it would wait for ever to %s %s", method, name)
		}
		return nil
	})
	w := newWorld(t, in, 4)
	must.Do(w.rotate(in, recovery))
	must.Get(Recover(t.Context(), in, w.Network.Network, recovery))
}

// A race holds one home's rotation back before some request, for all of another's, which then encrypts the bucket again.
type race struct {
	*world
	keys       [2]vault.Key
	recoveries [2]*age.HybridIdentity
	errs       [2]error
	// hasRun says that the slower got as far as that request.
	hasRun bool
}

// run has the slower lose its store after so many more requests.
func (r *race) run(in objects.Store, heldAt, more int) {
	slow, requests := &link{Store: in}, 0
	r.keys, r.recoveries = [2]vault.Key{r.key, r.key}, [2]*age.HybridIdentity{must.Get(age.GenerateHybridIdentity()), must.Get(age.GenerateHybridIdentity())}
	slow.intercept(func(context.Context, string, string) error {
		if requests++; requests == heldAt {
			if r.hasRun, r.errs[1] = true, r.rotateIn("quick", &r.keys[1], in, r.recoveries[1]); r.errs[1] == nil {
				r.key = r.keys[1]
				r.reencrypt()
			}
		} else if requests > heldAt+more {
			return errDown
		}
		return nil
	})
	r.errs[0] = r.rotateIn("slow", &r.keys[0], slow, r.recoveries[0])
}

// forEveryRace gives check each order of two rotations' requests in which one overtakes the other. Each bucket has an object at first.
func forEveryRace(t *testing.T, view func(objects.Store) objects.Store, check func(*race)) {
	w := newWorld(t, new(objects.Memory), 4)
	for heldAt, hasRun := 1, true; hasRun; heldAt++ {
		for _, more := range []int{0, 1, 2, 100} {
			r := &race{world: &world{TB: t, Network: w.Network, bucket: new(objects.Memory), key: vault.NewKey()}}
			must.Do(Create(t.Context(), r.bucket, r.Network.Network, r.key, StandardLimits, must.Get(age.GenerateHybridIdentity()).Recipient()))
			v := Open(t.Context(), r.bucket, r.Network.Network, r.key).vault
			must.Do(v.Put(v.Draft("history").Finish(nil)))
			if r.run(view(r.bucket), heldAt, more); r.hasRun {
				check(r)
			}
			if hasRun = r.hasRun; t.Failed() {
				t.Fatalf("that was with the slower held at request %d, and given %d more", heldAt, more)
			}
		}
	}
}

func TestOfTwoRotationsAtOnceOnlyOneTakesEffectWhereverTheSlowerIsHeldOrCutShort(t *testing.T) {
	t.Parallel()
	forEveryRace(t, func(in objects.Store) objects.Store { return in }, func(r *race) {
		winner := 1
		if r.errs[1] != nil {
			winner = 0
			must.Succeed(t, r.rotateIn("slow", &r.keys[0], r.bucket, r.recoveries[0])) // As the other's error says.
		}
		if _, err := Open(t.Context(), r.bucket, r.Network.Network, r.keys[1-winner]).Limits(); err == nil || r.errs[1-winner] == nil {
			t.Errorf("the loser's key is in force, or both succeed: %v", r.errs)
		}
		if key, err := Recover(t.Context(), r.bucket, r.Network.Network, r.recoveries[winner]); key != r.keys[winner] || r.opened(key) != 2 {
			t.Errorf("the winner's key can't be recovered, or doesn't open everything: %v", err)
		}
		must.Succeed(t, r.rotateIn("third", &r.keys[winner], r.bucket, r.recoveries[1-winner]))
		if _, err := Recover(t.Context(), r.bucket, r.Network.Network, r.recoveries[winner]); err == nil {
			t.Error("a former holder recovers a key")
		}
	})
}

type listsNothing struct{ objects.Store }

func (listsNothing) List(context.Context, string, string, int) ([]string, error) { return nil, nil }

func TestNoRaceOfRotationsLosesASecretThoughTheStoresListingIsBehind(t *testing.T) {
	t.Parallel()
	forEveryRace(t, func(in objects.Store) objects.Store { return listsNothing{in} }, func(r *race) {
		v, isOpened := Open(t.Context(), r.bucket, r.Network.Network, r.key).vault, false
		for _, each := range must.Get(v.Copies()) {
			if key, err := v.Recover(each.Name(), r.recoveries[0], r.recoveries[1]); err == nil {
				_, err = Open(t.Context(), r.bucket, r.Network.Network, key).vault.Fetch("history")
				isOpened = isOpened || err == nil
			}
		}
		if !isOpened {
			t.Error("no key in escrow opens the history")
		}
	})
}

type hidesPieces struct{ objects.Store }

func (h hidesPieces) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	names, err := h.Store.List(ctx, prefix, after, limit)
	return slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, pieceFolder) }), err
}

func TestPiecesThatTheStoreDoesNotListAreEncryptedAgainToo(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 8)
	a.settle()
	old := a.key
	must.Do(a.rotate(a.bucket, must.Get(age.GenerateHybridIdentity())))
	must.Do(Open(t.Context(), hidesPieces{a.bucket}, a.Network.Network, a.key).Reencrypt(func(string, error) {}))
	if left := a.opened(old); left > 0 {
		t.Errorf("the old key still opens %d objects", left)
	}
}

func TestARotatedKeyIsRecoveredThoughKeyAgeIsLost(t *testing.T) {
	t.Parallel()
	w, recovery := newWorld(t, new(objects.Memory), 4), must.Get(age.GenerateHybridIdentity())
	must.Do(w.rotate(w.bucket, recovery))
	must.Do(w.bucket.Delete(t.Context(), prefixOf(w.Network.Network)+vault.EscrowName))
	if key, err := Recover(t.Context(), w.bucket, w.Network.Network, recovery); key != w.key {
		t.Error(err)
	}
}

func TestARotationLeavesNoCopyThatAFormerHolderCanOpen(t *testing.T) {
	t.Parallel()
	w, former := newWorld(t, new(objects.Memory), 4), must.Get(age.GenerateHybridIdentity())
	must.Do(w.rotate(w.bucket, former))
	must.Do(w.rotate(w.bucket, must.Get(age.GenerateHybridIdentity())))
	v := Open(t.Context(), w.bucket, w.Network.Network, w.key).vault
	for _, each := range must.Get(v.Copies()) {
		if _, err := v.Recover(each.Name(), former); err == nil {
			t.Errorf("a former holder opens %s", each.Name())
		}
	}
}
