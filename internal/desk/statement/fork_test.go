package statement

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
)

type collected []Movement

func (c *collected) AddMovement(_ string, m *Movement) { *c = append(*c, *m) }
func (*collected) Flush() error                        { return nil }

func TestAnExportDoesNotGoOnFromAMovementOfAnotherFork(t *testing.T) {
	if openbug.Fails(t, 442, `omits the movement "kept"`) {
		return
	}
	var export Export
	for _, ref := range []string{"given-up", "kept"} {
		p, got := newPast(t), new(collected)
		p.Offer(p.Transfer(ref, 7).Encode())
		p.stepAt(time.Hour, 4)
		p.connect()
		if err := export.Run(t.Context(), p.client, p.signer(1), got); err != nil && export.After != nil {
			return
		} else if len(*got) == 0 {
			t.Fatalf("it omits the movement %q: %v", ref, err)
		}
		export.After = &(*got)[0].ID
	}
}
