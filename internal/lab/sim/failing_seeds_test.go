package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

// A seed goes another way whenever the nodes send other messages, so it may no longer reach its bug.

func TestAForgetfulRelayFindsEveryReceiptWhoseBlockItHas(t *testing.T) {
	t.Parallel()
	_, err := Options{Version: genesis.Version3, Liars: true, Schedules: true, Changes: true, Forgetful: true}.Run(796136001393)
	must.Succeed(t, err)
}

func TestRivalBlocksCostNoMoreChecksThanTheBudget(t *testing.T) {
	t.Parallel()
	_, err := Options{Version: genesis.Version3, Liars: true, Schedules: true, Rivals: true}.Run(796136003911)
	must.Succeed(t, err)
}

func TestAVoidOfAForgottenRefIsAnswered(t *testing.T) {
	t.Parallel()
	_, err := Options{Liars: true, Schedules: true, Short: true, Changes: true, Rivals: true, Grey: true, Forgetful: true, CosignerRefs: true}.Run(310108798)
	must.Succeed(t, err)
}

func TestASlowArchiveRepairsInTimeToAnswerARetry(t *testing.T) {
	t.Parallel()
	_, err := Options{Version: genesis.Version4, Liars: true, Schedules: true, Short: true}.Run(310109668)
	must.Succeed(t, err)
}

func TestAValidatorThatWasFrozenKeepsToItsBudget(t *testing.T) {
	w := running(t, 4, 1, 1, 1, 1)
	resume := w.machines[0].pause()
	w.run(2 * time.Minute)
	resume()
	w.run(promisedWait)
	must.Succeed(t, w.failure)
}

func TestAValidatorThatHasMissedHundredsOfShortBlocksKeepsToItsBudget(t *testing.T) {
	parameters := withRelays(4)
	parameters.BlockInterval = 250
	w := unstarted(t, parameters, 1, 1, 1, 1).warmUp()
	resume := w.machines[0].pause()
	w.run(80 * time.Second)
	resume()
	w.run(promisedWait)
	must.Succeed(t, w.failure)
}

func TestASlowArchiveAmongLiarsAnswersARetryOnceItHasTheBlock(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if openbug.Fails(t, 1987, "has no receipt") {
		return
	}
	_, err := Options{Liars: true, Schedules: true, Short: true}.Run(310218626)
	must.Succeed(t, err)
}
