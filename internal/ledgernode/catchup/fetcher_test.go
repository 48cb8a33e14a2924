package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// heldJobs keeps jobs until a test runs them.
type heldJobs []job.Job

func (h *heldJobs) Start(next job.Job) { *h = append(*h, next) }

// A node that was cut off has put one request to several peers, and their answers come together.
func TestAnswersThatComeTogetherAreCheckedOnlyUntilOneWillDo(t *testing.T) {
	var jobs heldJobs
	f, checked, accepted := &fetcher{Config: &Config{Jobs: &jobs}, changed: func(time.Time) {}}, 0, 0
	r := f.add(&request{check: func([]byte) (func(time.Time), error) {
		if checked++; checked == 1 {
			return nil, chain.ErrUnknownElectorate
		}
		return func(time.Time) { accepted++ }, nil
	}})
	for range 6 {
		f.check(r, new(source), nil)
	}
	for i := 0; i < len(jobs); i++ {
		_ = jobs[i].Work()
		jobs[i].Done(time.Time{})
	}
	if checked != 2 || accepted != 1 {
		t.Errorf("%d answers were checked, and %d accepted", checked, accepted)
	}
}

// countedKeys counts the sums that are verified.
type countedKeys struct {
	chain.Keys
	sums *int
}

func (k countedKeys) VerifySum(signers []uint32, message []byte, sum bls.Sum) bool {
	*k.sums++
	return k.Keys.VerifySum(signers, message, sum)
}

// Three blocks share one seal. The fourth has a long proof, and so is left for the next listing.
func TestAListingCostsOneCheckForEachCertificateThatIsKept(t *testing.T) {
	c := newCluster(t, 4, store.Options{})
	var headers []chain.Header
	for i := range 12 {
		c.extend(nil)
		headers = append(headers, c.finals[i].Header)
	}
	listing := func(seals ...*chain.Certificate) (body []byte) {
		for i, seal := range seals {
			final := c.finals[i]
			final.Finality = &chain.Finality{Headers: headers[i:seal.Height], Validation: final.Validation, Seal: seal}
			body = must.Get(c.author.Replica.Listing(final.Height)).Summary.Append(final.Append(body))
		}
		return body
	}
	near, far := c.network.Certify(headers[3].Statement(chain.Seal), 0, 1, 2), c.network.Certify(headers[11].Statement(chain.Seal), 0, 1, 2)
	network, sums := *c.network.Network, 0
	network.Keys = countedKeys{network.Keys, &sums}
	if listed, err := checkBlocks(network.Remembering(), listing(near, near, near, far), 1, 4); len(listed) != 3 || sums != 4 {
		t.Errorf("%d blocks cost %d checks: %v", len(listed), sums, err)
	}
	forged := *near
	forged.Sum = far.Sum
	if _, err := checkBlocks(network.Remembering(), listing(near, &forged), 1, 2); err == nil {
		t.Error("a true seal vouches for a forged one of the same block")
	}
}
