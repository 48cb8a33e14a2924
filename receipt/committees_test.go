package receipt

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// sdk/typescript runs the same files.
func TestTheWholeTableIsTheCommitteeAfterAnEmergencyBlockFromVersion5(t *testing.T) {
	for _, version := range []genesis.Version{genesis.Version4, genesis.Version5} {
		genesisPath, casesPath := fmt.Sprintf("testdata/cases/committees-%d-genesis.json", version), fmt.Sprintf("testdata/cases/committees-%d.json", version)
		if *update {
			f := newForge(t, "committees", func(file *genesis.File) { file.Version = version })
			f.block.ParentIteration = chain.WaveLength - 1
			f.child.Parent = f.block.Hash()
			f.finality = f.Finalize(f.block, f.child).Finality
			for name, bySeats := range map[string]bool{"a quorum of seats without one of stake": true, "a quorum of stake without one of seats": false} {
				f.addProof(name, bySeats == (version == genesis.Version4), func(p *chain.Finality) {
					p.Validation = f.Certify(f.block.Statement(chain.Validate), f.seatsAgainstStake(bySeats)...)
				})
			}
			must.Succeed(t, f.Genesis.Save(genesisPath))
			must.Succeed(t, os.WriteFile(casesPath, append(must.Get(json.MarshalIndent(f.cases, "", " ")), '\n'), 0o644))
		}
		var cases []sharedCase
		must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(casesPath)), &cases))
		verifier := must.Get(NewVerifier(must.Get(genesis.Load(genesisPath))))
		for _, c := range cases {
			if _, err := verifier.Verify(c.Compact); (err == nil) != c.Genuine {
				t.Errorf("in version %d, %s: genuine is %t, but verifying gave %v", version, c.Name, c.Genuine, err)
			}
		}
	}
}
