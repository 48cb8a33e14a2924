package overlay

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// bar has the relays' ledger nodes say that they run a build which is not approved.
func (c *cluster) bar() {
	for _, v := range c.validators[:leafE] {
		v.carryOut(v.router.Hear(c.now, link.Build{Build: epoch.Build{Name: "0.3.1+bbbbbbb"}}))
	}
}

// Bug 1215.
func TestABarredBuildsVerdictIsNotSignedOnceItsLedgerNodeHasGone(t *testing.T) {
	for name, replace := range map[string]func(*validator){
		"it ends":            func(v *validator) { v.router.Unlink() },
		"another takes over": func(v *validator) { v.router.Hear(v.now, link.Progress{Fresh: true, Final: v.disk.final}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.mustPlay("begin", "await all attested 4.0 within=20s")
			c.bar()
			c.mustPlay("a candidate is found fit", "await abcd signs validate 5.0\nrun 100ms\nfreeze abcd")
			for _, v := range c.validators[:leafE] {
				replace(v)
			}
			c.mustPlay("then", "run 1s\nrefute all signs check 5.*")
			for _, v := range c.validators[:leafE] {
				v.startLedger()
			}
			c.mustPlay("an approved build judges afresh", "thaw a\nawait all final 5.0")
		})
	}
}

func TestABarredBuildSignsNoResultsOfABlockThatClosesEarly(t *testing.T) {
	c := newCluster(t, shortBlocks)
	c.mustPlay("begin", "await all attested 8.0")
	c.bar()
	c.mustPlay("a candidate is executed", "await abcd signs validate 9.0\nrun 50ms")
	c.pushBlock(new(*c.blockNamed("9.0")))
	c.mustPlay("it is validated all the same", "await all signs ratify 9.0\nrun 2s\nrefute all signs execute 10.*")
}
