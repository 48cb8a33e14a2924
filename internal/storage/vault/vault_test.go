package vault

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"filippo.io/age"

	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var frames = [][]byte{[]byte("a member's affairs"), nil, bytes.Repeat([]byte("more"), 100)}

func put(v *Vault, name string) {
	draft := v.Draft(name)
	for _, frame := range frames {
		draft.Add(frame)
	}
	must.Do(v.Put(draft.Finish([]byte("label"))))
}

func readAll(v *Vault, name string) error {
	o, err := v.Open(name, 8)
	if err != nil {
		return err
	}
	got, err := o.Frames(0, o.Len())
	if err == nil && (string(o.Label) != "label" || !slices.EqualFunc(got, frames, bytes.Equal)) {
		return errors.New("it is wrong, and has passed")
	}
	return err
}

func TestNoChangeToAnObjectGoesUnnoticed(t *testing.T) {
	ctx, store := t.Context(), new(objects.Memory)
	v := New(ctx, store, "chain/", NewKey())
	put(v, "one")
	put(v, "two")
	must.Succeed(t, readAll(v, "one"))
	sound := must.Get(store.Get(ctx, "chain/one", 0, 1<<20))
	if bytes.Contains(sound, frames[0]) || bytes.Contains(sound, []byte("label")) {
		t.Error("the store can read it")
	}
	harmed := [][]byte{must.Get(store.Get(ctx, "chain/two", 0, 1<<20))}
	for at := range sound {
		altered := slices.Clone(sound)
		altered[at] ^= 1
		harmed = append(harmed, altered, sound[:at])
	}
	for i, data := range harmed {
		must.Do(store.Put(ctx, "chain/one", data))
		if err := readAll(v, "one"); !errors.Is(err, ErrDamaged) {
			t.Errorf("harm %d gives %v", i, err)
		}
	}
	if err := readAll(v, "three"); !errors.Is(err, ErrMissing) {
		t.Errorf("a missing object gives %v", err)
	}
	if err := readAll(New(ctx, store, "chain/", NewKey()), "two"); !errors.Is(err, ErrDamaged) {
		t.Errorf("another key gives %v", err)
	}
}

func TestAnObjectThatIsPutAgainStaysReadable(t *testing.T) {
	v := New(t.Context(), new(objects.Memory), "", NewKey())
	put(v, "one")
	o := must.Get(v.Open("one", 8))
	put(v, "one")
	if got, err := o.Frame(0); err != nil || !bytes.Equal(got, frames[0]) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestObjectsAreCountedPastHolesInAFewRequests(t *testing.T) {
	for _, count := range []uint64{0, 1, 63, 64, 65, 129, 5000} {
		store := new(objects.Memory)
		v := New(t.Context(), store, "chain/", NewKey())
		for number := range count {
			if number%7 != 3 || number == count-1 {
				must.Do(store.Put(t.Context(), "chain/"+Numbered("volumes", number), nil))
			}
		}
		must.Do(store.Put(t.Context(), "chain/volumes/notes.txt", nil))
		if got := must.Get(v.Count("volumes", count/3)); got != count || v.Traffic().Requests > 16 {
			t.Errorf("%d are counted as %d, in %d requests", count, got, v.Traffic().Requests)
		}
	}
}

func TestOnlyARecoveryKeyRecoversTheKey(t *testing.T) {
	store, key := new(objects.Memory), NewKey()
	first, second, stranger := must.Get(age.GenerateHybridIdentity()), must.Get(age.GenerateHybridIdentity()), must.Get(age.GenerateHybridIdentity())
	must.Do(New(t.Context(), store, "chain/", key).PutEscrow(must.Get(key.Escrow(first.Recipient(), second.Recipient()))))
	for identity, may := range map[age.Identity]bool{first: true, second: true, stranger: false} {
		if got, err := New(t.Context(), store, "chain/", Key{}).Recover(EscrowName, identity); (got == key) != may || (err == nil) != may {
			t.Errorf("a recovery that should be %v gives %v", may, err)
		}
	}
}
