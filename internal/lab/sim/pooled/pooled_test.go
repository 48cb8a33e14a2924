package pooled

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func contents(f disk.File) string {
	return string(must.Get(io.ReadAll(io.NewSectionReader(f, 0, f.Size()))))
}

func TestAFileHoldsWhatAPlainOneWould(t *testing.T) {
	random, memory, pool := rand.New(rand.NewPCG(1, 1)), disk.NewMemory(), New()
	plain, shared := must.Get(memory.Create("/plain")), pool.File(must.Get(memory.Create("/shared")))
	for step := range 500 {
		data, size := []byte(strings.Repeat(string(rune('a'+step%5)), random.IntN(9))), random.Int64N(plain.Size()+1)
		for _, f := range []disk.File{plain, shared} {
			if must.Get(f.Write(data)); step%20 == 0 {
				must.Succeed(t, f.Truncate(size))
			}
		}
		if reopened := pool.File(must.Get(memory.Open("/shared"))); contents(shared) != contents(plain) || contents(reopened) != contents(plain) {
			t.Fatalf("step %d: it holds %q, and not %q", step, contents(shared), contents(plain))
		}
	}
	if len(pool.writes) > 5*9 {
		t.Errorf("the pool has %d writes, so it has some twice", len(pool.writes))
	}
}

func TestAPowerCutKeepsWhatWasSyncedAndTheFileCanGrowAgain(t *testing.T) {
	for seed := range uint64(50) {
		memory, pool := disk.NewMemory(), New()
		f := pool.File(must.Get(memory.Create("/log")))
		must.Get(f.Write([]byte("synced ")))
		must.Succeed(t, f.Sync())
		must.Succeed(t, memory.SyncDirectory("/"))
		must.Get(f.Write([]byte("torn ")))
		memory.CutPowerUntidily(rand.New(rand.NewPCG(seed, 1)))
		f = pool.File(must.Get(memory.Open("/log")))
		must.Succeed(t, f.Truncate(int64(len("synced "))))
		must.Get(f.Write([]byte("again")))
		if contents(f) != "synced again" {
			t.Fatalf("seed %d: it holds %q", seed, contents(f))
		}
	}
}

func TestDamageNeverTurnsOneWriteIntoAnother(t *testing.T) {
	memory, pool := disk.NewMemory(), New()
	f := pool.File(must.Get(memory.Create("/log")))
	must.Get(f.Write([]byte("first ")))
	must.Get(f.Write([]byte("second ")))
	memory.Damage("/log", must.Get(memory.Open("/log")).Size()/2)
	if got := contents(pool.File(must.Get(memory.Open("/log")))); got != "first "+rubbish {
		t.Errorf("it holds %q", got)
	}
}
