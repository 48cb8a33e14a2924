package api

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

func TestAReplacedBlockIsNotReportedAfterItsReplacement(t *testing.T) {
	parent, replaced, replacement := chain.Header{Height: 6}, chain.Header{Height: 7, Iteration: 1}, chain.Header{Height: 7}
	var s Server
	s.Attested(replacement)
	s.Finalized(chain.FinalBlock{Block: &chain.Block{Header: parent}, Finality: &chain.Finality{Headers: []chain.Header{parent, replaced}}})
	if reports, _, _ := s.reports.since(0); len(reports) != 2 || reports[0].header != replacement || reports[1].header != parent {
		t.Errorf("reported %+v", reports)
	}
}

func TestANodeThatHasJustStartedReportsTheAttestedBlockThatMakesItsFinalOneFinal(t *testing.T) {
	parent, child := chain.Header{Height: 6}, chain.Header{Height: 7}
	final := chain.FinalBlock{Block: &chain.Block{Header: parent}, Finality: &chain.Finality{Headers: []chain.Header{parent, child}, Attestation: new(chain.Certificate)}}
	s := Server{backend: Backend{Status: func() Status { return Status{Final: final} }}}
	if reports := s.firstReports(); len(reports) != 2 || reports[0].header != child || reports[1].header != parent {
		t.Errorf("reported %+v", reports)
	}
}
