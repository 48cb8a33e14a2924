package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/node/builds"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestAnAdmittedBuildStopsVouchingOnceItsDraftIsVoid(t *testing.T) {
	testkit.Slow(t)
	n := startNetwork(t, 4)
	v := n.validators[3]
	n.transfer("before")
	fix := n.draft(&epoch.SetBuilds{Approve: []string{newBuild}, IsUrgent: true})
	n.check(fix.Approve(n.client.ChainID(), n.member.Member, n.member.Secret))
	n.check(builds.Files{FS: disk.OS{}, Home: &v.home}.KeepApproval(fix))
	v.install(newBuild, (*validator).start)
	if status := v.awaitClearance(v1.Clearance_CLEARANCE_APPROVED); !strings.Contains(status.Reason, "only admitted here") {
		t.Errorf("its status says only %q", status.Reason)
	}
	void := &instruction.Instruction{Kind: instruction.Void, By: n.member.Member, Ref: fix.DraftRef(), Expiry: time.Now().Add(time.Hour).UnixMilli()}
	must.Get(n.client.Instruct(t.Context(), void, n.member))
	for range 2 {
		if status := v.awaitClearance(v1.Clearance_CLEARANCE_BARRED); !strings.Contains(status.Reason, "voided") {
			t.Errorf("its status says only %q", status.Reason)
		}
		v.await("the validator has been told", func(*v1.GetNetworkResponse) bool { return health(v.home.Listen.Admin) == http.StatusServiceUnavailable })
		v.install(newBuild, (*validator).start)
	}
}
