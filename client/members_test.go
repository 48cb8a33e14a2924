package client

import (
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
)

func TestAnAdmissionProvesWhoseABICIs(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		d := openDesks(t)
		first, second, asker := ledgertest.Signer(0, 0), ledgertest.Signer(3, 0), ledgertest.Signer(1, 0)
		admit := instruction.Instruction{Kind: instruction.Admit, Subject: 5, Key: ledgertest.Key(5, 0), BIC: "ALDRGB2LXXX"}
		d.expect(instruction.Settled, "admit", admit, first, second)
		admit.Subject = 6
		d.expect(instruction.AlreadyMember, "impostor", admit, first, second)

		if r, err := d.AdmissionOfBIC(testContext(t), asker, "ALDRGB2L"); err != nil || r.Instruction.Subject != 5 {
			t.Errorf("by BIC: %+v, %v", r, err)
		}
		if r, err := d.Admission(testContext(t), asker, 5); err != nil || r.Instruction.BIC != admit.BIC {
			t.Errorf("by number: %+v, %v", r, err)
		}
		_, byBIC := d.AdmissionOfBIC(testContext(t), asker, "BRCHUS33")
		_, byNumber := d.Admission(testContext(t), asker, 6)
		if !errors.Is(byBIC, ErrNotAdmitted) || !errors.Is(byNumber, ErrNotAdmitted) {
			t.Errorf("strangers give %v and %v", byBIC, byNumber)
		}
	})
}
