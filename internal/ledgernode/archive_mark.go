package ledgernode

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/custody"
)

// A directory that is marked as an archive's stays one. But a node that has lost its disk goes by the founders' table until
// the handovers come, and may have ended its archive long ago. So under that table an empty directory is marked only with
// its first block. Such a node has the handovers by then, since it learns of the chain from the present table's certificates.

func (n *Node) isArchiveByStake() bool {
	c := &n.config
	return c.ArchiveByStake && !c.Observer && (custody.IsMarked(c.Files, c.Data) || slices.Contains(custody.Keepers(c.History.Current().Table), n.self))
}

// markArchive marks the directory if the node keeps every block, and its stake asks that of it. It waits for the disk.
func (n *Node) markArchive() (err error) {
	if c := &n.config; c.ArchiveByStake && !c.Observer && c.Store.Archive {
		_, err = custody.Assume(c.Files, c.Data, c.History.Current().Table, n.self)
	}
	return err
}
