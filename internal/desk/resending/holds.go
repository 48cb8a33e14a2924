package resending

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/desk/receiptfile"
)

// ErrWasHeld is for a trade that a restart has undone together with its hold. It could settle before a new hold arrived.
var ErrWasHeld = errors.New("was on hold before the restart, and the kept chain lacks it")

// CheckHolds fails with ErrWasHeld if such a trade is among the orders, and would not start on hold.
func CheckHolds(ctx context.Context, c *client.Client, notes *receiptfile.Refusals, orders []Order) error {
	var held []Order
	var faults []error
	for _, o := range orders {
		if !o.Kind.IsTrade() || o.Schedule.Hold {
			continue
		} else if wasHeld, err := notes.WasHeld(o.Instruction); err != nil {
			return err
		} else if _, canAsk := o.signerFor(o.Sender()); wasHeld && canAsk {
			held = append(held, o)
		} else if wasHeld {
			faults = append(faults, fmt.Errorf("%q %w, for all that can be told without its sender's key. If `trades` lists it, hold it again instead", o.Ref, ErrWasHeld))
		}
	}
	held, err := newAmong(ctx, c, held)
	if err != nil || len(held)+len(faults) == 0 {
		return err
	}
	for _, o := range held {
		faults = append(faults, fmt.Errorf("%q %w", o.Ref, ErrWasHeld))
	}
	return fmt.Errorf("%w\nSend it under the same ref with hold set, and release it when it is to settle", errors.Join(faults...))
}
