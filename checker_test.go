package tidewater

import (
	"os"
	"regexp"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// The script fails if a check goes unexercised, unless it lists that one as needing a larger case.
func TestTheQuickCaseExercisesEveryCheck(t *testing.T) {
	if openbug.Fails(t, 523, "may go unexercised") {
		return
	}
	if excused := regexp.MustCompile(`larger='(.+)'`).FindSubmatch(must.Get(os.ReadFile("scripts/promises/test"))); excused != nil {
		t.Errorf("these checks may go unexercised: %s", excused[1])
	}
}
