package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestDataOfAnotherFormatIsRefusedByNameAndLeftAlone(t *testing.T) {
	files := disk.NewMemory()
	must.Succeed(t, must.Get(Open(files, "/data", Options{})).Close())
	must.Succeed(t, disk.Touch(files, "/data/format-3"))
	must.Succeed(t, disk.WriteFile(files, "/data/checkpoints/new"+disk.UnfinishedSuffix, []byte("which recovery would remove")))
	before := files.Paths()
	if _, err := Open(files, "/data", Options{}); !errors.Is(err, ErrUnusable) || !strings.Contains(err.Error(), "format 3") {
		t.Errorf("got %v", err)
	}
	if after := files.Paths(); !slices.Equal(before, after) {
		t.Errorf("the files were %v, and are %v", before, after)
	}
}
