package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
)

// businessDays count dates such as T+2 for one command. A calendar that lacks a holiday would have a trade settle a day early,
// so it must be fresh. A stale one serves only a repeat, which so gets its receipts in a stall.
type businessDays struct {
	drafts.Calendars
	desk    *desk
	command *cobra.Command
	asked   time.Time
	isStale bool
}

func (d *desk) businessDays(command *cobra.Command, file *genesis.File) *businessDays {
	days := &businessDays{desk: d, command: command, asked: time.Now()}
	days.Calendars = drafts.Calendars{Calendar: file.Calendar(), Current: sync.OnceValues(days.read)}
	return days
}

// read waits for the network as long as the sending would.
func (b *businessDays) read() (calendar genesis.Calendar, err error) {
	err = b.desk.run(b.command, func(ctx context.Context, c *client.Client) (err error) {
		if err := c.Ready(ctx); err != nil {
			return err
		}
		brief, cancel := context.WithTimeout(client.AsOf(ctx, b.asked), b.desk.timeout/2)
		defer cancel()
		if calendar, err = c.Calendar(brief); err != nil {
			b.isStale = true
			calendar, err = c.Calendar(client.AllowStale(ctx))
		}
		return err
	})
	return calendar, err
}

// confirm must succeed before any of the lines is signed. If a stale calendar has dated a new one, it waits for a fresh calendar.
func (b *businessDays) confirm(lines []bulk.Line, signers []instruction.Signer) error {
	if b == nil || !b.isStale {
		return nil
	}
	counted, _ := b.Current() // It has succeeded, since the lines have their dates.
	return b.desk.run(b.command, func(ctx context.Context, c *client.Client) error {
		if areRepeats(client.AllowStale(ctx), c, lines, signers) {
			return nil
		}
		for {
			switch fresh, err := c.Calendar(client.AsOf(ctx, b.asked)); {
			case errors.Is(err, client.ErrStale) && ctx.Err() == nil:
			case err != nil:
				return fmt.Errorf("%w (%w)", drafts.ErrNoCalendar, err)
			case !slices.Equal(fresh.Holidays(), counted.Holidays()):
				return undecided("", errors.New("the nodes were behind, and lacked a holiday: run the same command again"))
			default:
				return nil
			}
		}
	})
}

// areRepeats reports whether the ref of every line with a counted date is known to be used.
func areRepeats(ctx context.Context, c *client.Client, lines []bulk.Line, signers []instruction.Signer) bool {
	refs, senders := map[uint64][]string{}, map[uint64]instruction.Signer{}
	for i := range lines {
		if line := &lines[i]; line.Leeway.Due != 0 || line.Leeway.ClosingDue != 0 {
			sender := line.Instruction.Sender()
			at := slices.IndexFunc(signers, func(s instruction.Signer) bool { return s.Member == sender })
			if at < 0 {
				return false
			}
			refs[sender], senders[sender] = append(refs[sender], line.Instruction.Ref), signers[at]
		}
	}
	for member, sender := range senders {
		used, err := c.Used(ctx, sender, refs[member])
		if err != nil || slices.ContainsFunc(refs[member], func(ref string) bool { return !used[ref] }) {
			return false
		}
	}
	return true
}
