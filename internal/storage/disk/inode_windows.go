package disk

import "io/fs"

// Only nodes ask for a file's identity, and none runs on Windows.
func inodeOf(fs.FileInfo) uint64 { return 0 }
