package sim

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/p2p/peer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// shedByAll has every other relay shed some, at a time on the workload's clock. They then behave.
func shedByAll(w *world, at time.Duration, liars []int) {
	w.after(at, func() {
		for _, liar := range liars {
			w.liars.corrupt(w.machines[liar])
			for _, relay := range w.relays {
				attacker{w.machines[liar]}.Send(peer.Consensus, []byte{0xff}, relay.index)
			}
		}
	})
}

// From 10 s after their last offence, the promise counts them. They are old enough that no start excuses them.
func TestRepairedValidatorsCountInTimeOnceTheirStakeIsNeeded(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const offence = peer.StartTime
	repaired, lost := []int{0, 1, 2, 3, 4, 5}, []int{6, 7, 8, 9, 10, 11}
	for seed, outage := range []workload.Fault{{At: 40_000, Action: workload.Kill}, {At: 40_700, Action: workload.Pause}} {
		outage.Validators = lost
		play := playOf(20, outage.At.Duration()+12*time.Second, outage)
		play.Parameters = withRelays(20)
		w := must.Get(play.newWorld(uint64(seed)))
		w.expectLiars()
		w.play.atZero = func() {
			shedByAll(w, offence, repaired)
			w.after(outage.At.Duration(), func() {
				if last := w.machines[19].process; !last.isBanned(last.link(0)) {
					t.Errorf("seed %d: they are back before they are needed", seed)
				}
			})
		}
		got := must.Get(w.play.run())
		if t.Logf("seed %d: the worst wait is %v", seed, got.Worst); got.Late+got.Unanswered > 0 {
			t.Errorf("seed %d: %d rows are late and %d unanswered", seed, got.Late, got.Unanswered)
		}
	}
}

func TestAShedValidatorThatIsRestartedVotesWithinTenSeconds(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	liar := []int{0}
	w := must.Get(playOf(10, 45*time.Second, workload.Fault{At: 31_000, Action: workload.Restart, Validators: liar}).newWorld(1))
	w.expectLiars()
	w.play.atZero = func() {
		shedByAll(w, 30*time.Second, liar)
		w.after(41*time.Second, func() {
			if last := w.relays[len(w.relays)-1].process; isNotVoting(w.machines[0]) || last.link(0).remote == nil {
				t.Error("it is not back")
			}
		})
	}
	must.Get(w.play.run())
}

// There a validator may be repaired with release 0.3, which never says that it has just started.
func TestInVersion4AnOffenderIsBackWithoutAWord(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	play := playOf(10, 45*time.Second)
	play.Version = genesis.Version4
	w := must.Get(play.newWorld(1))
	w.expectLiars()
	w.play.atZero = func() {
		shedByAll(w, peer.StartTime, []int{0})
		for after, isBanned := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false} {
			w.after(peer.StartTime+after, func() {
				if last := w.relays[len(w.relays)-1].process; last.isBanned(last.link(0)) != isBanned {
					t.Errorf("%v after its offence, it is banned: %t", after, !isBanned)
				}
			})
		}
	}
	must.Get(w.play.run())
}

func TestARelayThatKeepsFloodingIsShedThoughItSaysNothingFalse(t *testing.T) {
	w := unstarted(t, withRelays(4), 25, 25, 25, 25)
	w.expectLiars()
	w.liars.launch(adversary.Plot{Accomplices: stake.SetOf(3)}, stake.SetOf(3))
	w.warmUp()
	victim, flooder := w.machines[0].process, w.machines[3]
	for began := w.now; !victim.isBanned(victim.link(flooder.index)); w.run(100 * time.Millisecond) {
		if w.now-began > time.Minute {
			t.Fatal("it still has its link")
		}
		for range 10 {
			attacker{flooder}.Send(peer.Consensus, (&overlay.CheckIn{}).Append(nil), victim.index)
		}
	}
	if w.run(health.BanTime); w.failure != nil {
		t.Fatal(w.failure)
	}
}
