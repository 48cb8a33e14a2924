package vault

import (
	"iter"
	"strings"
)

// HasNewestSeal reports whether the newest secret of the key has sealed an object.
func (o *Object) HasNewestSeal() bool { return o.layout.Load().cipher == 0 }

// Reseal writes an object again under the newest secret, unless it is under that already. Those who have it open go on reading.
func (v *Vault) Reseal(name string) (written bool, _ error) {
	o, err := v.Open(name, fileHeadGuess)
	if err != nil || o.HasNewestSeal() {
		return false, err
	} else if o, err = v.Fetch(name); err != nil {
		return false, err
	}
	draft := v.Draft(name)
	for index := range o.Len() {
		frame, err := o.Frame(index)
		if err != nil {
			return false, err
		}
		draft.Add(frame)
	}
	// If the store garbles it, this may be the only sound copy.
	const tries = 3
	sealed := draft.Finish(o.Label)
	for range tries {
		if err = v.Put(sealed); err == nil {
			break
		}
	}
	return err == nil, err
}

// All yields the names of all the objects that the key seals. They are only the store's word. An error ends them.
func (v *Vault) All() iter.Seq2[string, error] {
	const perPage = 1000
	return func(yield func(string, error) bool) {
		for after := ""; ; {
			page, err := v.list("", after, perPage)
			if err != nil {
				yield("", err)
			}
			if err != nil || len(page) == 0 {
				return
			}
			for _, after = range page {
				if after != EscrowName && !strings.HasPrefix(after, CopiesFolder+"/") && !yield(after, nil) {
					return
				}
			}
		}
	}
}
