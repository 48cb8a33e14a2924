package sim

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// A seed goes another way whenever the nodes send other messages, so these two may no longer reach their bugs.

func TestAForgetfulRelayFindsEveryReceiptWhoseBlockItHas(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, 733, "has no receipt for") {
		return
	}
	_, err := Options{Version: genesis.Version3, Liars: true, Schedules: true, Changes: true, Forgetful: true}.Run(796136001393)
	must.Succeed(t, err)
}

func TestRivalBlocksCostNoMoreChecksThanTheBudget(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, 734, "over its budget of signature checks") {
		return
	}
	_, err := Options{Version: genesis.Version3, Liars: true, Schedules: true, Rivals: true}.Run(796136003911)
	must.Succeed(t, err)
}
