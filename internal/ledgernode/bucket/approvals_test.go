package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/storage/objects"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestApprovalsInABucketAreAllFoundOrElseUnknown(t *testing.T) {
	t.Parallel()
	in := new(objects.Memory)
	w := foundWorld(t, ledgertest.NewMarket(smallMarket).Holdings, in, Limits{Heights: 4, Bytes: 12 << 10}, func(file *genesis.File) {
		file.Parameters.CheckpointInterval, file.Parameters.RefsKept = 4, 320
	})
	w.plain = w.newArchive(nil)
	settle := func(signer instruction.Signer, all ...instruction.Instruction) (instruction.Instruction, replica.Place) {
		var bodies [][]byte
		for _, in := range all {
			in.Checked = w.plain.Final().Height
			must.Do(in.Sign(w.ID, signer))
			bodies = append(bodies, in.AppendBody(nil))
		}
		w.blocks = append(w.blocks, w.plain.make(time.Hour, batchesOf(bodies)))
		return must.Get(instruction.DecodeBody(bodies[0])), w.plain.FindUse(refs.NameOf(1, all[0].Ref)).Place
	}
	own, ben := ledgertest.Signer(1, 0), ledgertest.Signer(1, 'b')
	ben.KeyVersion = ben.Public().UserNumber()
	pass := func(blocks int) {
		for range blocks {
			var some []instruction.Instruction
			for i := range 40 {
				some = append(some, instruction.Instruction{Kind: instruction.Cancel, Ref: fmt.Sprintf("z%04d-%02d", len(w.blocks), i), Expiry: 1 << 50, By: 1, Target: "none"})
			}
			settle(own, some...)
		}
	}
	settle(own, instruction.Instruction{Kind: instruction.AddUser, Ref: "ben", Expiry: 1 << 50, By: 1, Key: ben.Public(), Rights: &instruction.Rights{Name: "ben", Role: instruction.Root}})
	settle(own, instruction.Instruction{Kind: instruction.SetPolicy, Ref: "two", Expiry: 1 << 50, By: 1, Policy: instruction.Policy{Roots: 2}})
	approved, since := settle(own, instruction.Instruction{Kind: instruction.SetPolicy, Ref: "one", Expiry: 1 << 50, By: 1, Policy: instruction.Policy{Roots: 1}})
	pass(9)
	approval, want := settle(ben, approved.Approval(since.Height, ben))
	pass(70)
	a := w.newArchive(in)
	w.grow(0, a)
	a.settle()
	a.losePower()
	if a.store.Offloaded() < want.Height || a.FinalRefs().IsUsed(refs.NameOf(1, approval.Ref)) {
		t.Fatal("the approval is still on disk, or its ref is remembered")
	}

	_, _ = a.Signatures(&approved) // Now the step that awaited approval is in its caches.
	a.link.intercept(func(context.Context, string, string) error { return errors.New("out of reach") })
	if got, err := a.Approvals(&approved, want.Height); !errors.Is(err, replica.ErrApprovalsUnknown) {
		t.Errorf("without its bucket, it gives %v, %v", got, err)
	}
	a.link.intercept(func(context.Context, string, string) error { return nil })
	if got, err := a.Approvals(&approved, want.Height); err != nil || !slices.Equal(got, []replica.Place{want}) {
		t.Errorf("it gives %v, not %v (%v)", got, want, err)
	}
}

func TestAFailingBucketFailsTheSearchForAnyRef(t *testing.T) {
	t.Parallel()
	a := filled(t, new(objects.Memory), 64)
	var used refs.Name
	for _, b := range slices.Backward(a.blocks[:8]) {
		for _, body := range mempool.BodiesOf(b.batches...) {
			used = refs.NameOf(instruction.NameOf(body))
		}
	}
	a.losePower()
	a.link.intercept(func(context.Context, string, string) error { return errDown })
	names := []refs.Name{used, refs.NameOf(used.Sender, "~never used")}
	for _, name := range names {
		if err := a.FetchFromBucket(1, name); !store.IsGap(err) {
			t.Errorf("without its bucket, %q gives %v", name.Ref, err)
		}
	}
	a.link.intercept(func(context.Context, string, string) error { return nil })
	for i, name := range names {
		must.Succeed(t, a.FetchFromBucket(uint64(2+i), name))
	}
	a.link.intercept(func(context.Context, string, string) error { return errDown })
	if use := a.FindUse(used); !a.IsInBucket(use.Height) {
		t.Errorf("what it has fetched is at %+v", use)
	}
}
