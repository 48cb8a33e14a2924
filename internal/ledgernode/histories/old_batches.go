package histories

import "github.com/tidewater-clearing/tidewater/internal/ledgernode/store"

// OldBatches keeps the batches of the chain that this one continues, as that chain stored them, for the sake of desks'
// signatures. Its files are laid out like those of Inherited, with a batch in the place of each outcome.
type OldBatches struct{ files *Inherited }

// OpenOldBatches lists the files.
func OpenOldBatches(in *store.Store) (OldBatches, error) {
	files, err := openInherited(in, "inherited-batches")
	return OldBatches{files}, err
}

// Add stores the batches of the next height, from 1 on. Call Flush after the last.
func (o OldBatches) Add(height uint64, batches [][]byte) error {
	block := InheritedBlock{Height: height}
	for _, batch := range batches {
		block.Outcomes = append(block.Outcomes, InheritedOutcome{Leaf: batch})
	}
	return o.files.Add(block)
}

// Flush durably writes what has been added.
func (o OldBatches) Flush() error { return o.files.Flush() }

// Block returns the batches of a height.
func (o OldBatches) Block(height uint64) (batches [][]byte, _ error) {
	block, err := o.files.Block(height)
	for _, stored := range block.Outcomes {
		batches = append(batches, stored.Leaf)
	}
	return batches, err
}
