package catchup

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// Its child would disown a false block too, but only after desks could have been given it.
func TestABackupsBlockIsTakenOnlyWithAQuorumsSeal(t *testing.T) {
	c := newCluster(t, 4, archive)
	c.extend(nil)
	sound := c.finals[0]
	for _, seal := range []*chain.Certificate{sound.Finality.Seal, c.network.Certify(sound.Finality.Seal.Statement, 0)} {
		proof := *sound.Finality
		proof.Seal = seal
		backup := must.Get(store.Open(disk.NewMemory(), "backup", store.Options{}))
		defer backup.Close()
		must.Do(backup.Append(store.WholeBlock{Final: chain.FinalBlock{Block: sound.Block, Finality: &proof}, Outcomes: must.Get(c.author.Store.Outcomes(1))}))
		wanted := repair{height: 1, fits: func(chain.FinalBlock) bool { return true }}
		if err := wanted.takeFrom(backup, c.network.Network); (err == nil) != (seal == sound.Finality.Seal) {
			t.Errorf("with a seal by %d validators: %v", seal.Signers.Len(), err)
		}
	}
}
