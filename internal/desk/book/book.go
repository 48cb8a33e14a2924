// Package book holds one whole listing of a member's open trades, of any size, in bounded memory. So a caller can go
// through it more than once, and never acts on half a listing.
package book

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// inMemory is how many bytes of a book stay out of its temporary file: about 40,000 trades.
const inMemory = 4 << 20

// A Source is the part of client.Client that lists trades.
type Source interface {
	ReadOpenTrades(context.Context, instruction.Signer, client.TradeFilter, func(client.OpenTrades) error) error
}

// A Book is the open trades after one final block. Close it when it is done with.
type Book struct {
	Height uint64
	Len    int

	// The trades are in file, which has size bytes and may be nil, and then in tail.
	file *os.File
	size int64
	tail []byte
}

// Read lists a member's open trades, and starts again if that breaks off. It may take any time, so long as no page takes
// longer than patience.
func Read(ctx context.Context, from Source, signer instruction.Signer, filter client.TradeFilter, patience time.Duration) (*Book, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	for furthest := 0; ; {
		b, pages := new(Book), 0
		err := from.ReadOpenTrades(ctx, signer, filter, func(page client.OpenTrades) error {
			if pages++; pages > furthest { // To read the same pages again and again is no progress.
				furthest = pages
				watchdog.Reset(patience)
			}
			return b.add(page)
		})
		if err == nil {
			return b, nil
		}
		if b.Close(); context.Cause(ctx) == context.DeadlineExceeded {
			return nil, errors.Join(context.DeadlineExceeded, err)
		} else if !errors.Is(err, client.ErrListingLost) {
			return nil, err
		}
	}
}

func (b *Book) add(page client.OpenTrades) error {
	var record, body []byte
	for i := range page.Trades {
		t := &page.Trades[i]
		body = t.Instruction.AppendBody(body[:0])
		record = wire.AppendUvarints(wire.AppendBytes(append(record[:0], byte(t.Step)), body), uint64(t.Lapse), t.SellersAmount)
		b.tail = wire.AppendBytes(b.tail, t.Progress.Append(record))
	}
	if b.Height, b.Len = page.Height, b.Len+len(page.Trades); len(b.tail) < inMemory {
		return nil
	}
	if err := b.spill(); err != nil {
		return fmt.Errorf("keeping the open trades in a temporary file: %w", err)
	}
	return nil
}

func (b *Book) spill() (err error) {
	if b.file == nil {
		if b.file, err = os.CreateTemp("", "tidewater-trades-"); err != nil {
			return err
		}
		_ = os.Remove(b.file.Name()) // So a crash leaves nothing. Windows refuses this, and Close does it there.
	}
	written, err := b.file.Write(b.tail)
	b.size, b.tail = b.size+int64(written), b.tail[:0]
	return err
}

// Each calls visit with each trade, oldest first. visit may keep it.
func (b *Book) Each(visit func(*client.OpenTrade) error) error {
	var all io.Reader = bytes.NewReader(b.tail)
	if b.file != nil {
		all = io.MultiReader(io.NewSectionReader(b.file, 0, b.size), all)
	}
	buffered := bufio.NewReaderSize(all, 1<<16)
	for range b.Len {
		t, err := readTrade(buffered)
		if err != nil {
			return fmt.Errorf("reading the open trades back: %w", err)
		}
		if err := visit(t); err != nil {
			return err
		}
	}
	return nil
}

func readTrade(from *bufio.Reader) (*client.OpenTrade, error) {
	size, err := binary.ReadUvarint(from)
	if err != nil {
		return nil, err
	}
	record := make([]byte, min(size, uint64(2*instruction.MaxLeafSize)))
	if _, err := io.ReadFull(from, record); err != nil {
		return nil, err
	}
	r := wire.NewReader(record)
	t := &client.OpenTrade{Step: instruction.Outcome(r.Byte())}
	err = t.Instruction.ParseValidBody(r.Bytes(instruction.MaxSize))
	t.Lapse, t.SellersAmount, t.Progress = int64(r.Uvarint()), r.Uvarint(), instruction.ReadProgress(r)
	return t, errors.Join(err, r.Finish())
}

// Close removes the book's file, if it has one.
func (b *Book) Close() {
	if b.file != nil {
		b.file.Close()
		os.Remove(b.file.Name())
	}
}
