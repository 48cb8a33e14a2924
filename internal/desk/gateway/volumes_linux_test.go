package gateway

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestAGatewayWhoseFoldersAreOnTwoVolumesDoesNotStart(t *testing.T) {
	for _, apart := range []string{inboxFolder, outboxFolder, readFolder, receiptsFolder, stateFolder} {
		dir := t.TempDir()
		elsewhere, err := os.MkdirTemp("/dev/shm", "gateway")
		if err != nil || strings.HasPrefix(dir, "/dev/shm") {
			t.Skip("needs /dev/shm as a second volume")
		}
		defer os.RemoveAll(elsewhere)
		must.Succeed(t, os.Symlink(elsewhere, filepath.Join(dir, apart)))
		if _, err := Open(Options{Directory: dir}); err == nil || !strings.Contains(err.Error(), "on one volume") {
			t.Errorf("with %s apart: %v", apart, err)
		}
	}
}
