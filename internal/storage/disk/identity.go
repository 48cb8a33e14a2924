package disk

import "os"

// An Identity tells a file from a copy of it. It lasts through renames and restarts, and no program that copies files
// can carry it over. A snapshot of a whole volume does keep it.
type Identity struct {
	Inode uint64
	// Born is when the file was made, in nanoseconds since 1970, or zero if the file system doesn't say. It matters
	// because a file that is put back in place of a deleted one often gets that one's inode.
	Born uint64
}

// Matches reports whether both may be of the same file.
func (i Identity) Matches(other Identity) bool {
	return i.Inode == other.Inode && (i.Born == other.Born || i.Born == 0 || other.Born == 0)
}

func (OS) Identify(path string) (Identity, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Identity{}, err
	}
	return Identity{Inode: inodeOf(info), Born: birthOf(path)}, nil
}

// A Stamp is an Identity that also tells whether the file has since been written, renamed or given another link.
type Stamp struct {
	Identity
	// Changed is when that last happened, in nanoseconds since 1970, or zero if the system doesn't say. No program can set it back.
	Changed uint64
}

// StampOf returns a file's present Stamp.
func StampOf(path string) (Stamp, error) {
	identity, err := OS{}.Identify(path)
	return Stamp{identity, changeOf(path)}, err
}

// Identify gives every file the same identity, so restoring a Memory plays a snapshot of a whole volume.
func (m *Memory) Identify(string) (Identity, error) { return Identity{}, nil }
