package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func TestOnlyAPatientCallerHearsLessOftenFromASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var began time.Time
		var beats []int64
		desk := &session{sending: make(chan struct{}, 1), transmit: func(*v1.SettleResponse) error {
			beats = append(beats, time.Since(began).Milliseconds())
			return nil
		}}
		desk.ctx, desk.end = context.WithCancelCause(t.Context())
		desk.wake = func() {}
		expect := func(p *pulse, length time.Duration, want ...int64) {
			t.Helper()
			began, beats = time.Now(), nil
			for p.start(); time.Since(began) < length; {
				time.Sleep(50 * time.Millisecond)
				synctest.Wait()
				for _, news := range desk.takeNotices() {
					_ = news.do()
				}
			}
			if p.stop(); !slices.Equal(beats, want) {
				t.Errorf("it beats at %v, and not at %v", beats, want)
			}
		}
		old, patient := &pulse{session: desk}, &pulse{session: desk, isPatient: true}
		for range 2 {
			expect(old, 450*time.Millisecond, 100, 200, 300, 400)
		}
		expect(patient, 3*time.Second, 100, 200, 400, 800, 1600, 2600)
		expect(patient, 600*time.Millisecond, 500)
		time.Sleep(slownessMemory)
		expect(patient, 150*time.Millisecond, 100)
	})
}
