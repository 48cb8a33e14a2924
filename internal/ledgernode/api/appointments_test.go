package api

import (
	"testing"
	"time"
)

func TestRefusedDesksComeBackInTurnHoweverOftenOneAsks(t *testing.T) {
	var all appointments
	now := time.Now()
	book := func(member uint64) time.Duration { return all.book(party{member: member, proved: true}, now) }
	for member := range uint64(300) {
		if got, want := book(member), min(time.Duration(member)*appointmentGap, longestAppointment); got != want {
			t.Fatalf("member %d is to come back in %v, not %v", member, got, want)
		}
		if member > 0 && book(1) != appointmentGap || all.book(party{}, now) != 0 {
			t.Fatal("one that asks again, or a stranger, got an appointment")
		}
	}
	now = now.Add(longestAppointment + appointmentGap)
	if wait := book(7); wait != 0 || len(all.byMember) != 1 {
		t.Errorf("once all is quiet, a desk waits %v and %d are remembered", wait, len(all.byMember))
	}
}
