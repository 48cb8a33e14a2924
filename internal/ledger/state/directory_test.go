package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
)

// The directory grows and shrinks by turns, so accounts are removed from tables that have been rebuilt.
func TestDirectoryAgreesWithList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var subject Directory
	var reference []string
	for step := range 40_000 {
		id := fmt.Sprint(random.IntN(1000))
		want := slices.Index(reference, id)
		if got, open := subject.Find(id); open != (want >= 0) || open && (got != uint64(want) || subject.ID(got) != id) {
			t.Fatalf("step %d: %s is account %d, %v, not %d", step, id, got, open, want)
		}
		if len(reference) > 0 && random.IntN(10) < []int{1, 8}[step/2000%2] {
			subject.removeNewest()
			reference = reference[:len(reference)-1]
		} else if _, added := subject.Add(id); added {
			reference = append(reference, id)
		}
	}
}

// The identifiers have few characters and every length, so that they share anything from nothing to all.
func TestADirectoryComesBackFromItsEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var subject Directory
	var reference []listed
	for step := range 600 {
		id := strings.Repeat("~", random.IntN(instruction.MaxAccountIDLength)) + []string{"~", "!", "0"}[random.IntN(3)]
		if len(reference) > 0 && random.IntN(4) == 0 {
			subject.removeNewest()
			reference = reference[:len(reference)-1]
		} else if account, added := subject.Add(id); added {
			reference = append(reference, listed{instruction.Account{ID: id}, random.IntN(2) == 0})
			subject.SetUnsolicited(account, reference[account].Unsolicited)
		}
		encoded := encodeDirectory(&subject)
		var restored Directory
		d := codec.NewDecoder(bytes.NewReader(encoded), int64(len(encoded)))
		decodeAccounts(d, &restored)
		if err := d.Finish(); err != nil || restored.Size() != len(reference) || !bytes.Equal(encodeDirectory(&restored), encoded) {
			t.Fatalf("step %d: %d of %d accounts came back, or as other bytes: %v", step, restored.Size(), len(reference), err)
		}
		for want, account := range reference {
			if got, open := restored.Find(account.ID); !open || got != uint64(want) || restored.TakesUnsolicited(got) != account.Unsolicited {
				t.Fatalf("step %d: account %d, %+v, came back wrong", step, want, account)
			}
		}
	}
}

func encodeDirectory(d *Directory) []byte {
	e := codec.NewEncoder()
	encodeAccounts(e, d)
	return e.Bytes()
}

func FuzzDirectory(f *testing.F) {
	var seed Directory
	for _, id := range []string{"1", "10", "11", "custody/a", "custody/b", "custody", "c", "7", "70"} {
		seed.Add(id)
	}
	f.Add(encodeDirectory(&seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		var read Directory
		d := codec.NewDecoder(bytes.NewReader(data), int64(len(data)))
		decodeAccounts(d, &read)
		for account := range uint64(read.Size()) {
			if found, open := read.Find(read.ID(account)); !open || found != account {
				t.Fatalf("account %d is not found by its identifier", account)
			}
		}
	})
}

type listed struct {
	instruction.Account
	Unsolicited bool
}

func TestEveryCharacterOfAnIdentifierIsInItsName(t *testing.T) {
	named := map[slot]string{}
	for size := 1; size <= inSlot+2; size++ {
		for changed := -1; changed < size; changed++ {
			id := slices.Repeat([]byte{'a'}, size)
			if changed >= 0 {
				id[changed] = 'b'
			}
			name := nameOf(string(id)).slot
			if other, taken := named[name]; taken {
				t.Fatalf("%s has the name of %s", id, other)
			}
			named[name] = string(id)
		}
	}
}
