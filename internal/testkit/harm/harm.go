// Package harm has what a disk can do to a file.
package harm

import (
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// ToFiles has each harm by its name.
var ToFiles = map[string]func(on *disk.Memory, path string){
	"deleted": func(on *disk.Memory, path string) {
		must.Do(on.Remove(path))
		must.Do(on.SyncDirectory(filepath.Dir(path)))
	},
	"damaged":    inTheMiddle((*disk.Memory).Damage),
	"unreadable": inTheMiddle((*disk.Memory).MakeUnreadable),
	"emptied":    cutTo(0),
	"cut short":  cutTo(0.5),
}

// IsSubtle reports whether it takes a read of the whole file to find a harm.
func IsSubtle(how string) bool { return how == "damaged" || how == "unreadable" }

func cutTo(part float64) func(*disk.Memory, string) {
	return func(on *disk.Memory, path string) {
		file := must.Get(on.Open(path))
		defer file.Close()
		must.Do(file.Truncate(int64(part * float64(file.Size()))))
		must.Do(file.Sync())
	}
}

func inTheMiddle(harm func(*disk.Memory, string, int64)) func(*disk.Memory, string) {
	return func(on *disk.Memory, path string) {
		if size := len(must.Get(disk.ReadFile(on, path))); size > 0 {
			harm(on, path, int64(size/2))
		}
	}
}
