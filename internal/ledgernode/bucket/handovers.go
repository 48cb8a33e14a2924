package bucket

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/vault"
)

// No block can be checked without the handovers before it, so the bucket has those too.

const handoverFolder = "handovers"

func handoverNumber(number uint32) string { return fmt.Sprintf("%010d", number) }

func handoverName(of *epoch.Handover) string {
	return handoverNumber(of.Change.Number) + "-" + shortHash(of.Change.Hash())
}

// giveHandovers adds those that the bucket lacks. It also reads one of the others each time, so that damage doesn't last.
func (u *uploader) giveHandovers() error {
	history := epoch.HistoryOf(u.network)
	latest := history.Latest()
	if latest.Number == 0 || latest.ID == u.epoch {
		return nil
	}
	listed, err := u.vault.Names(handoverFolder)
	if err != nil {
		return err
	}
	all := history.Handovers(0, math.MaxInt)
	for i, handover := range all {
		name := handoverName(handover)
		if _, found := slices.BinarySearch(listed, name); found && (i != u.turn%len(all) || u.isReadable(handoverFolder+"/"+name)) {
			continue
		}
		if err := ignoreRewritten(u.vault.Put(u.vault.Draft(handoverFolder + "/" + name).Finish(handover.Append(nil)))); err != nil {
			return err
		}
	}
	u.epoch, u.turn = latest.ID, u.turn+1
	return nil
}

func (u *uploader) isReadable(name string) bool {
	_, err := u.vault.Fetch(name)
	return err == nil
}

// LearnHandovers extends the chain's history with the bucket's handovers. It passes over any that is damaged or doesn't fit, and
// the blocks that need that one then show it.
func (b *Bucket) LearnHandovers() error { return b.extendHistory(epoch.HistoryOf(b.network)) }

func (b *Bucket) extendHistory(history *epoch.History) error {
	names, err := b.vault.Names(handoverFolder)
	if err != nil {
		return err
	}
	var all []*epoch.Handover
	for _, name := range names {
		object, err := b.vault.Fetch(handoverFolder + "/" + name)
		if errors.Is(err, vault.ErrDamaged) {
			continue
		} else if err != nil {
			return err
		}
		if handover, err := epoch.DecodeHandover(object.Label); err == nil {
			all = append(all, handover)
		}
	}
	for _, handover := range all {
		if handover.Change.Restart == nil {
			_ = history.Extend(handover)
		} else { // Only an archive that had taken the restart can have put it here, so it counts whichever operators signed it.
			_ = history.TakeRestart(lineTo(handover, all))
		}
	}
	return nil
}

// lineTo returns a handover after those that lead to it, from a list that is in order and may have rivals.
func lineTo(last *epoch.Handover, all []*epoch.Handover) []*epoch.Handover {
	line := []*epoch.Handover{last}
	for _, earlier := range slices.Backward(all) {
		if earlier.Change.Hash() == line[len(line)-1].Change.Base {
			line = append(line, earlier)
		}
	}
	slices.Reverse(line)
	return line
}
