package node

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api"
	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// `tidewater build admit` hands a ledger node the operators' approval of its build, for a stall. The table can't say whether that is
// void, expired or retracted, so the node asks its own ledger after each final block, and tells its validator when the answer changes.

// A judgedBuild is a ledger node's build, without any approval that has ended.
type judgedBuild struct {
	epoch.Build
	// note is what the status says of an approval that has ended, or has yet to be submitted.
	note string
}

// judgeAdmitted is ledger.Membership.CheckAdmitted. The ledger must be open.
func (l *ledgerNode) judgeAdmitted(amendment *epoch.Amendment) (isAccepted bool, fault error) {
	if !l.node.Status().Relay {
		return false, nil
	}
	return l.node.Replica().Membership().CheckAdmitted(l.history.Latest(), amendment)
}

// reviewAdmitted is called by the loop, or before that runs.
func (l *ledgerNode) reviewAdmitted() {
	build, admitted := l.build.filed()
	if admitted == nil || l.build.isRetracted {
		return
	}
	judged := judgedBuild{Build: build}
	switch isAccepted, fault := l.judgeAdmitted(admitted); {
	case l.history.Latest().Builds.Serial >= admitted.Serial:
	case fault != nil:
		judged.Approval, judged.note = 0, "the approval that it was handed no longer counts: "+fault.Error()
		// The ledger forgets a retraction at the next amendment.
		if l.build.isRetracted = errors.Is(fault, amendments.ErrRetracted); l.build.isRetracted {
			if err := l.buildFiles().ForgetApproval(admitted); err != nil {
				l.log.Warn("can't remove a retracted approval", "error", err)
			}
		}
	case !isAccepted:
		judged.note = fmt.Sprintf("its build is only admitted here, until %s: the operators must submit their approval before then",
			admitted.Lapse().UTC().Format(time.RFC3339))
	}
	if before := l.build.judged(); judged != before {
		l.build.last.Store(&judged)
		if judged.Build != before.Build {
			l.link.Send(link.Build{Build: judged.Build})
		}
		if judged.note != "" {
			l.log.Warn(judged.note, "build", build.Name)
		}
	}
}

func (b judgedBuild) qualify(status api.Status) api.Status {
	status.Reason = strings.Trim(status.Reason+"; "+b.note, "; ")
	return status
}

// judgeApproval answers `tidewater build admit`, which asks whether the amendment in ?amendment= still counts.
func (f *front) judgeApproval(response http.ResponseWriter, request *http.Request) {
	encoded, _ := hex.DecodeString(request.URL.Query().Get("amendment")) // What it leaves is no amendment.
	if amendment, err := epoch.DecodeAmendment(encoded); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
	} else if _, fault := f.checkAdmitted(amendment); fault != nil {
		http.Error(response, fault.Error(), http.StatusConflict)
	}
}
