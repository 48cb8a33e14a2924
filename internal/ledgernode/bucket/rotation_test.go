package bucket

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

func (w *world) rotate(in objects.Store, recovery *age.HybridIdentity) error {
	return Rotate(w.Context(), in, w.Network.Network, w.key, func(key vault.Key) error { w.key = key; return nil }, recovery.Recipient())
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
	if Rotate(t.Context(), a.bucket, a.Network.Network, old, nil) == nil {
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

func TestOfTwoRotationsAtOnceTheSlowerLeavesTheOthersKeyInForce(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 24)
	a.settle()
	for _, method := range []string{"PUT", "GET"} {
		recovery, slow := must.Get(age.GenerateHybridIdentity()), &link{Store: a.bucket}
		overtake := sync.OnceFunc(func() {
			must.Do(a.rotate(a.bucket, recovery))
			a.reencrypt()
		})
		slow.intercept(func(_ context.Context, asked, name string) error {
			if strings.EqualFold(asked, method) && strings.HasSuffix(name, vault.EscrowName) {
				overtake()
			}
			return nil
		})
		save := func(vault.Key) error { t.Errorf("overtaken at its %s, it replaces its key", method); return nil }
		if err := Rotate(t.Context(), slow, a.Network.Network, a.key, save, recovery.Recipient()); err == nil {
			t.Fatalf("overtaken at its %s, it succeeds", method)
		}
		must.Do(a.rotate(a.bucket, recovery)) // As its error says.
		if recovered := must.Get(Recover(t.Context(), a.bucket, a.Network.Network, recovery)); recovered != a.key {
			t.Fatal("the key can't be recovered")
		}
		a.losePower()
		a.settle()
		a.expectSoundBucket()
	}
}

// overtakenAtItsLastWrite returns a store that holds the settings back for all of another home's rotation.
func (w *world) overtakenAtItsLastWrite(recovery *age.HybridIdentity, afterwards error) objects.Store {
	slow, isOvertaken := &link{Store: w.bucket}, false
	slow.intercept(func(_ context.Context, method, name string) error {
		if isOvertaken {
			return afterwards
		} else if isOvertaken = strings.EqualFold(method, "PUT") && strings.HasSuffix(name, settingsName); isOvertaken {
			must.Do(w.rotate(w.bucket, recovery))
			w.reencrypt()
		}
		return nil
	})
	return slow
}

func (w *world) expectRotationToLose(in objects.Store, recovery *age.HybridIdentity) {
	var slower vault.Key
	if Rotate(w.Context(), in, w.Network.Network, w.key, func(key vault.Key) error { slower = key; return nil }, recovery.Recipient()) == nil {
		w.Error("both rotations succeed")
	}
	if _, err := Open(w.Context(), w.bucket, w.Network.Network, slower).Limits(); err == nil {
		w.Fatal("the slower key is in force")
	}
}

func TestARotationThatIsOvertakenAtItsLastWriteTakesThatBack(t *testing.T) {
	t.Parallel()
	a, recovery := filled(t, new(objects.Memory), 24), must.Get(age.GenerateHybridIdentity())
	a.settle()
	limits := must.Get(a.keeper.Limits())
	a.expectRotationToLose(a.overtakenAtItsLastWrite(recovery, nil), recovery)
	if must.Get(Recover(t.Context(), a.bucket, a.Network.Network, recovery)) != a.key {
		t.Fatal("the key can't be recovered")
	}
	must.Do(Open(t.Context(), a.bucket, a.Network.Network, a.key).MendSettings(limits)) // As the error says.
	a.losePower()
	a.settle()
	a.expectAllAnswers()
	a.expectSoundBucket()
}

func TestAnOvertakenRotationThatLosesItsStoreLeavesTheOthersKeyInForce(t *testing.T) {
	if openbug.Fails(t, 660, "the slower key is in force") {
		return
	}
	a, recovery := filled(t, new(objects.Memory), 24), must.Get(age.GenerateHybridIdentity())
	a.expectRotationToLose(a.overtakenAtItsLastWrite(recovery, errDown), recovery)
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

func TestARotationWhoseWriteIsReplacedAtOnceSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	w, recovery := newWorld(t, new(objects.Memory), 4), must.Get(age.GenerateHybridIdentity())
	slow, overtake := &link{Store: w.bucket}, sync.OnceFunc(func() { must.Do(w.rotate(w.bucket, recovery)) })
	slow.intercept(func(_ context.Context, method, name string) error {
		if strings.EqualFold(method, "GET") && strings.HasSuffix(name, vault.EscrowName) {
			overtake()
		}
		return nil
	})
	if err := w.rotate(slow, recovery); !errors.Is(err, errOvertaken) {
		t.Errorf("it says only: %v", err)
	}
}
