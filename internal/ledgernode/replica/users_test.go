package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// An approvedTransfer has awaited two roots' approvals, which came many blocks apart.
type approvedTransfer struct {
	in, ordinary instruction.Instruction
	links        []link
	since        uint64
	approvals    []Place
}

func (v *validator) leadAnApprovedTransfer() (a approvedTransfer) {
	settle := func(signer instruction.Signer, in instruction.Instruction) instruction.Instruction {
		in.Checked = v.Final().Height
		must.Do(in.Sign(v.world.ID, signer))
		a.links = append(a.links, v.settle(in.AppendBody(nil)))
		return must.Get(instruction.DecodeBody(in.AppendBody(nil)))
	}
	pass := func(blocks int) {
		for range blocks {
			var bodies [][]byte
			for i := range perBlock {
				in := instruction.Instruction{Kind: instruction.Cancel, Ref: fmt.Sprintf("z%04d-%02d", v.Final().Height, i), Expiry: 1 << 50, By: 1, Target: "none", Checked: v.Final().Height}
				bodies = append(bodies, ledgertest.Body(in, nil))
			}
			a.links = append(a.links, v.settle(bodies...))
		}
	}
	own := ledgertest.Signer(1, 0)
	var roots []instruction.Signer
	for _, name := range []string{"anna", "ben", "cleo"} {
		root := ledgertest.Signer(1, uint64(name[0]))
		root.KeyVersion = root.Public().UserNumber()
		settle(own, instruction.Instruction{Kind: instruction.AddUser, Ref: name, Expiry: 1 << 50, By: 1, Key: root.Public(), Rights: &instruction.Rights{Name: name, Role: instruction.Root}})
		roots = append(roots, root)
	}
	a.ordinary = settle(own, transfer("ordinary"))
	settle(own, instruction.Instruction{Kind: instruction.SetPolicy, Ref: "policy", Expiry: 1 << 50, By: 1, Policy: instruction.Policy{Roots: 3}})
	a.in, a.since = settle(own, transfer("approved")), v.Final().Height
	for _, root := range roots[:2] {
		pass(3 * testInterval)
		approval := settle(root, a.in.Approval(a.since, root))
		a.approvals = append(a.approvals, v.placeOf(&approval))
	}
	return a
}

// knowsApprovals fails the test if the answer is anything but all of them, or that the node can't tell.
func (v *validator) knowsApprovals(a approvedTransfer) bool {
	v.world.Helper()
	got, err := v.Approvals(&a.in, a.approvals[1].Height)
	if errors.Is(err, ErrApprovalsUnknown) {
		return false
	}
	if slices.SortFunc(got, Place.compare); err != nil || !slices.Equal(got, a.approvals) {
		v.world.Fatalf("it gives the approvals %v, not %v (%v)", got, a.approvals, err)
	}
	return true
}

func TestANodeGivesAllOfAnInstructionsApprovalsOrSaysThatItCannotTell(t *testing.T) {
	for name, newWorld := range map[string]func(*testing.T) *world{
		"refs are remembered": func(t *testing.T) *world { return newWorld(t) },
		"refs are forgotten":  newForgetfulWorld,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			leader := w.validatorWith(archiveOptions)
			a := leader.leadAnApprovedTransfer()
			if !leader.knowsApprovals(a) {
				t.Fatal("a whole archive can't tell")
			}

			returned := w.validatorWith(archiveOptions)
			returned.follow(a.links[:a.since+testInterval])
			must.Do(returned.importFrom(leader))
			returned.follow(a.links)
			if returned.knowsApprovals(a) {
				t.Error("an archive can tell what is in its gap")
			}
			if got, err := returned.Approvals(&a.ordinary, returned.placeOf(&a.ordinary).Height); got != nil || err != nil {
				t.Errorf("an instruction that needed no approval gets %v, %v", got, err)
			}
			returned.repairFrom(leader)
			more := []link{leader.settle()}
			if returned.follow(more); !returned.knowsApprovals(a) {
				t.Error("a repaired archive can't tell")
			}

			relay := w.validator()
			relay.follow(a.links)
			if relay.restartWithoutChores(); relay.knowsApprovals(a) {
				t.Error("a relay can tell before it has recalled the step that awaited approval")
			}
			relay.PutOffChores(false)
			if must.Succeed(t, relay.upkeep()); !relay.knowsApprovals(a) {
				t.Error("a relay with all its blocks can't tell")
			}

			pruned := w.validatorWith(pruningOptions)
			pruned.follow(a.links)
			pruned.saveCheckpoints()
			pruned.knowsApprovals(a)

			leader.losePower()
			leader.places.ended.Store(true) // As if they were too many to keep in memory.
			for range archivingLag {
				leader.settle()
			}
			if !leader.knowsApprovals(a) {
				t.Error("an archive can't tell by its index")
			}
		})
	}
}

func TestADamagedBlockHidesNoApproval(t *testing.T) {
	w := newForgetfulWorld(t)
	leader, archive := w.validatorWith(archiveOptions), w.validatorWith(archiveOptions)
	a := leader.leadAnApprovedTransfer()
	archive.follow(a.links)
	archive.saveCheckpoints()
	archive.losePower()
	must.Do(archive.upkeep())
	ref := []byte(must.Get(instruction.DecodeBody(must.Get(leader.Outcomes(a.approvals[0].Height)).leaf(a.approvals[0].Index).Body)).Ref)
	for name, contents := range archive.filesIn("data/chain") {
		if at := bytes.Index(contents, ref); at >= 0 {
			archive.disk.Damage(name, int64(at))
		}
	}
	if archive.knowsApprovals(a) {
		t.Error("it can tell what is in a damaged block")
	}
}
